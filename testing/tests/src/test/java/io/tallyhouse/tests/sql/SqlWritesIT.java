package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.ALREADY_EXISTS;
import static io.tallyhouse.model.Failure.FORBIDDEN;
import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.NOT_EMPTY;
import static io.tallyhouse.model.Failure.NO_SUCH_TABLE;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.ListedFile;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.StructLikeSet;
import org.junit.jupiter.api.Test;

/** What each kind of statement does, beside what plain DuckDB does with it. */
class SqlWritesIT extends SqlTest {
    private static final List<String> CHANGES = List.of(
            "INSERT INTO t SELECT n, 'name' || n, n * 1.5, DATE '2027-01-01' + CAST(n % 3 AS INTEGER) FROM range(3000) AS r(n)",
            "INSERT INTO t (Name, id) VALUES ('a;b -- ''c''', 9007199254740993), (1.50, 5000.5), (2, 5002), (DEFAULT, 5003)",
            "INSERT INTO t BY NAME (SELECT 7.25 AS amount, 6000 AS id)",
            "WITH more AS (FROM t WHERE id < 3) INSERT INTO t SELECT id + 7000, name, amount, day FROM more",
            "UPDATE t SET amount = amount + 1, name = CASE WHEN id IS DISTINCT FROM 7 THEN name || '!' END WHERE id % 7 = 0",
            "UPDATE t AS x SET day = x.day + 10 /* moves partition */ WHERE day = '2027-01-02' AND id < 100;",
            "UPDATE t SET amount = s.bonus FROM s WHERE s.id = t.id",
            "UPDATE t SET amount = (SELECT max(amount) FROM t) WHERE id IN (SELECT id + 1 FROM s)",
            "UPDATE t SET name = 'none' WHERE id = -1",
            "DELETE FROM t WHERE id BETWEEN 100 AND 199 OR name IS NULL",
            "DELETE FROM t USING s, range(2) WHERE t.id = s.id + 2",
            "WITH old AS (SELECT DATE '2027-01-03' AS day) DELETE FROM t WHERE day IN (FROM old)",
            """
            MERGE INTO t USING s ON t.id = s.id
            WHEN MATCHED AND bonus > 25 THEN DELETE
            WHEN MATCHED AND t.id = 0 THEN DO NOTHING
            WHEN MATCHED THEN UPDATE SET amount = CASE WHEN bonus > 5 THEN amount + bonus ELSE 0 END
            WHEN NOT MATCHED AND bonus < 39 THEN INSERT (id, amount) VALUES (id, bonus)""",
            """
            MERGE INTO t a USING (SELECT id * 2 AS id, 'whole', 1, DATE '2026-01-01' FROM s) AS b USING (id)
            WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT
            WHEN NOT MATCHED BY SOURCE AND a.id > 2900 THEN DELETE
            WHEN NOT MATCHED BY SOURCE AND a.id > 2800 THEN UPDATE SET name = 'unmatched'""",
            "MERGE INTO t USING (SELECT 'n' AS name, -5 AS id) n ON n.id = t.id WHEN NOT MATCHED THEN INSERT BY NAME",
            "DELETE FROM t");

    /** These files have one size and two layouts, and several are written in a second. */
    @Test
    void veryManyFilesKeepTheStatisticsOfTheirOldestColumns() {
        run("CREATE TABLE t PARTITIONED BY (p) AS SELECT range AS p%s FROM range(1500)"
                .formatted(IntStream.range(0, 99)
                        .mapToObj(", true AS c%d"::formatted)
                        .collect(Collectors.joining())));

        assertThat(table("t").files(Expressions.alwaysTrue()).dataFiles())
                .hasSize(1500)
                .allMatch(file -> file.lowerBounds().containsKey(80)
                        && !file.lowerBounds().containsKey(100));
        assertThat(rows("SELECT count(*) FROM t WHERE c98 AND p < 10")).containsExactly("10");
    }

    @Test
    void aWriteIsNotMisledByTheFilesOfTheOneBefore() {
        run("CREATE TABLE pairs (s TEXT, t TEXT) PARTITIONED BY (bucket(1, t))");
        for (int pair = 0; pair < 15; pair++) {
            run("INSERT INTO pairs VALUES ('a', 'bcdefgh')");
            run("INSERT INTO pairs VALUES ('bcdefgh', 'a')");
        }
        assertThat(tenant.table(name("pairs")).head().totalRecords()).isEqualTo(30);
    }

    @Test
    void changesRowsAsPlainDuckDbDoesWithOneCommitEach() {
        for (String sql : List.of(
                "CREATE TABLE s AS SELECT n * 100 AS id, n AS bonus FROM range(40) AS r(n)",
                "CREATE TABLE t (id BIGINT NOT NULL, name TEXT, amount DECIMAL(9, 2), day DATE)")) {
            plain.run(sql);
            run(sql);
        }
        run("ALTER TABLE t SET PARTITIONED BY (day)");
        run("ALTER TABLE t SET ('compaction.enabled' = 'false')");

        for (String sql : CHANGES) {
            long before = table("t").head().snapshotId();
            long changed = plain.run(sql);
            TestEngine.Query query = (CHANGES.indexOf(sql) % 2 == 0 ? engine : streaming).query(tenant, sql);

            assertThat(query.finish().rows()).as(sql).isEqualTo(changed);
            assertThat(query.rows()).containsExactly(Long.toString(changed));
            assertThat(table("t").head().snapshotId()).as(sql).isEqualTo(before + Math.min(1, changed));
            assertThat(rows("FROM t ORDER BY ALL")).as(sql).isEqualTo(plain.rows("FROM t ORDER BY ALL"));
        }
    }

    @Test
    void rewritesOnlyTheFilesThatHoldChangedRows() {
        run(
                "CREATE TABLE t PARTITIONED BY (part) AS SELECT n % 10 AS part, n AS id, 'x' AS person FROM range(1000) AS r(n)");
        List<String> before = table("t").files().paths();

        run("DELETE FROM t WHERE id = 17");

        List<String> after = table("t").files().paths();
        assertThat(after).hasSize(10);
        assertThat(after.stream().filter(before::contains)).hasSize(9);
    }

    @Test
    void keepsEveryTypeSoThatIcebergsOwnReaderAgrees() {
        String row = """
                SELECT true AS b, 1::TINYINT AS i, 2::BIGINT AS l, sum(3) AS total, 1.5::FLOAT AS f, 2.5::DOUBLE AS d, 1.25 AS m,
                    DATE '2027-01-05' AS day, TIME '10:11:12.5' AS t, TIMESTAMP '2027-01-05 01:02:03' AS local,
                    TIMESTAMPTZ '2027-01-05 01:02:03+01' AS utc, 'é' AS "a ""b"".c", '00000000-0000-0000-0000-0000000000ff'::UUID AS u,
                    '\\xFF'::BLOB AS raw, [1, NULL] AS list, MAP {'k': {'x': [1.5]}} AS map, {'p': {'q': NULL::TEXT}} AS nested""";
        run("CREATE TABLE t AS " + row);
        run("UPDATE t SET i = 1");

        assertRows("FROM t", plain.rows(row).toArray(String[]::new));
        try (Pin pin = table("t").pin()) {
            assertThat(pin.rows())
                    .singleElement()
                    .extracting(Record::toString)
                    .asString()
                    .startsWith(
                            "Record(true, 1, 2, 3, 1.5, 2.5, 1.25, 2027-01-05, 10:11:12.500, 2027-01-05T01:02:03, 2027-01-05T00:02:03Z, é, 00000000-0000-0000-0000-0000000000ff, ")
                    .endsWith("[1, null], {k=Record([1.5])}, Record(Record(null)))");
        }
        assertRefused(
                UNSUPPORTED, "column gap has the type INTERVAL", "CREATE TABLE u AS SELECT INTERVAL 1 DAY AS gap");
    }

    @Test
    void putsEachRowInThePartitionThatIcebergGivesIt() {
        run("""
                CREATE TABLE source AS SELECT CAST(n * 37 AS INTEGER) AS i, n * 123456789012 AS l, CAST(n * n * n * 0.64 AS DECIMAL(24, 2)) AS m,
                    repeat('é' || n, CAST(abs(n) % 4 AS INTEGER)) AS s, DATE '1970-01-01' + CAST(n * 11 AS INTEGER) AS day,
                    TIMESTAMPTZ '1970-01-01' + to_minutes(n * 20) AS t, md5(n::TEXT)::UUID AS u, encode(n::TEXT) AS raw,
                    TIME '01:00' + to_seconds(n) AS clock, {'in': nullif(n % 3, 0)} AS nested
                FROM range(-30, 30) AS r(n)""");
        for (String field : List.of(
                "bucket(3, i)",
                "bucket(3, l)",
                "bucket(3, m)",
                "bucket(3, s)",
                "bucket(3, day)",
                "bucket(3, t)",
                "bucket(3, u)",
                "bucket(3, raw)",
                "bucket(3, clock)",
                "truncate(500, i)",
                "truncate(900000, m)",
                "truncate(2, s)",
                "truncate(1, raw)",
                "year(day)",
                "month(t)",
                "day(t)",
                "hour(t)",
                "nested.in")) {
            run("CREATE OR REPLACE TABLE t PARTITIONED BY (%s) WITH ('compaction.enabled' = 'false') AS FROM source"
                    .formatted(field));
            Table table = table("t");
            StructLikeSet partitions = StructLikeSet.create(table.spec().partitionType());
            try (Pin pin = table.pin()) {
                InternalRecordWrapper internal =
                        new InternalRecordWrapper(table.schema().asStruct());
                List<ListedFile> files = pin.files().stream().toList();
                int file = 0;
                long leftInFile = files.getFirst().file().recordCount();
                for (Record row : pin.rows(Expressions.alwaysTrue())) {
                    leftInFile = leftInFile == 0 ? files.get(++file).file().recordCount() - 1 : leftInFile - 1;
                    PartitionKey key = new PartitionKey(table.spec(), table.schema());
                    key.partition(internal.wrap(row));
                    partitions.add(key);
                    assertThat(files.get(file).file().partition().get(0, Object.class))
                            .as("%s of %s", field, row)
                            .isEqualTo(key.get(0, Object.class));
                }
                assertThat(files).as(field).hasSameSizeAs(partitions).hasSizeGreaterThan(1);
            }
        }
    }

    @Test
    void replacesATableInOneStepAndKeepsItsHistory() {
        run("CREATE OR REPLACE TABLE t AS SELECT 1 AS a, 'x' AS b");
        run("CREATE OR REPLACE TABLE t AS SELECT a + 1 AS a, b FROM t");
        run("CREATE OR REPLACE TABLE t PARTITIONED BY (c) AS SELECT 'was ' || a AS a, 2.5 AS c FROM t");
        run("CREATE TABLE IF NOT EXISTS t AS SELECT error('must not run')");

        assertRows("FROM t", "was 2|2.5");
        assertRows("FROM t AT (VERSION => 1) WHERE a = 1", "1|x");
        assertRows("FROM t AT (VERSION => 2)", "2|x");
        assertRefused(ALREADY_EXISTS, "", "CREATE TABLE t AS SELECT 1");

        run("CREATE OR REPLACE TABLE t (z INTEGER[] NOT NULL)");
        assertRows("SELECT count(z) FROM t", "0");
        assertThat(table("t").snapshots().map(snapshot -> snapshot.summary().get("tallyhouse.query-id")))
                .hasSizeGreaterThanOrEqualTo(4)
                .doesNotContainNull()
                .doesNotHaveDuplicates();
    }

    @Test
    void definesNamespacesTablesColumnsAndViews() {
        for (String sql : List.of(
                "CREATE SCHEMA Temp",
                "CREATE SCHEMA IF NOT EXISTS temp",
                "CREATE SCHEMA temp.inner",
                "CREATE TABLE Temp.Inner.Things (id INTEGER NOT NULL, s STRUCT(a INTEGER), gone TEXT)",
                "INSERT INTO temp.inner.things VALUES (1, {a: 2}, 'x')",
                "ALTER TABLE temp.inner.things RENAME TO temp.\"Kept\"",
                "ALTER TABLE temp.Kept ADD COLUMN note VARCHAR",
                "ALTER TABLE temp.Kept ADD COLUMN IF NOT EXISTS note VARCHAR",
                "ALTER TABLE temp.Kept ADD s.b DOUBLE",
                "ALTER TABLE temp.Kept RENAME s.a TO c",
                "ALTER TABLE temp.Kept DROP COLUMN gone",
                "ALTER TABLE temp.Kept DROP COLUMN IF EXISTS gone",
                "ALTER TABLE temp.Kept ALTER id TYPE BIGINT",
                "ALTER TABLE temp.Kept ALTER COLUMN id DROP NOT NULL",
                "ALTER TABLE IF EXISTS temp.absent DROP COLUMN x",
                "INSERT INTO temp.Kept VALUES (NULL, {c: 3, b: 4}, 'n')",
                "CREATE VIEW v AS SELECT 1",
                "CREATE OR REPLACE VIEW v (x, y) AS SELECT id, s.c FROM temp.Kept",
                "ALTER VIEW v RENAME TO w")) {
            run(sql);
        }

        assertRows("SELECT x, y FROM W", "1|2", "null|3");
        assertRows(
                "SELECT column_name, column_type FROM (DESCRIBE FROM temp.Kept)",
                "id|BIGINT",
                "s|STRUCT(c INTEGER, b DOUBLE)",
                "note|VARCHAR");
        assertThat(rows("DESCRIBE w")).hasSize(2);
        assertRows("SHOW SCHEMAS", "app", "temp");
        assertRows("SHOW TABLES FROM temp", "Kept");
        assertRows("SHOW VIEWS", "w");
        assertRefused(INVALID, "", "ALTER TABLE temp.Kept ALTER id TYPE INTEGER");
        assertRefused(NOT_EMPTY, "", "DROP SCHEMA temp");

        List.of(
                        "DROP VIEW w",
                        "DROP TABLE temp.Kept",
                        "DROP TABLE IF EXISTS temp.Kept",
                        "DROP SCHEMA temp.inner",
                        "DROP SCHEMA temp")
                .forEach(this::run);
        assertRows("SHOW SCHEMAS", "app");
        assertRefused(NO_SUCH_TABLE, "there is no table or view app.w", "FROM w");
    }

    @Test
    void aFailedStatementLeavesNoTrace() {
        run("CREATE TABLE t (id INTEGER NOT NULL, n INTEGER)");
        run("INSERT INTO t VALUES (1, 1), (2, 2)");
        String failsLate =
                "SELECT n AS id, CASE WHEN n = 900000 THEN error('late') END AS n FROM range(1000000) AS r(n)";

        assertRefused(INVALID, "late", "INSERT INTO t " + failsLate);
        assertRefused(INVALID, "late", "CREATE TABLE u AS " + failsLate);
        assertRefused(INVALID, "late", "CREATE OR REPLACE TABLE t AS " + failsLate);
        assertRefused(INVALID, "late", failsLate);
        assertRefused(INVALID, "column id has a NULL", "UPDATE t SET id = NULL WHERE id = 2");
        assertRefused(INVALID, "out of range", "INSERT INTO t VALUES (5000000000, 1)");
        assertRefused(INVALID, "1 values were given for 2 columns", "INSERT INTO t SELECT 1");
        assertRefused(INVALID, "has no column m", "UPDATE t SET m = 1");
        assertRefused(
                INVALID,
                "more than one row",
                "MERGE INTO t USING range(3) r ON id = 1 WHEN MATCHED THEN UPDATE SET n = range");
        assertRefused(INVALID, "more than one row", "UPDATE t SET n = range FROM range(3)");
        assertRefused(INVALID, "syntax error", "DELETE FROM t WHERE id = 1) OR (true");
        assertRefused(INVALID, "syntax error", "DELETE FROM t WHER id = 1");
        assertRefused(INVALID, "expected nothing more", "TRUNCATE t x y");
        assertRefused(INVALID, "one statement", "DELETE FROM t; SELECT 1");
        assertRefused(UNSUPPORTED, "name the columns", "DELETE FROM t WHERE COLUMNS(*) IS NULL");
        assertRefused(UNSUPPORTED, "name the columns", "UPDATE t SET n = len(to_json(t))");
        assertRefused(UNSUPPORTED, "cannot tell column", "CREATE TABLE u (a INTEGER, \"A\" INTEGER)");
        assertRefused(UNSUPPORTED, "RETURNING", "DELETE FROM t RETURNING *");
        assertRefused(UNSUPPORTED, "no keys, checks or defaults", "CREATE TABLE u (id INTEGER, PRIMARY KEY (id))");
        assertRefused(UNSUPPORTED, "no keys, checks or defaults", "CREATE TABLE u (id INTEGER DEFAULT 1)");
        TestEngine.Query described = engine.query(tenant, "DELETE FROM t");
        described.describeOnly = true;
        assertThat(described.finish().isQuery()).isFalse();
        TestEngine.Query readOnly = engine.query(tenant, "WITH x AS (SELECT 1) DELETE FROM t");
        readOnly.readOnly = true;
        assertFails(FORBIDDEN, "only read", readOnly::finish);

        assertThat(tenant.tables(Clicks.NAMESPACE)).containsExactly(name("t"));
        assertThat(table("t").head().snapshotId()).isEqualTo(1);
        assertRows("FROM t", "1|1", "2|2");
        assertThat(engine.files("children")).noneMatch(file -> file.toString().matches(".*/(inputs|outputs)/.*"));
    }
}
