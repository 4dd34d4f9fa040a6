package io.tallyhouse.replication;

import static io.tallyhouse.replication.ReplicaCluster.GROUP;
import static io.tallyhouse.replication.ReplicaCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.export.GroupExport;
import io.tallyhouse.replication.export.GroupImport;
import io.tallyhouse.replication.wire.CheckpointPosition;
import io.tallyhouse.replication.wire.ExportedRow;
import io.tallyhouse.replication.wire.ExportedRows;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportTest {
    private static final Duration LEASE = Duration.ofMinutes(5);

    @TempDir
    Path directory;

    @Test
    void aCheckpointShowsOneEntryWhicheverReplicaLeadsUntilItsLeaseEnds() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, Map.of())) {
            cluster.makeLeader("a");
            cluster.fill("b", 60);
            GroupExport export = new GroupExport(cluster.node("b").groups(), GROUP, 7);
            CheckpointPosition taken = export.take(LEASE);
            List<ExportedRows> pages = pages(export, taken);
            assertThat(pages).hasSize(2);
            cluster.propose("b", LedgerMachine.FORGET + 1);

            cluster.node("a").stop();
            assertThat(cluster.awaitCount("b")).isEqualTo(61);
            assertThat(pages(export, taken)).isEqualTo(pages);
            assertThat(LedgerMachine.Receipt.of(export.asOf(taken)
                                    .query(GROUP, ByteString.EMPTY)
                                    .join())
                            .number())
                    .isEqualTo(60);

            export.keep(Duration.ofMillis(1));
            eventually().untilAsserted(() -> {
                cluster.propose("b", "later");
                assertThatThrownBy(() -> pages(export, taken)).hasMessageContaining("lapsed");
            });
        }
    }

    @Test
    void anImportedGroupGoesOnFromTheCheckpointsRowsAndClocks() throws IOException {
        try (ReplicaCluster old = new ReplicaCluster(directory.resolve("old"), 1, Map.of(), "z");
                ReplicaCluster fresh = ReplicaCluster.ofThree(directory.resolve("fresh"), Map.of())) {
            old.awaitHealthy();
            old.fill("z", 60);
            String largeRow = "x".repeat(1_500_000);
            old.propose("z", largeRow);
            GroupExport export = new GroupExport(old.node("z").groups(), GROUP, 7);
            CheckpointPosition taken = export.take(LEASE);
            List<ExportedRows> pages = pages(export, taken);
            fresh.propose("a", "its own");

            GroupImport filling = new GroupImport(fresh.node("a").groups(), GROUP, 9);
            assertThat(filling.beginIf("old", ByteString.copyFromUtf8("1"), ByteString.EMPTY)
                            .getId())
                    .isZero();
            filling.begin("old");
            assertThatThrownBy(() -> fresh.propose("a", "early")).hasMessageContaining("being restored");
            assertThatThrownBy(() -> fresh.read("a")).hasMessageContaining("being restored");
            assertThatThrownBy(filling::serve).hasMessageContaining("all of its rows");
            pages.forEach(filling::fill);
            pages.reversed().forEach(filling::fill);
            long yearMs = Duration.ofDays(365).toMillis();
            filling.goOnFrom(taken.toBuilder().setLogTimeMs(yearMs).build());
            filling.adjust(List.of(ByteString.copyFromUtf8("adjusted")));
            filling.serve();
            // Late copies of earlier steps.
            filling.begin("old");
            filling.goOnFrom(taken);
            pages.forEach(filling::fill);

            fresh.node("b").stop();
            fresh.start("b");
            assertThat(fresh.countOn("b")).isEqualTo(61 + LedgerMachine.JUMP + 1);
            fresh.assertFilled("b", 60);
            assertThat(fresh.node("b")
                            .groups()
                            .query(GROUP, ByteString.copyFromUtf8("61"))
                            .join()
                            .toStringUtf8())
                    .isEqualTo(largeRow);
            for (LogPosition now : List.of(
                    fresh.read("b").position(), fresh.propose("b", "next").position())) {
                assertThat(now.index()).isGreaterThan(taken.getIndex());
                assertThat(now.logTimeMs()).isBetween(yearMs, yearMs + LEASE.toMillis());
            }
        }
    }

    private static List<ExportedRows> pages(GroupExport export, CheckpointPosition taken) {
        List<ExportedRows> pages = new ArrayList<>(List.of(export.rows(taken, ExportedRow.getDefaultInstance())));
        while (pages.getLast().hasNext()) {
            pages.add(export.rows(taken, pages.getLast().getNext()));
        }
        return pages;
    }
}
