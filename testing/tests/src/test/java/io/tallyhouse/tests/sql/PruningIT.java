package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.apache.iceberg.expressions.Expressions.equal;
import static org.apache.iceberg.expressions.Expressions.greaterThan;
import static org.apache.iceberg.expressions.Expressions.greaterThanOrEqual;
import static org.apache.iceberg.expressions.Expressions.isNull;
import static org.apache.iceberg.expressions.Expressions.lessThan;
import static org.apache.iceberg.expressions.Expressions.startsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.data.partition.Partition;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;

/** Inputs that pruning has hidden rows for, through SQL, the file listing, a planned scan and the Java client. */
class PruningIT extends SqlTest {
    /** Each line has the files that a query reads, with those of a probe for a greatest value, and the query. */
    @Test
    void skipsFilesByWhatOnlyTheDataCanTell() {
        tenDays();
        both("CREATE TABLE model AS FROM days WHERE id < 85");
        both("CREATE TABLE none AS FROM days LIMIT 0");

        assertAll("""
                1 SELECT id FROM days ORDER BY ts DESC LIMIT 5
                2 SELECT id FROM days ORDER BY ts DESC LIMIT 5 OFFSET 6
                1 SELECT id FROM days ORDER BY id LIMIT 10
                11 SELECT id FROM days ORDER BY ts DESC NULLS FIRST LIMIT 5
                11 SELECT id FROM days ORDER BY ts DESC LIMIT 101
                11 SELECT id FROM days WHERE id % 50 = 0 ORDER BY ts DESC LIMIT 2
                11 SELECT id FROM days ORDER BY -id LIMIT 2
                1 SELECT max(ts) FROM days
                1 SELECT min(day) FROM days
                11 SELECT max(ts), count(*) FROM days
                11 SELECT max(id) FILTER (id % 50 = 0) FROM days
                11 SELECT max(ts) FROM days GROUP BY id < 50
                4 SELECT id FROM days WHERE ts > (SELECT max(ts) FROM model)
                4 SELECT id FROM days WHERE (SELECT coalesce(max(id), 0) FROM model) <= id
                4 SELECT id FROM days WHERE day = (SELECT max(day) FROM model)
                6 SELECT id FROM days WHERE ts >= (SELECT max(ts) FROM model) - INTERVAL 1 DAY
                3 SELECT id FROM days WHERE ts >= (SELECT max(ts) - INTERVAL 24 HOURS FROM days)
                11 SELECT id FROM days WHERE id > (SELECT coalesce(max(id), 3) FROM none)
                12 SELECT id FROM days WHERE ts < (SELECT max(ts) FROM model)
                12 SELECT id FROM days WHERE id > (SELECT max(id) FROM model WHERE id % 50 = 0)
                12 SELECT days.id FROM days LEFT JOIN (SELECT max(id) AS top FROM model) ON id > top
                2 SELECT id FROM days WHERE id = ANY([3, 95])
                1 SELECT id FROM days WHERE id = ANY(ARRAY['3', '4']::BIGINT[])""".lines().map(line -> line.split(" ", 2)).map(each -> () -> {
            assertSameAsPlain(each[1]);
            assertThat(run(each[1]).filesRead()).as(each[1]).isEqualTo(Long.parseLong(each[0]));
        }));

        run("ALTER TABLE days SET ('write.delete.mode' = 'merge-on-read')");
        both("DELETE FROM days WHERE id > 90");
        assertSameAsPlain("SELECT id FROM days ORDER BY ts DESC LIMIT 5");
        assertSameAsPlain("SELECT id FROM days WHERE id >= (SELECT max(id) FROM days)");
    }

    @Test
    void anEditReadsOnlyTheFilesWithinItsSourcesBounds() {
        tenDays();
        both("CREATE TABLE source AS SELECT * REPLACE (id + 1 AS id) FROM days WHERE id IN (95, 99) OR id IS NULL");
        both("CREATE TABLE none AS FROM days LIMIT 0");
        String merge =
                "MERGE INTO days USING %s s ON %s WHEN MATCHED THEN UPDATE SET day = NULL WHEN NOT MATCHED THEN INSERT";

        // The source is read once, and a file that changes is read again to be written anew.
        assertEdit(3, merge.formatted("source", "days.id = s.id"));
        assertEdit(0, merge.formatted("none", "days.id = s.id"));
        // The first has inserted a second row of nulls, in a file of its own.
        assertEdit(7, merge.formatted("source", "days.id IS NOT DISTINCT FROM s.id"));
        assertEdit(3, "DELETE FROM days WHERE id IN (SELECT id FROM source)");
        assertEdit(1, merge.formatted("source", "FALSE"));
        both(
                "MERGE INTO days USING source s ON days.id = s.id WHEN NOT MATCHED BY SOURCE AND days.id < 15 THEN DELETE");
        assertSameAsPlain("FROM days");
    }

    /** A file for each, with ten rows, and one with a row of nulls. */
    private void tenDays() {
        String rows = """
                SELECT n AS id, TIMESTAMPTZ '2027-01-01 00:00:00Z' + to_hours(n // 10 * 24 + n % 10) AS ts, DATE '2027-01-01' + (n // 10)::INTEGER AS day
                FROM (FROM range(100) UNION ALL SELECT NULL) AS r(n)""";
        plain.run("CREATE TABLE days AS " + rows);
        run("CREATE TABLE days PARTITIONED BY (day(ts)) WITH ('compaction.enabled' = 'false') AS " + rows);
    }

    private void assertEdit(int filesRead, String sql) {
        plain.run(sql);
        assertThat(run(sql).filesRead()).as(sql).isEqualTo(filesRead);
        assertSameAsPlain("FROM days");
    }

    @Test
    void findsUuidsOnBothSidesOfTheSign() {
        String low = "2b000000-0000-0000-0000-000000000000";
        String high = "d4000000-0000-0000-0000-000000000000";
        create("UUID", "");
        run("INSERT INTO t VALUES ('%s'), ('%s')".formatted(low, high));

        assertFound(1, "v = '%s'".formatted(low), equal("v", low));
        assertFound(1, "v = '%s'".formatted(high), equal("v", high));
        assertFound(1, "v > '%s'".formatted(low), greaterThan("v", low));
    }

    @Test
    void findsAndDeletesByAPrefixBeyondTheBasicPlane() {
        create("VARCHAR", "truncate(3, v)");
        run("INSERT INTO t VALUES ('#🚀up'), ('#other')");

        assertFound(1, "v LIKE '#🚀%'", startsWith("v", "#🚀"));
        run("DELETE FROM t WHERE v LIKE '#🚀%'");
        assertRows("FROM t", "#other");
    }

    @Test
    void findsAStringWithAZeroInIt() {
        create("VARCHAR", "v");
        run("INSERT INTO t VALUES ('a' || chr(0) || 'b'), ('a')");

        assertFound(1, "v = 'a' || chr(0) || 'b'", equal("v", "a\0b"));
        assertFound(1, "v < 'a' || chr(0)", lessThan("v", "a\0"));
    }

    @Test
    void noTruncationOverflowsForAnyWriter() {
        create("INTEGER", "truncate(100, v)");
        run("INSERT INTO t VALUES (42)");
        assertFound(1, "v >= -2147483647", greaterThanOrEqual("v", -2147483647));

        run("INSERT INTO t VALUES (-2147483648)");
        table("t").append(List.of(row(Integer.MIN_VALUE)));
        table("t").events().post("{\"v\": -2147483648}");

        assertFound(3, "v < 0", lessThan("v", 0));
        assertThat(partitions()).containsExactlyInAnyOrder(0, Integer.MIN_VALUE, Integer.MIN_VALUE, Integer.MIN_VALUE);
        run("ALTER TABLE t ALTER v TYPE BIGINT");
        run("INSERT INTO t VALUES (-2147483649)");
        assertFound(3, "v = -2147483648", equal("v", -2147483648L));
        assertThat(partitions()).containsOnly(0L, -2147483700L);
    }

    @Test
    void filesADayBeforeTheEpochUnderThatDay() {
        create("TIMESTAMP", "day(v)");
        run("INSERT INTO t VALUES ('1964-08-20 00:00:00.999999'), ('1964-08-20 15:00:00')");

        assertThat(partitions())
                .containsExactly((int) LocalDate.parse("1964-08-20").toEpochDay());
        assertFound(1, "v = '1964-08-20 00:00:00.999999'", equal("v", "1964-08-20T00:00:00.999999"));
        assertFound(1, "v = '1964-08-20 15:00:00'", equal("v", "1964-08-20T15:00:00"));
    }

    @Test
    void findsInfinity() {
        create("TIMESTAMP", "month(v)");
        run("INSERT INTO t VALUES ('infinity'), (NULL), ('-infinity'), ('2025-06-01')");

        assertFound(1, "v > '2026-01-01'", greaterThan("v", "2026-01-01T00:00:00"));
        assertFound(1, "v < '2025-01-01'", lessThan("v", "2025-01-01T00:00:00"));
        assertFound(1, "v IS NULL", isNull("v"));
    }

    @Test
    void findsWhatTheFirstReleaseMisfiled() throws IOException {
        create("TIMESTAMP", "day(v)");
        commitFile(
                (int) LocalDate.parse("1964-08-19").toEpochDay(),
                "SELECT unnest(['1964-08-20 00:00:00.999999', '1964-08-20 15:00:00'])::TIMESTAMP AS v");
        commitFile(null, "SELECT unnest(['infinity', NULL])::TIMESTAMP AS v");
        assertFound(1, "v = '1964-08-20 15:00:00'", equal("v", "1964-08-20T15:00:00"));
        assertFound(1, "v > '2026-01-01'", greaterThan("v", "2026-01-01T00:00:00"));

        create("TIMESTAMP", "v");
        commitFile(null, "SELECT unnest(['infinity', NULL])::TIMESTAMP AS v");
        assertFound(1, "v > '2026-01-01'", greaterThan("v", "2026-01-01T00:00:00"));

        create("DATE", "year(v)");
        commitFile(
                LocalDate.ofEpochDay(Integer.MAX_VALUE).getYear() - 1970,
                "SELECT unnest(['infinity', NULL, '-infinity'])::DATE AS v");
        assertFound(1, "v IS NULL", isNull("v"));
        assertFound(1, "v < '2026-01-01'", lessThan("v", "2026-01-01"));

        create("INTEGER", "truncate(100, v)");
        run("INSERT INTO t VALUES (42)");
        commitFile(2147483596, "SELECT (-2147483648)::INTEGER AS v");
        assertFound(1, "v < 0", lessThan("v", 0));

        run("UPDATE t SET v = v");
        assertThat(partitions()).containsExactlyInAnyOrder(0, Integer.MIN_VALUE);
    }

    @Test
    void everyWriterRefusesADecimalThatOutgrowsItsPartition() throws IOException {
        String reason = "-100.0 of partition field v_trunc";
        create("DECIMAL(3,1)", "truncate(10, v)");
        DataFile foreign = file(new BigDecimal("-100.0"), "SELECT -99.5 AS v").build();

        assertRefused(INVALID, reason, "INSERT INTO t VALUES (-99.5)");
        assertFails(INVALID, reason, () -> table("t").append(List.of(row(new BigDecimal("-99.5")))));
        assertFails(INVALID, reason, () -> table("t").events().post("{\"v\": -99.5}"));
        assertFails(INVALID, reason, () -> table("t").commit(Commit.append(List.of(foreign))));

        run("ALTER TABLE t ALTER v TYPE DECIMAL(4,1)");
        run("INSERT INTO t VALUES (-99.5)");
        assertFound(1, "v = -99.5", equal("v", "-99.50"));
    }

    @Test
    void refusesTheEndOfTheDayAndBearsItInAFile() throws IOException {
        String reason = "column v has the time 24:00:00";
        assertRefused(INVALID, reason, "CREATE TABLE t AS SELECT {a: [MAP {TIME '24:00:00': 1}]} AS v");
        create("TIME", "v");
        assertRefused(INVALID, reason, "INSERT INTO t VALUES ('24:00:00')");
        create("TIME", "");
        assertRefused(INVALID, reason, "INSERT INTO t VALUES ('24:00:00')");

        commitFile(null, "SELECT unnest(['09:00:00', '24:00:00'])::TIME AS v");

        assertThat(table("t").statistics().columns()).singleElement().satisfies(column -> {
            assertThat(column.lowerBound()).hasToString("\"09:00:00\"");
            assertThat(column.upperBound()).isNull();
        });
        assertRows("SELECT v::VARCHAR FROM t WHERE v > '23:00:00'", "24:00:00");
        try (Pin pin = table("t").pin()) {
            assertFails(UNSUPPORTED, "change it with SQL", () -> pin.rows().forEach(_ -> {}));
        }
    }

    @Test
    void bloomFiltersHideNoBlob() throws IOException {
        String sixty = "SELECT unhex(CASE WHEN n < 3 THEN 'C0FFEE' ELSE 'FF' END) AS v FROM range(60) AS r(n)";
        create("BLOB", "");
        run("INSERT INTO t " + sixty);
        commitFile(null, sixty);

        assertFound(6, "v = unhex('C0FFEE')", equal("v", "C0FFEE"));
        assertRows("SELECT count(*) FROM t JOIN (SELECT unhex('C0FFEE') AS v) USING (v)", "6");
        run(
                "MERGE INTO t USING (SELECT unhex('C0FFEE') AS v) AS s USING (v) WHEN MATCHED THEN UPDATE SET v = unhex('C0')");
        assertRows("SELECT count(*) FROM t WHERE v = unhex('C0')", "6");

        commitFile(null, sixty);
        run("DELETE FROM t WHERE v = unhex('C0FFEE')");
        assertRows("SELECT count(*) FROM t", "177");
    }

    @Test
    void bloomFiltersHideNoZeroOrNan() throws IOException {
        create("DOUBLE", "");
        commitFile(null, "SELECT (['-0.0', '-1', '1'][n % 3 + 1])::DOUBLE AS v FROM range(60) AS r(n)");
        commitFile(null, "SELECT CASE WHEN n < 3 THEN -('nan'::DOUBLE) ELSE 1 END AS v FROM range(60) AS r(n)");

        assertFound(20, "v = 0", equal("v", 0.0));
        assertRows("SELECT count(*) FROM t WHERE v = 'nan'", "3");
        assertFound(117, "v < 'inf'", lessThan("v", Double.POSITIVE_INFINITY));
    }

    @Test
    void sqlKeepsTheSignOfEachZero() {
        String signs = "SELECT count(*), count_if(signbit(v))::INTEGER, count_if(signbit(deep.l[1]))::INTEGER FROM t";
        for (String partitioning : List.of("", "PARTITIONED BY (bucket(2, n))")) {
            run(
                    "CREATE OR REPLACE TABLE t %s AS SELECT n, v, {l: [v::FLOAT]} AS deep FROM (SELECT n, (['-0.0', '0.0'][n %% 2 + 1])::DOUBLE AS v FROM range(200) AS r(n))"
                            .formatted(partitioning));
            assertRows(signs, "200|100|100");

            streaming.run(tenant, "UPDATE t SET n = n + 1");
            run("MERGE INTO t USING (SELECT 1 AS n) AS s USING (n) WHEN MATCHED THEN UPDATE SET n = 0");
            assertRows(signs, "200|100|100");
        }
    }

    @Test
    void sqlWritesOtherFloatsWithADictionaryAndNoBloomFilter() throws IOException {
        run("CREATE TABLE t AS SELECT (range % 2)::DOUBLE AS v FROM range(200)");
        DataFile file = table("t").files().dataFiles().getFirst();
        Path local = scratch.resolve(UUID.randomUUID() + ".parquet");
        Files.write(local, table("t").storage().read(file.location(), 0, (int) file.fileSizeInBytes()));

        assertThat(plain.rows(
                        "SELECT encodings LIKE '%%DICTIONARY%%', bloom_filter_offset IS NULL FROM parquet_metadata('%s')"
                                .formatted(local)))
                .containsExactly("true|true");
    }

    @Test
    void findsANumberThatIsNullBecauseItsStructIs() {
        create("STRUCT(x DOUBLE)", "");
        Record inner = GenericRecord.create(table("t").schema().findType("v").asStructType());
        table("t").append(List.of(row(null), row(inner.copy("x", 1.5))));

        assertFound(1, "v.x IS NULL", isNull("v.x"));
    }

    private void create(String type, String partitioning) {
        run("DROP TABLE IF EXISTS t");
        run("CREATE TABLE t (v %s) %s WITH ('compaction.enabled' = 'false')"
                .formatted(type, partitioning.isEmpty() ? "" : "PARTITIONED BY (%s)".formatted(partitioning)));
    }

    /** The client reads only what the listing gives it, and a plan must name those files too. */
    private void assertFound(int rows, String condition, Expression filter) {
        assertRows("SELECT count(*) FROM t WHERE " + condition, Integer.toString(rows));
        try (Pin pin = table("t").pin()) {
            assertThat(pin.rows(filter)).as("%s", filter).hasSize(rows);
        }
        JsonNode json = JsonUtil.parse(ExpressionParser.toJson(filter), node -> node);
        JsonNode plan =
                tenant.rest().send("POST", tenant.route(name("t")).to("plan"), Map.of("filter", json), Resend.FREELY);
        assertThat(plan.findValuesAsText("file-path"))
                .isEqualTo(table("t").files(filter).paths());
    }

    private List<Object> partitions() {
        return table("t").files().dataFiles().stream()
                .map(file -> file.partition().get(0, Object.class))
                .toList();
    }

    private Record row(Object value) {
        Record row = GenericRecord.create(table("t").schema());
        row.set(0, value);
        return row;
    }

    private void commitFile(Object partition, String query) throws IOException {
        table("t").commit(Commit.append(List.of(file(partition, query).build())));
    }

    /** As DuckDB writes it by default, with bloom filters. */
    private DataFiles.Builder file(Object partition, String query) throws IOException {
        Table table = table("t");
        Path local = scratch.resolve(UUID.randomUUID() + ".parquet");
        plain.run("COPY (%s) TO '%s' (FORMAT parquet, FIELD_IDS {v: 1})".formatted(query, local));
        String location = table.location() + "/data/" + local.getFileName();
        table.storage().put(location, local);
        Metrics metrics = ParquetUtil.fileMetrics(
                org.apache.iceberg.Files.localInput(local.toFile()), MetricsConfig.getDefault());
        DataFiles.Builder file = DataFiles.builder(table.spec())
                .withPath(location)
                .withFileSizeInBytes(Files.size(local))
                .withMetrics(metrics);
        return table.spec().isPartitioned() ? file.withPartition(new Partition(Arrays.asList(partition))) : file;
    }
}
