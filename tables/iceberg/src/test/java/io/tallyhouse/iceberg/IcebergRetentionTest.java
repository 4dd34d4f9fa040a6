package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdateParser;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.StatisticsFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IcebergRetentionTest {
    private static final String CHECKPOINT = "flink.max-committed-checkpoint-id";

    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of("history.expire.max-snapshots-to-keep", "5"));

    /** Java's library refuses this itself, and PyIceberg does not. */
    @Test
    void aClientsExpiryIsRefusedWhileCollectionIsOff() {
        IntStream.range(0, 2).forEach(id -> lake.append(table, id));
        lake.engine(table).updateProperties().set("gc.enabled", "false").commit();
        List<MetadataUpdate> expiry = List.of(new MetadataUpdate.RemoveSnapshots(1));

        assertThatThrownBy(() -> EngineOperations.of(lake.engine(table)).send(List.of(), expiry))
                .hasMessageContaining("gc.enabled");
        assertThat(lake.engine(table).snapshots()).hasSize(2);

        lake.engine(table).updateProperties().remove("gc.enabled").commit();
        EngineOperations.of(lake.engine(table)).send(List.of(), expiry);
        assertThat(lake.engine(table).snapshots()).hasSize(1);
    }

    @Test
    void aSnapshotOutlivesItsLastTagWhileCollectionIsOff() {
        lake.append(table, 0);
        lake.engine(table).manageSnapshots().createTag("audit", 1).commit();
        IntStream.range(1, 8).forEach(id -> lake.append(table, id));
        lake.engine(table).updateProperties().set("gc.enabled", "false").commit();

        lake.engine(table).manageSnapshots().removeTag("audit").commit();
        lake.collectAfter(Duration.ofDays(30), table);
        assertThat(MemoryLake.paths(lake.engine(table).newScan().useSnapshot(1)))
                .hasSize(1);

        lake.engine(table).manageSnapshots().createTag("again", 1).commit();
        List<MetadataUpdate> both =
                List.of(new MetadataUpdate.RemoveSnapshotRef("again"), new MetadataUpdate.RemoveSnapshots(1));
        assertThatThrownBy(() -> EngineOperations.of(lake.engine(table)).send(List.of(), both))
                .hasMessageContaining("gc.enabled");

        lake.engine(table).manageSnapshots().replaceTag("again", 8).commit();
        assertThat(lake.engine(table).snapshot(1)).isNotNull();
        lake.engine(table).updateProperties().remove("gc.enabled").commit();
        lake.collectAfter(Duration.ofMinutes(1), table);
        assertThat(lake.engine(table).snapshot(1)).isNull();
    }

    @Test
    void aDeletedPartitionLeavesTheManifestsOfATableThatNobodyWritesTo() {
        TableRef idle = lake.create(Map.of());
        DataFile kept = lake.append(idle, 1);
        lake.commit(idle, Operation.DELETE, List.of(), List.of(lake.append(idle, 2)));
        assertThat(MemoryLake.paths(lake.engine(idle).newScan())).containsExactly(kept.location());
        var withTheRemoval = lake.rendered(idle);
        assertThat(withTheRemoval).isNotEmpty();

        IntStream.range(0, 3).forEach(_ -> lake.collectAfter(Duration.ofDays(8), idle));

        assertThat(lake.rendered(idle)).doesNotContainAnyElementsOf(withTheRemoval);
        assertThat(MemoryLake.paths(lake.engine(idle).newScan())).containsExactly(kept.location());
        assertThat(lake.head(idle)).isEqualTo(4);
    }

    @Test
    void aClientsExpiryKeepsTaggedSnapshotsAndCanReadWhatItExpired() {
        IntStream.range(0, 5).forEach(id -> lake.append(table, id));
        Table engine = lake.engine(table);
        engine.manageSnapshots().createTag("audit", 2).commit();
        Snapshot third = engine.snapshot(3);

        assertThatThrownBy(() -> engine.expireSnapshots()
                        .expireOlderThan(0)
                        .expireSnapshotId(4)
                        .commit())
                .hasMessageContaining("all older ones");
        engine.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(2)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();
        lake.collectAfter(Duration.ofMinutes(10), table);

        assertThat(engine.snapshots()).extracting(Snapshot::snapshotId).containsExactly(2L, 4L, 5L);
        assertThat(third.allManifests(engine.io())).isNotEmpty();
        lake.collectAfter(Duration.ofDays(2), table);
        assertThat(MemoryLake.paths(engine.newScan().useRef("audit"))).hasSize(2);
        engine.manageSnapshots().removeTag("audit").commit();
        assertThat(engine.snapshots()).extracting(Snapshot::snapshotId).containsExactly(4L, 5L);
    }

    @Test
    void anEngineReadsARestorePointByIdButNotByTimeAndCanExpireIt() {
        TableRef busy = lake.create(Map.of());
        lake.append(busy, 0);
        lake.collectAfter(Duration.ofHours(2), busy);
        IntStream.range(1, 1010).forEach(id -> lake.append(busy, id));
        Table engine = lake.engine(busy);
        long soonAfterMs = engine.snapshot(1).timestampMillis() + 1;

        assertThat(MemoryLake.paths(engine.newScan().useSnapshot(1))).hasSize(1);
        assertThatThrownBy(() -> engine.newScan().asOfTime(soonAfterMs)).hasMessageContaining("Cannot find a snapshot");

        engine.expireSnapshots()
                .expireOlderThan(soonAfterMs)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();
        assertThat(engine.snapshot(1)).isNull();
        assertThat(engine.snapshot(11)).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "replacement", "empty replacement"})
    void aWriteThatSaysNothingOfRetentionKeepsThatOfMain(String write) {
        lake.append(table, 1);
        Table engine = lake.engine(table);
        engine.manageSnapshots()
                .setMinSnapshotsToKeep("main", 50)
                .setMaxSnapshotAgeMs("main", 9_000_000)
                .commit();
        List<MetadataUpdate> updates = new ArrayList<>();
        if (write.contains("replacement")) {
            updates.add(new MetadataUpdate.RemoveSnapshotRef("main"));
        }
        if (!write.contains("empty")) {
            Snapshot next =
                    engine.newAppend().appendFile(lake.dataFile(table, 2)).apply();
            updates.add(new MetadataUpdate.AddSnapshot(next));
            updates.add(mainWithoutRetention(next));
        }

        EngineOperations.of(engine).send(List.of(), updates);

        engine.refresh();
        assertThat(engine.currentSnapshot().sequenceNumber()).isEqualTo(2);
        assertThat(engine.refs().get("main"))
                .extracting(SnapshotRef::minSnapshotsToKeep, SnapshotRef::maxSnapshotAgeMs)
                .containsExactly(50, 9_000_000L);

        EngineOperations.of(engine).send(List.of(), List.of(mainWithoutRetention(engine.currentSnapshot())));
        assertThat(lake.engine(table).refs().get("main").minSnapshotsToKeep()).isNull();
    }

    private static MetadataUpdate mainWithoutRetention(Snapshot snapshot) {
        return MetadataUpdateParser.fromJson("""
                {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}""".formatted(snapshot.snapshotId()));
    }

    @Test
    void aStatisticsFileLastsAsLongAsItsSnapshots() {
        lake.append(table, 1);
        lake.append(table, 2);
        Table engine = lake.engine(table);
        String path = lake.upload(table, "metadata/ndv.stats");
        engine.updateStatistics()
                .setStatistics(statistics(1, path))
                .setStatistics(statistics(2, path))
                .commit();
        assertThatThrownBy(() -> engine.updateStatistics()
                        .setStatistics(statistics(2, path + "x"))
                        .commit())
                .hasMessageContaining("does not exist");

        IntStream.range(0, 4).forEach(id -> lake.append(table, id));
        lake.collectAfter(Duration.ofDays(2), table);
        assertThat(lake.engine(table).statisticsFiles()).containsExactly(statistics(2, path));
        assertThat(engine.io().newInputFile(path).exists()).isTrue();

        lake.append(table, 9);
        lake.collectAfter(Duration.ofDays(2), table);
        assertThat(lake.engine(table).statisticsFiles()).isEmpty();
        assertThat(engine.io().newInputFile(path).exists()).isFalse();
    }

    @Test
    void streamingWritersFindTheirLastCommitAfterItHasExpired() {
        checkpoint("a", 1);
        checkpoint("b", 7);
        checkpoint("a", 2);
        lake.engine(table)
                .newAppend()
                .set("spark.sql.streaming.queryId", "q")
                .set("spark.sql.streaming.epochId", "3")
                .commit();
        IntStream.range(0, 8).forEach(id -> checkpoint("busy", id));
        lake.collectAfter(Duration.ofDays(2), table);
        Table engine = lake.engine(table);

        assertThat(lastMarker(engine, "flink.job-id", "a", CHECKPOINT)).contains("2");
        assertThat(lastMarker(engine, "flink.job-id", "b", CHECKPOINT)).contains("7");
        assertThat(lastMarker(engine, "flink.job-id", "busy", CHECKPOINT)).contains("7");
        assertThat(lastMarker(engine, "spark.sql.streaming.queryId", "q", "spark.sql.streaming.epochId"))
                .contains("3");
        assertThat(MemoryLake.paths(engine.newIncrementalAppendScan())).hasSize(5);

        engine.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        assertThat(engine.history()).hasSize(1);
        assertThat(lastMarker(engine, "flink.job-id", "a", CHECKPOINT)).contains("2");
    }

    @Test
    void noScanOrCommitCrossesTheGapAboveAMarker() {
        DataFile file = lake.append(table, 0);
        checkpoint("a", 1);
        Table engine = lake.engine(table);
        long marker = engine.currentSnapshot().snapshotId();
        RewriteFiles rewrite = engine.newRewrite()
                .validateFromSnapshot(marker)
                .deleteFile(file)
                .addFile(lake.dataFile(table, 0));
        IntStream.range(0, 10).forEach(id -> lake.append(table, id));
        lake.collectAfter(Duration.ofMinutes(1), table);

        assertThatThrownBy(rewrite::commit).hasMessageContaining("Cannot determine history");
        long standIn = SnapshotUtil.oldestAncestor(engine).snapshotId();
        lake.append(table, 1);
        lake.collectAfter(Duration.ofMinutes(1), table);
        engine.refresh();
        for (long from : List.of(marker, standIn)) {
            assertThatThrownBy(() ->
                            MemoryLake.paths(engine.newIncrementalAppendScan().fromSnapshotExclusive(from)))
                    .hasMessageContaining("not a parent ancestor");
        }
    }

    private void checkpoint(String job, long checkpoint) {
        lake.engine(table)
                .newAppend()
                .appendFile(lake.dataFile(table, checkpoint))
                .set("flink.job-id", job)
                .set("flink.operator-id", "sink")
                .set(CHECKPOINT, Long.toString(checkpoint))
                .commit();
    }

    private static Optional<String> lastMarker(Table table, String writerKey, String writer, String markerKey) {
        return Streams.stream(SnapshotUtil.currentAncestors(table))
                .map(Snapshot::summary)
                .filter(summary -> writer.equals(summary.get(writerKey)))
                .map(summary -> summary.get(markerKey))
                .findFirst();
    }

    private static StatisticsFile statistics(long snapshotId, String path) {
        return new GenericStatisticsFile(snapshotId, path, 1, 1, List.of());
    }
}
