package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Settings;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.junit.jupiter.api.Test;

/** An engine's small append is rendered before it is committed. */
class RenderingAheadTest {
    private final Lake lake = new Lake();
    private final TableRef table = lake.create(Map.of());
    private final DataFile old = lake.append(table, 0);
    private final List<DataFile> added = List.of(lake.dataFile(table, 2), lake.dataFile(table, 1));
    private final CommitRequest request = appendRequest();

    @Test
    void aLoadHasNothingLeftToRenderAndLaterSnapshotsBuildOnTheList() {
        lake.node.committer().commit(table, request);
        List<StoredObject> rendered = lake.rendered(table);

        lake.newNode().loader().load(table);
        assertThat(lake.rendered(table)).isEqualTo(rendered);
        Table engine = lake.engine(table);
        assertThat(Lake.paths(engine.newIncrementalAppendScan().fromSnapshotExclusive(1)))
                .containsExactlyInAnyOrder(added.get(0).location(), added.get(1).location());

        lake.commit(table, Operation.DELETE, List.of(), List.of(added.get(0)));
        assertThat(Lake.paths(lake.engine(table).newScan()))
                .containsExactlyInAnyOrder(old.location(), added.get(1).location());
    }

    @Test
    void theCommitLandsEvenIfItsManifestCannotBeStored() {
        nodeThatBeforeEachPut(key -> {
                    if (key.contains("/m-")) {
                        throw Failure.UNAVAILABLE.because("the disks are full");
                    }
                })
                .committer()
                .commit(table, request);

        assertThat(Lake.paths(lake.engine(table).newScan())).hasSize(3);
    }

    @Test
    void aCopyOfTheRequestThatIsOvertakenServesTheWinnersList() {
        AtomicBoolean sent = new AtomicBoolean();
        IcebergService slow = nodeThatBeforeEachPut(key -> {
            if (key.contains("/list-") && !sent.getAndSet(true)) {
                lake.node.committer().commit(table, request);
            }
        });

        slow.committer().commit(table, request);

        String list = lake.engine(table)
                .currentSnapshot()
                .manifestListLocation()
                .substring(table.id().location().length() + 1);
        assertThat(sent).isTrue();
        assertThat(slow.renderedObjects().resolve(table.id(), list))
                .isPresent()
                .isEqualTo(lake.newNode().renderedObjects().resolve(table.id(), list));
    }

    private IcebergService nodeThatBeforeEachPut(Consumer<String> action) {
        ObjectStore store = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getName().equals("put")) {
                action.accept((String) arguments[0]);
            }
            return method.invoke(lake.store, arguments);
        });
        return new IcebergService(lake.catalog, store, Settings.DEFAULTS);
    }

    private CommitRequest appendRequest() {
        Table engine = lake.engine(table);
        AppendFiles append = engine.newAppend();
        added.forEach(append::appendFile);
        TableMetadata base = EngineOperations.of(engine).current();
        List<MetadataUpdate> updates = TableMetadata.buildFrom(base)
                .setBranchSnapshot(append.apply(), SnapshotRef.MAIN_BRANCH)
                .build()
                .changes();
        return CommitRequest.of(
                new UpdateTableRequest(UpdateRequirements.forUpdateTable(base, updates), updates), Optional.empty());
    }
}
