package io.tallyhouse.engines;

import static io.tallyhouse.engines.Lake.NO_COMPACTION;
import static io.tallyhouse.engines.Lake.events;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;

/** What Spark and Trino must do besides: change rows, and maintain tables. */
abstract class BatchEngineContract<E extends Engine> extends EngineContract<E> {
    private static final int MOST_ATTEMPTS = 10;

    /** Treats every file that no snapshot names as an orphan, however new. */
    abstract void removeOrphans(String table);

    abstract void expireAllButTheHead(String table);

    abstract void purge(String table);

    @Test
    void changesRowsByDeleteFilesBesideANativeWriterAndCompaction() {
        changeRowsBesideANativeWriterAndCompaction("merge_on_read", "merge-on-read");
    }

    @Test
    void orphanRemovalExpiryAndPurgeHarmNothing() {
        Table table = lake.create("cleaned", NO_COMPACTION);
        lake.postOnce(table, 1, 2);
        try (Pin early = table.pin()) {
            table.commit(
                    Commit.overwrite(table.write(Clicks.rows(3)), table.files().paths())
                            .onBase(1));
            List<DataFile> notYetCommitted = table.write(Clicks.rows(4));

            expireAllButTheHead("cleaned");
            assertThat(table.snapshots()).hasSize(1);
            removeOrphans("cleaned");
            table.commit(Commit.append(notYetCommitted));
            assertThat(engine.rows("cleaned")).isEqualTo(events(3, 4));

            try (Pin late = table.pin()) {
                purge("cleaned");
                assertThat(lake.tenant().tables(Clicks.NAMESPACE)).doesNotContain(table.name());
                assertThat(Lake.rows(late)).isEqualTo(events(3, 4));
            }
            assertThat(Lake.rows(early)).isEqualTo(events(1, 2));
        }
    }

    @Test
    void readsAndChangesATableThatWasRestoredOverADelete() {
        Table table =
                lake.create("undeleted", Map.of("compaction.enabled", "false", "write.delete.mode", "merge-on-read"));
        table.append(Clicks.rows(1, 2, 3));
        engine.sql("DELETE FROM undeleted WHERE id = 1");
        table.restore(1);

        assertThat(engine.rows("undeleted")).isEqualTo(events(1, 3));
        assertThat(engine.sql("SELECT count(*) FROM undeleted")).containsExactly("3");
        engine.sql("DELETE FROM undeleted WHERE id = 3");
        assertThat(engine.rows("undeleted")).isEqualTo(Lake.rows(table)).isEqualTo(events(1, 2));
    }

    @Test
    void readsTheDeleteFilesThatOurSqlWrites() {
        Table table = lake.create(
                "edited_by_sql", Map.of("compaction.enabled", "false", "write.delete.mode", "merge-on-read"));
        table.append(Clicks.rows(1, 2, 3, 4));
        lake.tenant().queries().run("DELETE FROM app.edited_by_sql WHERE id = 1");
        lake.tenant().queries().run("DELETE FROM app.edited_by_sql WHERE id = 4");

        assertThat(table.head().totalRecords()).isEqualTo(4);
        assertThat(engine.rows("edited_by_sql")).isEqualTo(events(2, 3));
        assertThat(engine.sql("SELECT count(*) FROM edited_by_sql")).containsExactly("2");
    }

    @Test
    void replacesATableAndReadsItThroughAView() {
        lake.create("replaced", NO_COMPACTION).append(Clicks.rows(1));
        lake.create("replacement", NO_COMPACTION).append(Clicks.rows(2, 3));
        engine.sql("CREATE OR REPLACE TABLE replaced AS SELECT * FROM replacement");
        engine.sql("CREATE VIEW recent AS SELECT * FROM replaced WHERE id <> 2");
        Lake.appendEach(lake.table("replaced"), 4, 4);

        assertThat(Lake.rows(lake.table("replaced"))).isEqualTo(events(2, 4));
        assertThat(engine.rows("recent")).isEqualTo(events(3, 4));
    }

    final void changeRowsBesideANativeWriterAndCompaction(String name, String mode) {
        Table table = lake.create(
                name,
                Map.of(
                        "write.merge.mode",
                        mode,
                        "write.update.mode",
                        mode,
                        "write.delete.mode",
                        mode,
                        "commit.retry.num-retries",
                        "50",
                        "commit.retry.max-wait-ms",
                        "1000"));
        Lake.appendEach(table, 1, 6);
        List<String> expected = new ArrayList<>(List.of("1|merged", "2|updated", "5|event 5", "6|event 6", "7|new"));
        try (NativeWriter writer = new NativeWriter(table)) {
            untilItWins(table, """
                    MERGE INTO %s t
                    USING (SELECT * FROM (VALUES (1, 'merged'), (4, 'gone'), (7, 'new')) AS v (id, name)) s
                    ON t.id = s.id AND t.id < 100
                    WHEN MATCHED AND s.name = 'gone' THEN DELETE
                    WHEN MATCHED THEN UPDATE SET name = s.name
                    WHEN NOT MATCHED THEN INSERT (id, name) VALUES (s.id, s.name)
                    """);
            untilItWins(table, "UPDATE %s SET name = 'updated' WHERE id = 2");
            untilItWins(table, "DELETE FROM %s WHERE id = 3");
            expected.addAll(writer.stop());
        }
        assertThat(engine.rows(name)).isEqualTo(Lake.rows(table)).containsExactlyInAnyOrderElementsOf(expected);
    }

    /** A statement loses if compaction replaces a file that it changes. Then it must have changed nothing. */
    private void untilItWins(Table table, String statement) {
        List<String> before = changeableRows(table);
        for (int attempt = 1; ; attempt++) {
            try {
                engine.sql(statement, table.name().name());
                awaitACompaction(table);
                return;
            } catch (Engine.StatementFailed lost) {
                if (attempt == MOST_ATTEMPTS || !lost.getMessage().contains("ValidationException")) {
                    throw lost;
                }
                assertThat(changeableRows(table)).isEqualTo(before);
            }
        }
    }

    private static void awaitACompaction(Table table) {
        long head = table.head().snapshotId();
        await().atMost(TestCluster.PATIENCE)
                .until(() -> table.snapshots()
                        .anyMatch(later ->
                                later.snapshotId() > head && later.operation().equals("replace")));
    }

    private static List<String> changeableRows(Table table) {
        return Lake.rows(table).stream().filter(row -> row.indexOf('|') == 1).toList();
    }
}
