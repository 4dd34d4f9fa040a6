package io.tallyhouse.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests of the guards for Spark. They run in {@link SparkIT}, to share its cluster and its engine. */
abstract class SparkNullsContract extends BatchEngineContract<Spark> {
    static final String REWRITE =
            "CALL system.rewrite_data_files(table => 'app.%s', options => map('rewrite-all', 'true'))";

    private static final String DELETE_BY_METADATA =
            "org.apache.spark.sql.execution.datasources.v2.OptimizeMetadataOnlyDeleteFromTable";

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"by_day; days(at)", "by_time; at", "by_two; kind, days(at)"})
    void aDeleteOfOldPartitionsKeepsTheNullOne(String name, String partitioning) {
        engine.sql("CREATE TABLE %s (id INT, kind INT, at TIMESTAMP) PARTITIONED BY (%s)", name, partitioning);
        String insert = """
                INSERT INTO %s SELECT id, nullif(id %% 2, 0), CASE WHEN id > 3 THEN timestamp_seconds(id * 86400) END
                FROM range(%d)
                """;
        String delete = "DELETE FROM %s WHERE at < TIMESTAMP '2020-01-01'";

        // The files of the first are listed from memory, and those of the second are too many for that.
        engine.sql(insert, name, 6);
        engine.sql(delete, name);
        assertThat(engine.sql("SELECT id FROM %s", name)).containsExactlyInAnyOrder("0", "1", "2", "3");
        engine.sql(insert, name, 24);
        engine.sql(delete, name);
        assertThat(engine.sql("SELECT count(*), count(at) FROM %s WHERE id < 99", name))
                .containsExactly("8|0");
    }

    @Test
    void norDoesItBringBackThatPartitionsDeletedRows() {
        engine.sql("""
                CREATE TABLE marked (id INT, a INT) PARTITIONED BY (a)
                TBLPROPERTIES ('write.delete.mode' = 'merge-on-read', 'compaction.enabled' = 'false')
                """);
        engine.sql("INSERT INTO marked VALUES (1, NULL), (2, NULL), (3, 1)");
        engine.sql("DELETE FROM marked WHERE id = 1");

        engine.sql("DELETE FROM marked WHERE a < 5");

        assertThat(engine.sql("SELECT id FROM marked")).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "unequal; a <> 7; 1 2 3",
                "either; a < 5 OR b = 1; 2 3",
                "or_a_column; a < 5 OR id = 3; 1 2",
                "of_nulls; a IS NULL; 3"
            })
    void aDeleteByAnyConditionKeepsTheNullPartition(String name, String condition, String kept) {
        engine.sql("CREATE TABLE %s (id INT, a INT, b INT) PARTITIONED BY (a, b)", name);
        engine.sql("INSERT INTO %s VALUES (3, 7, 2)", name);
        // In a commit of their own, they share a manifest in whatever order Spark lists them.
        engine.sql("INSERT INTO %s VALUES (1, NULL, 1), (2, NULL, 2)", name);

        engine.sql("DELETE FROM %s WHERE %s", name, condition);

        assertThat(engine.sql("SELECT id FROM %s", name)).containsExactlyInAnyOrder(kept.split(" "));
    }

    @ParameterizedTest
    @CsvSource({"unequal_bounds, a <> 7", "negated_bounds, flag = false"})
    void andTheNullsOfAFileWhoseOtherRowsAllMatch(String name, String condition) {
        engine.sql("CREATE TABLE %s (id INT, a INT, flag BOOLEAN)", name);
        engine.sql("INSERT INTO %s SELECT /*+ COALESCE(1) */ * FROM VALUES (1, NULL, NULL), (2, 3, false)", name);

        engine.sql("DELETE FROM %s WHERE %s", name, condition);

        assertThat(engine.sql("SELECT id FROM %s", name)).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource({"by_rows_of_partitions, 'PARTITIONED BY (a, b, flag)'", "by_rows_of_files, ''"})
    void withTheManualsSettingEachOfThemKeepsTheNulls(String name, String partitioning) {
        engine.sql("CREATE TABLE %s (id INT, a INT, b INT, flag BOOLEAN) %s", name, partitioning);
        engine.sql("INSERT INTO %s VALUES (1, NULL, 2, NULL)", name);
        engine.sql("SET spark.sql.optimizer.excludedRules=%s", DELETE_BY_METADATA);
        try {
            for (String condition : List.of("a <> 7", "NOT flag", "a < 5 OR b = 1", "a < 5 OR id = 3")) {
                engine.sql("INSERT INTO %s VALUES (2, 3, 2, false)", name);
                engine.sql("DELETE FROM tuned.app.%s WHERE %s", name, condition);
                assertThat(engine.sql("SELECT id FROM %s", name)).as(condition).containsExactly("1");
            }
        } finally {
            engine.sql("RESET spark.sql.optimizer.excludedRules");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"tallyhouse", "reader", "planned_reader"})
    void anEqualityDeleteOutlastsTheWideningOfItsKey(String catalog) {
        String name = "widened_for_" + catalog;
        String query = "SELECT k FROM " + catalog + ".app." + name;
        engine.sql("CREATE TABLE %s (k INT) TBLPROPERTIES ('compaction.enabled' = 'false')", name);
        engine.sql("INSERT INTO %s VALUES (1), (2)", name);
        Lake.deleteByFirstColumn(lake.table(name), 2);
        assertThat(engine.sql(query)).containsExactly("1");

        engine.sql("ALTER TABLE %s ALTER COLUMN k TYPE BIGINT", name);

        assertThat(engine.sql(query)).containsExactly("1");
        assertThat(engine.sql(query + " VERSION AS OF 2")).containsExactly("1");
        engine.sql(REWRITE, name);
        assertThat(engine.sql(query)).containsExactly("1");
    }

    @Test
    void aSelectJudgesAPartitionAsItWouldItsRows() {
        engine.sql("CREATE TABLE judged (id INT, a INT, b INT, p DOUBLE) PARTITIONED BY (a, b, p)");
        engine.sql("INSERT INTO judged VALUES (1, NULL, 1, -5), (2, NULL, 2, double('-0.0'))");

        for (String catalog : List.of("tallyhouse", "tuned", "reader")) {
            for (String condition : List.of("a <> 7 OR b = 1", "NOT (a = 7 AND b = 2)", "p < 0", "p <> 0")) {
                assertThat(engine.sql("SELECT id FROM %s.app.judged WHERE %s", catalog, condition))
                        .as("%s in %s", condition, catalog)
                        .containsExactly("1");
            }
        }
    }

    @Test
    void aPrefixCanBeTestedBesideANullPartition() {
        engine.sql("CREATE TABLE prefixed PARTITIONED BY (s) AS SELECT * FROM VALUES (1, NULL), (2, 'ab') AS t(id, s)");
        String query = "SELECT id FROM %s.app.prefixed WHERE %s OR id = 1";

        assertThat(engine.sql(query, "tallyhouse", "s LIKE 'a%'")).hasSize(2);
        assertThat(engine.sql(query, "reader", "left(s, 1) = 'a'")).hasSize(2);
        KnownBug.stillFails(
                "NullPointerException",
                () -> assertThatCode(() -> engine.sql(query, "reader", "s LIKE 'a%'"))
                        .doesNotThrowAnyException());
    }

    @Test
    void aSelectOfLargeValuesFindsNan() throws IOException {
        engine.sql("CREATE TABLE only_nan AS SELECT 1 AS id, double('NaN') AS p");

        assertThat(engine.sql("SELECT id FROM only_nan WHERE p > 5 OR isnan(p)"))
                .containsExactly("1");
        assertThat(engine.sql("SELECT id FROM only_nan WHERE p > 5")).containsExactly("1");

        engine.sql("CREATE TABLE some_nan (id int, p double)");
        appendWithBoundsThatLeaveNanOut(lake.table("some_nan"));
        KnownBug.stillFails(
                "the matching rows",
                () -> assertThat(engine.sql("SELECT id FROM some_nan WHERE p > 5"))
                        .as("the matching rows")
                        .containsExactly("1"));
    }

    /** As pyarrow writes them. */
    private static void appendWithBoundsThatLeaveNanOut(Table table) throws IOException {
        Record row = GenericRecord.create(table.schema());
        DataFile written = table.write(List.of(row.copy("id", 1, "p", Double.NaN), row.copy("id", 2, "p", 1.0)))
                .getFirst();
        byte[] bytes = table.storage().read(written.location(), 0, (int) written.fileSizeInBytes());
        int start = bytes.length - 8 - BytesUtils.readIntLittleEndian(bytes, bytes.length - 8);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, bytes.length));
        ByteBuffer one = Conversions.toByteBuffer(Types.DoubleType.get(), 1.0);
        footer.row_groups
                .getFirst()
                .columns
                .getLast()
                .meta_data
                .setStatistics(
                        new Statistics().setNull_count(0).setMin_value(one).setMax_value(one));
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write(bytes, 0, start);
        Util.writeFileMetaData(footer, file);
        BytesUtils.writeIntLittleEndian(file, file.size() - start);
        file.write(bytes, 0, 4);
        String location = table.newDataLocation();
        table.storage().put(location, file.toByteArray());
        table.commit(Commit.append(List.of(DataFiles.builder(table.spec())
                .withPath(location)
                .withFileSizeInBytes(file.size())
                .withRecordCount(2)
                .build())));
    }

    @Test
    void aSelectOfZeroFindsNegativeZero() {
        engine.sql("CREATE TABLE zeros PARTITIONED BY (p) AS SELECT 1 AS id, double('-0.0') AS p");

        assertThat(engine.sql("SELECT id FROM zeros WHERE p + 0 = 0")).containsExactly("1");
        KnownBug.stillFails(
                "the matching rows",
                () -> assertThat(engine.sql("SELECT id FROM zeros WHERE p = 0"))
                        .as("the matching rows")
                        .containsExactly("1"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "1; copy-on-write; ''",
                "2; copy-on-write; PARTITIONED BY (a, flag)",
                "3; merge-on-read; PARTITIONED BY (a, name)",
                "4; merge-on-read; PARTITIONED BY (days(at))",
                "5; merge-on-read; PARTITIONED BY (bucket(2, name), truncate(5, a))"
            })
    void generatedStatementsDoWhatTheyDoWithoutIceberg(long seed, String mode, String partitioning) {
        new NullsWorkload(engine, lake, Long.getLong("nulls.seed", 0) * 100 + seed)
                .run(partitioning, mode, Integer.getInteger("nulls.rounds", 6));
    }

    @Test
    void aDynamicOverwriteReplacesANullPartitionAndNoOther() {
        engine.sql("""
                CREATE TABLE dynamic (id INT, a INT, b INT) PARTITIONED BY (a, b)
                TBLPROPERTIES ('write.delete.mode' = 'merge-on-read', 'compaction.enabled' = 'false')
                """);
        engine.sql("INSERT INTO dynamic VALUES (1, NULL, 1), (2, NULL, 1), (3, NULL, 2), (4, NULL, NULL), (5, 1, 1)");
        engine.sql("DELETE FROM dynamic WHERE id = 1");

        engine.sql("SET spark.sql.sources.partitionOverwriteMode=dynamic");
        try {
            engine.sql("INSERT OVERWRITE dynamic VALUES (6, NULL, 1), (7, NULL, NULL)");
        } finally {
            engine.sql("RESET spark.sql.sources.partitionOverwriteMode");
        }

        assertThat(engine.sql("SELECT id FROM reader.app.dynamic")).containsExactlyInAnyOrder("3", "5", "6", "7");
        assertThat(engine.sql("SELECT * FROM app.dynamic.delete_files")).isEmpty();
    }

    @Test
    void aStaticOverwriteWorksBesideANullPartition() {
        engine.sql("CREATE TABLE static (id INT, a INT) PARTITIONED BY (a)");
        engine.sql("INSERT INTO static VALUES (1, NULL), (2, 1)");
        String overwrite = "INSERT OVERWRITE %s.app.static PARTITION (a = 1) VALUES (3)";

        engine.sql(overwrite, "tuned");

        assertThat(engine.sql("SELECT id FROM static")).containsExactlyInAnyOrder("1", "3");
        KnownBug.stillFails("some, but not all, rows", () -> engine.sql(overwrite, "tallyhouse"));
    }

    @Test
    void aTableWithANullPartitionCanChangeItsPartitioning() {
        engine.sql("CREATE TABLE evolved (id INT, a INT, b INT) PARTITIONED BY (a)");
        engine.sql("INSERT INTO evolved VALUES (1, NULL, 1), (2, 1, 1)");
        engine.sql("ALTER TABLE evolved DROP PARTITION FIELD a");
        engine.sql("INSERT INTO evolved VALUES (3, NULL, 1)");
        engine.sql("ALTER TABLE evolved ADD PARTITION FIELD b");
        engine.sql("INSERT INTO evolved VALUES (4, 1, NULL), (5, NULL, NULL)");

        engine.sql("DELETE FROM evolved WHERE a <> 7");
        engine.sql("""
                CALL system.expire_snapshots(table => 'app.evolved', older_than => TIMESTAMP '2100-01-01',
                  clean_expired_metadata => true)
                """);

        assertThat(engine.sql("SELECT id FROM evolved")).containsExactlyInAnyOrder("1", "3", "5");
        assertThat(engine.sql("SELECT sum(record_count) FROM app.evolved.partitions"))
                .containsExactly("3");
        assertThat(lake.table("evolved").load().specsById()).containsOnlyKeys(0, 1, 2);
    }

    @Test
    void aSerializableDynamicOverwriteSeesAConflictInANullPartition() {
        engine.sql("CREATE TABLE checked (id BIGINT, name STRING) PARTITIONED BY (name)");
        engine.sql("INSERT INTO checked VALUES (1, NULL), (2, 'a')");
        LongSupplier head = () -> lake.table("checked").load().currentSnapshot().snapshotId();
        long first = head.getAsLong();
        engine.sql("INSERT INTO checked VALUES (3, NULL)");
        String overwrite = """
                INSERT OVERWRITE checked WITH ('isolation-level' = 'serializable', 'validate-from-snapshot-id' = '%d')
                VALUES (4, NULL)
                """;

        engine.sql("SET spark.sql.sources.partitionOverwriteMode=dynamic");
        try {
            assertThatThrownBy(() -> engine.sql(overwrite, first)).hasMessageContaining("Found conflicting files");
            engine.sql("DELETE FROM checked WHERE name <> 'b'");
            assertThat(engine.sql("SELECT id FROM checked")).containsExactlyInAnyOrder("1", "3");
            engine.sql(overwrite, head.getAsLong());
        } finally {
            engine.sql("RESET spark.sql.sources.partitionOverwriteMode");
        }

        assertThat(engine.sql("SELECT id FROM checked")).containsExactly("4");
    }

    @Test
    void aTableWithANullPartitionCanBeInspectedAndTidied() {
        engine.sql("""
                CREATE TABLE tidied (id INT, a INT) PARTITIONED BY (a)
                TBLPROPERTIES ('write.delete.mode' = 'merge-on-read', 'compaction.enabled' = 'false')
                """);
        engine.sql("INSERT INTO tidied VALUES (1, NULL), (2, NULL), (3, 1), (4, 1)");
        engine.sql("DELETE FROM tidied WHERE id IN (1, 3)");

        assertThat(engine.sql("SELECT * FROM app.tidied.manifests")).hasSize(4);
        engine.sql("""
                CALL system.rewrite_data_files(table => 'app.tidied', where => 'id = 4',
                  options => map('rewrite-all', 'true', 'remove-dangling-deletes', 'true'))
                """);

        assertThat(engine.sql("SELECT file_path FROM app.tidied.delete_files")).hasSize(1);
        assertThat(engine.sql("SELECT id FROM tidied")).containsExactlyInAnyOrder("2", "4");
        engine.sql("TRUNCATE TABLE tidied");
        assertThat(engine.sql("SELECT id FROM tidied")).isEmpty();
    }
}
