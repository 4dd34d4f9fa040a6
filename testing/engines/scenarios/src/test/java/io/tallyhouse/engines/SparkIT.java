package io.tallyhouse.engines;

import static io.tallyhouse.engines.Lake.LAST_BEFORE_COMPACTION;
import static io.tallyhouse.engines.Lake.MAX_SNAPSHOTS;
import static io.tallyhouse.engines.Lake.NO_COMPACTION;
import static io.tallyhouse.engines.Lake.events;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("own-cores-8") // Spark's retries must fit between a native writer's commits.
class SparkIT extends SparkNullsContract {
    @Override
    Spark start() throws IOException {
        return new Spark(lake);
    }

    @Override
    void removeOrphans(String table) {
        assertThat(engine.sql("""
                        CALL system.remove_orphan_files(table => 'app.%s', older_than => TIMESTAMP '2100-01-01',
                          prefix_listing => true)
                        """, table))
                .filteredOn(path -> path.endsWith(".parquet"))
                .doesNotContainAnyElementsOf(lake.table(table).files().paths())
                .hasSize(2);
    }

    @Override
    void expireAllButTheHead(String table) {
        engine.sql("CALL system.expire_snapshots(table => 'app.%s', older_than => TIMESTAMP '2100-01-01')", table);
    }

    @Override
    void purge(String table) {
        engine.sql("DROP TABLE %s PURGE", table);
    }

    @Test
    void sparkAndSqlAgreeOnAMapThatSparkWroteWithAKeyTwice() {
        engine.sql("CREATE TABLE doubled AS SELECT from_json('{\"k\":1,\"j\":3,\"k\":2}', 'map<string,int>') AS m");
        String query = """
                SELECT concat_ws(' ', m['k'], cardinality(m), CAST(map_keys(m) AS STRING), CAST(map_values(m) AS STRING))
                FROM doubled WHERE m['k'] = 1
                """;
        String everyEntry = "1 3 [k, j, k] [1, 3, 2]";

        assertThat(engine.sql(query)).containsExactly(everyEntry);
        assertThat(lake.tenant().queries().in("app").run(query).rows().rows())
                .map(row -> row.get(0).asText())
                .containsExactly(everyEntry);
    }

    @Test
    void changesRowsByCopyingBesideANativeWriterAndCompaction() {
        changeRowsBesideANativeWriterAndCompaction("copy_on_write", "copy-on-write");
    }

    @Test
    void readsIncrementallyAndByTimeAcrossNativeSnapshots() {
        Table table = lake.create("incremental", NO_COMPACTION);
        Lake.appendEach(table, 1, 2);
        engine.sql("INSERT INTO incremental VALUES (3, 'event 3')");
        Lake.appendEach(table, 4, 5);
        Instant fifth = Instant.ofEpochMilli(table.load().currentSnapshot().timestampMillis());
        Lake.enableCompaction(table);
        Lake.fillAndCompact(table, 6);
        long head = table.append(Clicks.rows(LAST_BEFORE_COMPACTION + 1));

        String between = "incremental WITH ('start-snapshot-id' = '%d', 'end-snapshot-id' = '%d')";
        assertThat(engine.rows(between.formatted(1, 4))).isEqualTo(events(2, 4));
        assertThat(engine.rows(between.formatted(4, head))).isEqualTo(events(5, LAST_BEFORE_COMPACTION + 1));
        assertThat(engine.rows("incremental TIMESTAMP AS OF '" + fifth + "'")).isEqualTo(events(1, 5));
    }

    @Test
    void aSerializableOverwriteIsRefusedOnlyIfANativeCommitConflictsWithIt() {
        Table table = lake.create("overwritten", NO_COMPACTION);
        table.append(Clicks.rows(1));
        String overwrite = """
                INSERT INTO overwritten WITH ('isolation-level' = 'serializable', 'validate-from-snapshot-id' = '%d')
                REPLACE WHERE id < 10 SELECT id, 'again' FROM range(1, 2)
                """;

        assertThatThrownBy(() -> engine.sqlOvertakenBy(() -> table.append(Clicks.rows(2)), overwrite, 1))
                .hasMessageContaining("Found conflicting files");
        assertThat(Lake.rows(table)).isEqualTo(events(1, 2));

        engine.sqlOvertakenBy(() -> table.append(Clicks.rows(10)), overwrite, 2);
        assertThat(Lake.rows(table)).containsExactlyInAnyOrder("1|again", "10|event 10");
    }

    @Test
    void aRunningJobCannotUndoARestore() {
        Table table = lake.create(
                "restored",
                Map.of(
                        "compaction.enabled", "false",
                        "write.delete.mode", "merge-on-read",
                        "write.delete.isolation-level", "snapshot",
                        "write.update.isolation-level", "snapshot"));
        table.append(Clicks.rows(1, 2, 3, 4));
        engine.sql("DELETE FROM restored WHERE id = 4");

        for (String job :
                List.of("UPDATE %s SET name = 'updated' WHERE id = 1", "DELETE FROM %s WHERE id = 1", REWRITE)) {
            assertThatThrownBy(() -> engine.sqlOvertakenBy(() -> table.restore(1), job, "restored"))
                    .hasMessageContaining("Cannot commit");
            assertThat(engine.rows("restored")).isEqualTo(events(1, 4));
            table.restore(2);
        }
        engine.sql(
                "CALL system.rewrite_position_delete_files(table => 'app.restored', options => map('rewrite-all', 'true'))");
        engine.sql(
                "CALL system.expire_snapshots(table => 'app.restored', older_than => TIMESTAMP '2100-01-01', retain_last => 3)");
        assertThat(table.snapshots()).hasSize(3);
        assertThat(engine.rows("restored")).isEqualTo(Lake.rows(table)).isEqualTo(events(1, 3));
    }

    @Test
    void norOneThatRevivesItsFile() {
        Table table = lake.create(
                "revived",
                Map.of(
                        "compaction.enabled", "false",
                        "write.delete.mode", "merge-on-read",
                        "write.delete.isolation-level", "snapshot",
                        "write.update.isolation-level", "snapshot"));
        table.append(Clicks.rows(1, 2, 3, 4));
        engine.sql("DELETE FROM revived WHERE id = 4");
        Runnable emptyAndRestore = () -> {
            table.restore(0);
            table.restore(1);
        };
        String unnumbered = REWRITE.replace("map(", "map('use-starting-sequence-number', 'false', ");

        for (String job :
                List.of("UPDATE %s SET name = 'updated' WHERE id = 1", "DELETE FROM %s WHERE id = 1", unnumbered)) {
            table.restore(2);
            assertThatThrownBy(() -> engine.sqlOvertakenBy(emptyAndRestore, job, "revived"))
                    .hasMessageContaining("Cannot commit");
            assertThat(engine.rows("revived")).isEqualTo(events(1, 4));
        }
        engine.sql("DELETE FROM revived WHERE id = 4");
        assertThat(engine.rows("revived")).isEqualTo(Lake.rows(table)).isEqualTo(events(1, 3));
    }

    @ParameterizedTest
    @CsvSource({"avro,gzip", "orc,zlib", "orc,zstd", "orc,snappy", "orc,lz4"})
    void aFileOfAColumnsFormerTypeIsRefusedInEachFormat(String format, String codec) {
        String name = format + "_" + codec;
        String define = """
                CREATE OR REPLACE TABLE %s (id BIGINT, code %s, at TIMESTAMP, local TIMESTAMP_NTZ, price DECIMAL(9, 2),
                  raw BINARY, parts ARRAY<STRUCT<day: DATE>>, counts MAP<INT, DOUBLE>)
                TBLPROPERTIES ('write.format.default' = '%s', 'write.%3$s.compression-codec' = '%s')
                """;
        String insert = "INSERT INTO %s (id, code) SELECT id, 7 FROM range(1)";
        engine.sql(define, name, "INT", format, codec);

        assertThatThrownBy(() ->
                        engine.sqlOvertakenBy(() -> engine.sql(define, name, "STRING", format, codec), insert, name))
                .hasMessageContaining("code does not read as string");
        engine.sql(insert, name);
        assertThat(engine.sql("SELECT code FROM %s", name)).containsExactly("7");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {
                "deleted; 999; DELETE FROM planned.app.%s WHERE id = 5",
                "updated; 1000; UPDATE planned.app.%s SET v = 1 WHERE id = 5",
                "merged; 1000; MERGE INTO planned.app.%s t USING (SELECT 5 id) s ON t.id = s.id AND t.id < 10"
                        + " WHEN MATCHED THEN UPDATE SET v = 1",
                "packed; 1000; CALL planned.system.rewrite_data_files(table => 'app.%s', where => 'id < 10',"
                        + " options => map('rewrite-all', 'true'))"
            })
    void aWriterThatAsksForPlansKeepsTheOtherRowGroupsOfAFile(String name, String rows, String statement) {
        engine.sql("""
                CREATE TABLE %s TBLPROPERTIES ('write.parquet.row-group-size-bytes' = '100')
                AS SELECT id, 0 AS v FROM range(0, 1000, 1, 1)
                """, name);

        engine.sql(statement, name);

        assertThat(engine.sql("SELECT count(*) FROM app.%s.snapshots", name)).containsExactly("2");
        assertThat(engine.sql("SELECT count(*) FROM planned_reader.app.%s WHERE v >= 0", name))
                .containsExactly(rows);
    }

    @Test
    void plannedTimeTravelNeverReadsNullForAPartitionColumnThatHasGone() {
        engine.sql("CREATE TABLE regions PARTITIONED BY (region) AS SELECT 1 AS id, 'eu' AS region");
        long first = lake.table("regions").load().currentSnapshot().snapshotId();
        engine.sql("CREATE OR REPLACE TABLE regions AS SELECT 2 AS id");
        String query = "SELECT %s FROM %s.app.regions VERSION AS OF %d";

        assertThatThrownBy(() -> engine.sql(query, "*", "planned_reader", first))
                .hasMessageContaining("the dropped partition column region");
        assertThat(engine.sql(query, "id", "planned_reader", first)).containsExactly("1");
        assertThat(engine.sql(query, "*", "planned", first)).containsExactly("1|eu");
    }

    @Test
    void aScanFinishesAfterItsSnapshotIsCompactedAndExpiredAndItsTableDropped() {
        // Set at creation, because changing a property loads the table, and that would take a hold of its own.
        Map<String, String> onlyTheHead = Map.of(MAX_SNAPSHOTS, "1");
        Table table = lake.create("scanned", onlyTheHead);
        Lake.appendEach(table, 1, 8);
        Table unread = lake.create("unread", onlyTheHead);
        Lake.appendEach(unread, 1, 8);
        String unheldFile = unread.files().paths().getFirst();

        List<String> rows = engine.sqlOvertakenBy(
                () -> {
                    for (Table each : List.of(table, unread)) {
                        Lake.fillAndCompact(each, 9);
                        Lake.awaitSnapshots(each, 1);
                    }
                    lake.tenant().dropTable(table.name());
                    // The twin, which no engine has loaded, shows that the collector has had its chance.
                    await().atMost(TestCluster.PATIENCE)
                            .untilAsserted(() -> assertThatThrownBy(
                                            () -> unread.storage().sizeBytes(unheldFile))
                                    .isInstanceOfSatisfying(
                                            RequestException.class,
                                            gone -> assertThat(gone.failure()).isEqualTo(Failure.NOT_FOUND)));
                },
                "SELECT id, name FROM scanned");

        assertThat(rows).containsExactlyInAnyOrderElementsOf(events(1, 8));
    }

    @Test
    void aLongRewriteFailsCleanlyOnceItsStartHasExpiredAndLandsIfHistoryIsKept() {
        Table table = lake.create("rewritten", Map.of("compaction.enabled", "false", MAX_SNAPSHOTS, "3"));
        Lake.appendEach(table, 1, 4);
        List<String> inputs = table.files().paths();

        assertThatThrownBy(() -> engine.sqlOvertakenBy(
                        () -> {
                            Lake.appendEach(table, 5, 10);
                            Lake.awaitSnapshots(table, 3);
                        },
                        REWRITE,
                        "rewritten"))
                .hasMessageContaining("Cannot determine history");
        assertThat(table.files().paths()).hasSize(10).containsAll(inputs);
        assertThat(Lake.rows(table)).isEqualTo(events(1, 10));

        engine.sql("ALTER TABLE rewritten SET TBLPROPERTIES ('%s' = '100')", MAX_SNAPSHOTS);
        engine.sqlOvertakenBy(() -> Lake.appendEach(table, 11, 16), REWRITE, "rewritten");
        assertThat(table.files().paths()).hasSize(7).doesNotContainAnyElementsOf(inputs);
        assertThat(engine.rows("rewritten")).isEqualTo(Lake.rows(table)).isEqualTo(events(1, 16));
    }

    @Test
    void aLongRewriteLandsThoughItsStartHasExpired() {
        Table table = lake.create("outlasted", Map.of("compaction.enabled", "false", MAX_SNAPSHOTS, "3"));
        Lake.appendEach(table, 1, 4);
        Runnable appends = () -> {
            Lake.appendEach(table, 5, 10);
            Lake.awaitSnapshots(table, 3);
        };

        KnownBug.stillFails(
                "Cannot determine history",
                () -> assertThatCode(() -> engine.sqlOvertakenBy(appends, REWRITE, "outlasted"))
                        .doesNotThrowAnyException());
    }

    @Test
    void aRecoveringStreamDoesNotRepeatABatchWhoseSnapshotHasExpired(@TempDir Path input, @TempDir Path checkpoint)
            throws IOException {
        Table table = lake.create("streamed", NO_COMPACTION);
        Files.writeString(input.resolve("first.json"), "{\"id\": 1, \"name\": \"event 1\"}");
        engine.sql("stream %s %s streamed", input, checkpoint);
        // What a crash between the table's commit and the checkpoint's leaves behind.
        Path batchDone = checkpoint.resolve("commits/0");
        Files.delete(batchDone);
        Files.delete(batchDone.resolveSibling(".0.crc"));

        Lake.appendEach(table, 2, 4);
        Lake.expireHistory(table);
        Files.writeString(input.resolve("second.json"), "{\"id\": 5, \"name\": \"event 5\"}");
        engine.sql("stream %s %s streamed", input, checkpoint);

        assertThat(batchDone).as("the batch ran again").exists();
        assertThat(Lake.rows(table)).isEqualTo(events(1, 5));
    }

    @Test
    void aChangelogCrossesAReplacementThatOnlyDropsAColumn() {
        Lake.appendEach(lake.create("slimmed", NO_COMPACTION), 1, 1);
        lake.tenant().queries().run("CREATE OR REPLACE TABLE app.slimmed AS SELECT id + 1 AS id FROM app.slimmed");

        assertThat(engine.sql("SELECT concat(_change_type, id) FROM app.slimmed.changes"))
                .containsExactlyInAnyOrder("INSERT1", "DELETE1", "INSERT2");
    }

    @Test
    void aStreamDoesNotPassOverAReplacementThatOnlyDropsAColumn() {
        Table table = lake.create("thinned", NO_COMPACTION);
        Lake.appendEach(table, 1, 2);
        lake.tenant().queries().run("CREATE OR REPLACE TABLE app.thinned AS SELECT id FROM app.thinned");
        long replacedMs = table.load().currentSnapshot().timestampMillis();
        engine.sql("INSERT INTO thinned VALUES (3)");

        assertThat(engine.sql("follow thinned 1")).containsExactlyInAnyOrder("1", "2", "3");
        assertThat(engine.sql("follow thinned %d", replacedMs)).containsExactly("3");
    }

    @Test
    void aStreamDoesNotPassOverTheRowsThatAReplacementHides() {
        Table table = lake.create("narrowed", NO_COMPACTION);
        Lake.appendEach(table, 1, 2);
        lake.tenant()
                .queries()
                .run("CREATE OR REPLACE TABLE app.narrowed AS SELECT id, name AS title FROM app.narrowed");
        long replacedMs = table.load().currentSnapshot().timestampMillis();
        engine.sql("INSERT INTO narrowed VALUES (3, 'c')");

        assertThatThrownBy(() -> engine.sql("follow narrowed 1")).hasMessageContaining("start-after-the-replacement");
        assertThat(engine.sql("follow narrowed %d", replacedMs)).containsExactly("3|c");
        assertThat(engine.sql("SELECT count(*) FROM app.narrowed.all_files")).hasSize(1);
        expireAllButTheHead("narrowed");
        assertThat(engine.sql("SELECT count(*) FROM narrowed")).containsExactly("3");
    }

    @ParameterizedTest
    @CsvSource({"sql", "events"})
    void sparkFindsEachUuidInOurFiles(String writer) {
        List<String> ids = List.of("10000000-0000-4000-8000-000000000000", "f0000000-0000-4000-8000-000000000000");
        String name = "uuids_by_" + writer;
        var sql = lake.tenant().queries().in("app");
        sql.run("CREATE TABLE %s (id UUID)".formatted(name));
        if (writer.equals("sql")) {
            sql.run("INSERT INTO %s VALUES ('%s'), ('%s')".formatted(name, ids.get(0), ids.get(1)));
        } else {
            lake.table(name).events().post("{\"id\": \"%s\"}\n{\"id\": \"%s\"}".formatted(ids.get(0), ids.get(1)));
        }

        assertThat(ids)
                .allSatisfy(id -> assertThat(engine.sql("SELECT id FROM %s WHERE id = '%s'", name, id))
                        .containsExactly(id));
    }

    @Test
    void andByARangeAmongUuidsThatRepeatAndShareASign() {
        lake.tenant()
                .queries()
                .in("app")
                .run(
                        "CREATE TABLE repeated_uuids AS SELECT '10000000-0000-4000-8000-000000000000'::UUID AS id FROM range(99)");

        assertThat(engine.sql("SELECT count(id) FROM repeated_uuids WHERE id < 'f0000000-0000-4000-8000-000000000000'"))
                .containsExactly("99");
    }
}
