package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** A snapshot with a few files more than a stored list is rendered without the store, and alike on every node. */
class TailsTest {
    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of("history.expire.max-snapshots-to-keep", "3"));

    @Test
    void aLoadStoresNothingWhateverWasCommitted() {
        appendMany(100);

        lake.node.loader().load(table);

        assertThat(lake.rendered(table)).isEmpty();
    }

    @Test
    void oneSmallAppendInSeventeenIsStored() {
        for (int id = 0; id < 34; id++) {
            if (id % 2 == 0) {
                lake.append(table, id);
            } else {
                lake.engine(table)
                        .newAppend()
                        .appendFile(lake.dataFile(table, id))
                        .commit();
            }
            assertThat(MemoryLake.paths(lake.engine(table).newScan()))
                    .hasSize(id + 1)
                    .doesNotHaveDuplicates();
        }

        assertThat(lake.rendered(table)).as("two manifests and their lists").hasSize(4);
    }

    @Test
    void everyNodeGivesTheSameBytesWhateverBecomesOfTheTable() {
        List<DataFile> bulk = appendMany(20);
        MemoryLake.paths(lake.engine(table).newScan());
        DataFile early = lake.append(table, 1);
        DataFile late = lake.dataFile(table, 2);
        lake.engine(table).newAppend().appendFile(late).commit();
        Table engine = lake.engine(table);
        List<String> paths = renderedPaths(engine);
        List<FoundObject> first = read(lake.node, paths);
        assertThat(first).extracting(found -> found.bytes() != null).containsExactly(true, true, false);

        lake.commit(table, Operation.REPLACE, List.of(lake.dataFile(table, 1)), List.of(early, late, bulk.getFirst()));
        lake.engine(table)
                .updateSchema()
                .updateColumn("day", Types.LongType.get())
                .commit();
        lake.engine(table)
                .updateSpec()
                .removeField("day")
                .addField(Expressions.bucket("id", 3))
                .commit();
        lake.engine(table)
                .updateSchema()
                .renameColumn("id", "key")
                .deleteColumn("name")
                .commit();
        IntStream.range(0, 5).forEach(id -> lake.append(table, id));
        lake.collectAfter(Duration.ofHours(1), table);
        assertThat(read(lake.newNode(), paths)).isEqualTo(first);

        lake.memory.drop(table.id());
        lake.collectAfter(Duration.ofHours(23), table);
        assertThat(read(lake.newNode(), paths.reversed()).reversed()).isEqualTo(first);
    }

    @Test
    void aTailKeepsItsBaseLongAfterThatHasExpired() {
        appendMany(20);
        MemoryLake.paths(lake.engine(table).newScan());
        IntStream.range(0, 5).forEach(id -> lake.append(table, id));
        List<String> paths = renderedPaths(lake.engine(table));
        List<StoredObject> stored = lake.rendered(table);

        lake.collectAfter(MemoryLake.AGES, table);

        assertThat(lake.rendered(table)).isEqualTo(stored);
        assertThat(read(lake.newNode(), paths)).hasSize(3);
    }

    @Test
    void aSnapshotThatLostAFileOfTheBaseHasNoTailOnIt() {
        List<DataFile> bulk = appendMany(20);
        MemoryLake.paths(lake.engine(table).newScan());
        lake.commit(table, Operation.DELETE, List.of(), List.of(bulk.getFirst()));
        DataFile added = lake.append(table, 1);

        assertThat(MemoryLake.paths(lake.engine(table).newScan()))
                .hasSize(20)
                .contains(added.location())
                .doesNotContain(bulk.getFirst().location());
    }

    @Test
    void anEngineMayMergeATailIntoItsOwnManifest() {
        lake.engine(table)
                .updateProperties()
                .set(TableProperties.MANIFEST_MERGE_ENABLED, "true")
                .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, "2")
                .commit();
        lake.append(table, 0);

        lake.newNode().committer().commit(table, appendRequest());

        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(2);
        assertThat(lake.engine(table).currentSnapshot().summary()).containsEntry("added-data-files", "1");
    }

    @Test
    void aCopyOfTheRequestThatIsOvertakenServesTheWinnersList() {
        lake.append(table, 0);
        CommitRequest request = appendRequest();
        AtomicBoolean sent = new AtomicBoolean();
        ObjectStore store = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (!sent.getAndSet(true)) {
                lake.node.committer().commit(table, request);
            }
            return method.invoke(lake.store, arguments);
        });
        IcebergService slow = lake.newNode(lake.catalog, store, Settings.DEFAULTS);

        slow.committer().commit(table, request);

        List<String> list = List.of(PromisedNames.list(2, 0));
        assertThat(sent).isTrue();
        assertThat(lake.head(table)).isEqualTo(2);
        assertThat(read(slow, list)).isEqualTo(read(lake.node, list));
    }

    private List<DataFile> appendMany(int count) {
        List<DataFile> files = IntStream.range(0, count)
                .mapToObj(id -> lake.dataFile(table, id))
                .toList();
        lake.commit(table, Operation.APPEND, files, List.of());
        return files;
    }

    /** The head's list, and then its manifests. */
    private static List<String> renderedPaths(Table engine) {
        Snapshot head = engine.currentSnapshot();
        return Stream.concat(
                        Stream.of(head.manifestListLocation()),
                        head.allManifests(engine.io()).stream().map(ManifestFile::path))
                .map(location -> location.substring(engine.location().length() + 1))
                .toList();
    }

    private List<FoundObject> read(IcebergService node, List<String> paths) {
        return paths.stream()
                .map(path ->
                        node.renderedObjects().resolve(table.id(), path, "").orElseThrow())
                .toList();
    }

    private CommitRequest appendRequest() {
        Table engine = lake.engine(table);
        Snapshot snapshot =
                engine.newAppend().appendFile(lake.dataFile(table, 1)).apply();
        TableMetadata base = EngineOperations.of(engine).current();
        List<MetadataUpdate> updates = TableMetadata.buildFrom(base)
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                .build()
                .changes();
        return CommitRequest.of(
                new UpdateTableRequest(UpdateRequirements.forUpdateTable(base, updates), updates), Optional.empty());
    }
}
