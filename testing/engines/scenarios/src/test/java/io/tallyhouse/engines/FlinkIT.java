package io.tallyhouse.engines;

import static io.tallyhouse.engines.Lake.NO_COMPACTION;
import static io.tallyhouse.engines.Lake.events;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Snapshot;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("on-request")
class FlinkIT extends EngineContract<Flink> {
    private static final int STREAMED_ROWS = 400;
    private static final int ROWS_PER_SECOND = 20;
    private static final int MORE_THAN_IT_REACHES = 100_000;
    private static final String STREAM = "INSERT INTO %s SELECT id, CONCAT('event ', CAST(id AS STRING)) FROM numbers";

    @Override
    Flink start() throws IOException {
        return new Flink(lake);
    }

    @Test
    void followsNativeCommitsAsAStream() throws IOException {
        Table table = lake.create("followed", NO_COMPACTION);
        Table copy = lake.create("copied", NO_COMPACTION);
        table.append(Clicks.rows(1));
        long last = Lake.LAST_BEFORE_COMPACTION + 1;
        try (Flink streaming = new Flink(lake, Map.of("execution.checkpointing.interval", "500ms"))) {
            streaming.sql("""
                    start INSERT INTO copied
                    SELECT * FROM followed /*+ OPTIONS('streaming' = 'true', 'monitor-interval' = '1s') */
                    """);
            awaitStreamed(copy, 1);
            Lake.appendEach(table, 2, 6);
            Lake.enableCompaction(table);
            Lake.fillAndCompact(table, 7);
            table.append(Clicks.rows(last));
            awaitStreamed(copy, last);
        }
        assertThat(Lake.rows(copy)).isEqualTo(events(1, last));
    }

    @Test
    void aJobKilledAndRestoredAfterItsCommitsHaveExpiredWritesEachRowOnce(@TempDir Path checkpoints)
            throws IOException {
        Table table = lake.create("streamed", NO_COMPACTION);
        Map<String, String> settings = new HashMap<>(Map.of(
                "execution.checkpointing.interval", "500ms",
                "execution.checkpointing.dir", checkpoints.toUri().toString(),
                "execution.checkpointing.num-retained", "1000"));
        // At one row a second, it cannot end within the time that the test waits for its first rows.
        try (Flink killed = withNumbers(settings, STREAMED_ROWS, 1)) {
            killed.sql("start " + STREAM, "streamed");
            awaitStreamed(table, STREAMED_ROWS / 10);
        }
        // These also make a commit that was under way at the kill lose its compare-and-swap.
        Lake.appendEach(table, -3, 0);
        assertThat(table.head().totalRecords()).isLessThan(STREAMED_ROWS);

        // This checkpoint holds files that are in the table already: only the marker says so.
        Map<String, String> marker = table.snapshots()
                .filter(snapshot -> snapshot.summary().containsKey("flink.job-id"))
                .max(Comparator.comparingLong(Snapshot::snapshotId))
                .orElseThrow()
                .summary();
        Path checkpoint = checkpoints
                .resolve(marker.get("flink.job-id"))
                .resolve("chk-" + marker.get("flink.max-committed-checkpoint-id"));
        Lake.expireHistory(table);

        settings.put("execution.state-recovery.path", checkpoint.toUri().toString());
        // A failed commit must fail the test, not be retried for ever.
        settings.put("restart-strategy.type", "none");
        try (Flink restored = withNumbers(settings, STREAMED_ROWS, ROWS_PER_SECOND)) {
            restored.sql(STREAM, "streamed");
        }
        assertThat(Lake.rows(table)).isEqualTo(events(-3, STREAMED_ROWS));
    }

    @Test
    void aJobWritesEachRowOnceWhileEachNodeInTurnIsKilled(@TempDir Path checkpoints) throws Exception {
        Table table = lake.create("struck", Map.of());
        Map<String, String> settings = Map.of(
                "execution.checkpointing.interval", "500ms",
                "execution.checkpointing.dir", checkpoints.toUri().toString(),
                "restart-strategy.type", "fixed-delay",
                "restart-strategy.fixed-delay.attempts", "1000");
        try (Flink flink = withNumbers(settings, MORE_THAN_IT_REACHES, ROWS_PER_SECOND);
                NativeWriter writer = new NativeWriter(table)) {
            flink.sql("start " + STREAM, "struck");
            awaitStreamed(table, 1);
            for (TestNode node : cluster.nodes()) {
                node.kill();
                cluster.restartAndSettle();
                awaitStreamed(table, countStreamed(Lake.rows(table)) + 1);
            }
            List<String> expected = new ArrayList<>(writer.stop());
            List<String> rows = Lake.rows(table);
            expected.addAll(events(1, countStreamed(rows)));
            assertThat(rows).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private static long countStreamed(List<String> rows) {
        return rows.stream()
                .filter(row -> Long.parseLong(row.substring(0, row.indexOf('|'))) < NativeWriter.FIRST_ID)
                .count();
    }

    private static void awaitStreamed(Table table, long atLeast) {
        await().atMost(Engine.PATIENCE).until(() -> countStreamed(Lake.rows(table)) >= atLeast);
    }

    private Flink withNumbers(Map<String, String> settings, int count, int perSecond) throws IOException {
        Flink flink = new Flink(lake, settings);
        flink.sql("""
                CREATE TEMPORARY TABLE numbers (id BIGINT NOT NULL) WITH ('connector' = 'datagen',
                  'rows-per-second' = '%d', 'fields.id.kind' = 'sequence', 'fields.id.start' = '1', 'fields.id.end' = '%d')
                """, perSecond, count);
        return flink;
    }
}
