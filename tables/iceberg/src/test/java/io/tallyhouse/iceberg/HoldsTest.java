package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.iceberg.plan.PlanPage;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.RenderedObjects;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.requests.PlanTableScanRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldsTest {
    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of("history.expire.max-snapshots-to-keep", "3"));

    @Test
    void theHoldsOfAnEngineThatFollowsEveryCommitTakeFewRows() {
        TableRef followed = lake.create(Map.of());
        TableRef unread = lake.create(Map.of());
        for (int id = 0; id < 100; id++) {
            lake.append(unread, id);
            lake.append(followed, id);
            lake.node.loader().load(followed);
        }

        long rows = lake.memory.rowsOf(followed.id()) - lake.memory.rowsOf(unread.id());
        KnownBug.stillFails(
                "the rows of holds",
                () -> assertThat(rows).as("the rows of holds").isLessThan(50));
    }

    @Test
    void whatALoadShowedOutlastsCompactionExpiryAndDrop() {
        DataFile first = lake.append(table, 1);
        Table engine = lake.engine(table);
        TableListing loaded = lake.node.loader().load(table);
        lake.commit(table, Operation.REPLACE, List.of(lake.dataFile(table, 1)), List.of(first));
        IntStream.range(0, 5).forEach(id -> lake.append(table, id));
        lake.engine(table).updateProperties().set("owner", "sales").commit();
        lake.memory.drop(table.id());

        lake.collectAfter(Duration.ofHours(24), table);
        assertThat(MemoryLake.paths(engine.newScan())).containsExactly(first.location());
        assertThat(engine.io().newInputFile(first.location()).exists()).isTrue();
        assertThat(engine.io().newInputFile(loaded.metadataLocation()).newStream())
                .hasContent(EngineOperations.json(loaded));

        lake.collectAfter(MemoryLake.AGES, table);
        assertThat(lake.rendered(table)).isEmpty();
        assertThatThrownBy(
                        () -> engine.io().newInputFile(engine.currentSnapshot().manifestListLocation()))
                .isInstanceOf(NotFoundException.class);
    }

    @Test
    void readingAnOlderSnapshotHoldsItAndNoOther() {
        DataFile first = lake.append(table, 1);
        lake.commit(table, Operation.DELETE, List.of(), List.of(first));
        lake.append(table, 2);
        Table engine = lake.engine(table);
        assertThat(MemoryLake.paths(engine.newScan().useSnapshot(1))).containsExactly(first.location());

        IntStream.range(0, 5).forEach(id -> lake.append(table, id));
        lake.collectAfter(Duration.ofHours(24), table);

        assertThat(engine.io().newInputFile(first.location()).exists()).isTrue();
        assertThatThrownBy(() -> MemoryLake.paths(engine.newScan().useSnapshot(2)))
                .isInstanceOf(NotFoundException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anExpiredSnapshotIsPlannedForAsLongAsALoadHoldsIt(boolean isAnEngines) {
        DataFile first = lake.dataFile(table, 1);
        if (isAnEngines) {
            lake.engine(table).newAppend().appendFile(first).commit();
        } else {
            lake.commit(table, Operation.APPEND, List.of(first), List.of());
        }
        long loaded = lake.engine(table).currentSnapshot().snapshotId();
        IntStream.range(0, 6).forEach(id -> lake.append(table, id));
        lake.engine(table).updateSchema().renameColumn("id", "key").commit();
        IntStream.range(0, 6).forEach(id -> lake.append(table, id));

        lake.collectAfter(Duration.ofHours(24), table);
        assertThat(lake.engine(table).snapshot(loaded)).isNull();
        assertThat(plan(loaded, 1).tasks()).hasSize(1);
        assertThat(plan(loaded, 2).tasks()).isEmpty();
        for (long notHeld : List.of(-1L, 0L, 2L, 99L, isAnEngines ? 1 : Long.MAX_VALUE)) {
            assertThatThrownBy(() -> plan(notHeld, 1)).hasMessageContaining("Cannot find snapshot");
        }

        lake.collectAfter(Duration.ofHours(4), table);
        assertThatThrownBy(() -> plan(loaded, 1)).hasMessageContaining("Cannot find snapshot");
    }

    private PlanPage plan(long snapshotId, long id) {
        return lake.node
                .planner()
                .plan(
                        table,
                        PlanTableScanRequest.builder()
                                .withSnapshotId(snapshotId)
                                .withFilter(Expressions.equal("id", id))
                                .build());
    }

    @Test
    void everyEarlierMetadataFileCanBeRead() {
        lake.append(table, 1);
        lake.memory.advance(Duration.ofSeconds(1));
        lake.engine(table).updateProperties().set("owner", "sales").commit();
        lake.append(table, 2);
        Table engine = lake.engine(table);

        assertThat(EngineOperations.of(engine).current().previousFiles().stream()
                        .map(entry -> TableMetadataParser.read(engine.io(), entry.file()))
                        .map(past -> past.lastSequenceNumber() + " " + past.property("owner", "none")))
                .containsExactly("0 none", "1 none", "1 sales");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "snap-2.avro",
                "snap-01.avro",
                "snap-1-1.avro",
                "2-1-1.metadata.json",
                "1-9-1.metadata.json",
                "1-1-7.metadata.json",
                "tail-1-0-0123456789abcdef.avro",
                "tail-2-0-0123456789abcdef.avro",
                "x"
            })
    void aNameThatWasNeverPromisedIsAbsentAndWritesNothing(String name) {
        lake.append(table, 1);
        assertThat(lake.node.renderedObjects().resolve(table.id(), RenderedObjects.DIRECTORY + name, ""))
                .isEmpty();
        assertThat(lake.rendered(table)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void nodesThatRenderAtOnceServeTheSameBytes(int snapshots) {
        IntStream.range(0, snapshots).forEach(id -> lake.append(table, id));
        assertThat(IntStream.range(0, 8)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(
                                8,
                                _ -> lake.newNode()
                                        .renderedObjects()
                                        .resolve(table.id(), PromisedNames.list(snapshots, 0), "")
                                        .orElseThrow()))
                        .distinct())
                .hasSize(1);
    }
}
