package io.tallyhouse.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.ListedFile;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.data.partition.Partitioner;
import io.tallyhouse.model.catalog.Partitions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** DuckDB groups the rows of a write, and Java names their partition. At the edges of every type the two must agree. */
class PartitionContractIT extends SqlTest {
    private static final int FILTERS_FOR_EACH = Integer.getInteger("filters", 4);

    private record Column(String type, String transforms, String... values) {}

    private static final String[] TIMES = {
        "infinity",
        "-infinity",
        "290309-12-22 (BC) 00:00:00",
        "294246-12-31 23:59:59.999999",
        "0044-03-15 (BC) 12:00:00",
        "0044-03-15 12:00:00",
        "1964-08-20 00:00:00.999999",
        "1964-08-20 15:00:00",
        "1964-08-19 23:59:59.999999",
        "1964-01-01 00:00:00.999999",
        "1969-12-31 23:59:59.999999",
        "1970-01-01 00:00:00",
        "2026-01-01 00:00:00"
    };
    private static final String[] FLOATS = {"-inf", "-1", "-0.0", "0", "1e-45", "0.1", "3.4028235e38", "inf", "nan"};

    private static final List<Column> COLUMNS = List.of(
            new Column("BOOLEAN", "v", "false", "true"),
            new Column(
                    "INTEGER",
                    "v; bucket(3, v); truncate(100, v); truncate(2000000000, v)",
                    "-2147483648",
                    "-2147483647",
                    "-2147483600",
                    "-1",
                    "0",
                    "42",
                    "1000000000",
                    "2147483647"),
            new Column(
                    "BIGINT",
                    "v; bucket(2147483647, v); truncate(100, v)",
                    "-9223372036854775808",
                    "-9223372036854775807",
                    "-2147483648",
                    "-1",
                    "0",
                    "9223372036854775807"),
            new Column("FLOAT", "v", FLOATS),
            new Column("DOUBLE", "v", FLOATS),
            new Column(
                    "DECIMAL(3,1)",
                    "v; bucket(3, v); truncate(9, v)",
                    "-99.9",
                    "-12.9",
                    "-12.8",
                    "-0.1",
                    "0",
                    "12.7",
                    "12.8",
                    "99.9"),
            new Column(
                    "DECIMAL(38,38)",
                    "v; bucket(3, v); truncate(9, v)",
                    "-0." + "9".repeat(38),
                    "-0.5",
                    "0",
                    "0." + "9".repeat(38)),
            new Column(
                    "DATE",
                    "v; bucket(3, v); year(v); month(v); day(v)",
                    "infinity",
                    "-infinity",
                    "5877642-10-01 (BC)",
                    "5881580-07-10",
                    "0044-03-15 (BC)",
                    "0044-03-15",
                    "1969-12-31",
                    "1970-01-01"),
            new Column("TIME", "v; bucket(3, v)", "00:00:00", "00:00:00.000001", "23:59:59.999999"),
            new Column("TIMESTAMP", "v; bucket(3, v); year(v); month(v); day(v); hour(v)", TIMES),
            new Column("TIMESTAMPTZ", "v; bucket(3, v); year(v); month(v); day(v); hour(v)", TIMES),
            new Column(
                    "VARCHAR",
                    "v; bucket(3, v); truncate(1, v); truncate(3, v)",
                    "",
                    "NULL",
                    "#",
                    "#🚀",
                    "#🚀up",
                    "#🚀us",
                    "#🚀🚀",
                    "#\uffff",
                    "e\u0301e",
                    "e",
                    "🚀".repeat(100),
                    "\udbff\udfff".repeat(20)),
            new Column(
                    "UUID",
                    "v; bucket(3, v)",
                    "00000000-0000-0000-0000-000000000000",
                    "2b000000-0000-0000-8000-000000000000",
                    "d4000000-0000-0000-0000-000000000000",
                    "ffffffff-ffff-ffff-ffff-ffffffffffff"),
            new Column(
                    "BLOB",
                    "v; bucket(3, v); truncate(2, v)",
                    "",
                    "\\x00",
                    "\\x00\\x00\\x01",
                    "\\xC0\\xFF\\xEE",
                    "\\xC0\\xFF",
                    "\\xFF".repeat(300)));

    @TestFactory
    Stream<DynamicTest> sqlFilesEachRowWhereJavaDoesAndFindsItAgain() {
        plain.run("SET TimeZone = 'UTC'");
        return COLUMNS.stream()
                .flatMap(column -> Stream.of(column.transforms().split("; "))
                        .map(field ->
                                DynamicTest.dynamicTest(column.type() + " " + field, () -> check(column, field))));
    }

    private void check(Column column, String field) {
        List<String> constants = Stream.of(column.values())
                .map(value -> "'%s'::%s".formatted(value, column.type()))
                .toList();
        String values = "FROM (VALUES %s, (-1, NULL)) AS edges(id, v)"
                .formatted(IntStream.range(0, constants.size())
                        .mapToObj(id -> "(%d, %s)".formatted(id, constants.get(id)))
                        .collect(Collectors.joining(", ")));
        run("DROP TABLE IF EXISTS t");
        run("CREATE TABLE t PARTITIONED BY (%s) WITH ('compaction.enabled' = 'false') AS %s".formatted(field, values));
        plain.run("CREATE OR REPLACE VIEW t AS " + values);

        assertFiledAsInJava(table("t"));

        List<String> conditions = new ArrayList<>(List.of("v IS NULL", "v IS NOT NULL"));
        constants.forEach(constant -> Stream.of("=", "<", "<=", ">", ">=")
                .forEach(operator -> conditions.add("v " + operator + " " + constant)));
        Collections.shuffle(conditions, new Random(field.hashCode()));
        conditions.stream().limit(FILTERS_FOR_EACH).forEach(condition -> {
            String sql = "SELECT id FROM t WHERE " + condition;
            assertThat(rows(sql)).as(sql).containsExactlyInAnyOrderElementsOf(plain.rows(sql));
        });
    }

    private static void assertFiledAsInJava(Table table) {
        Partitioner partitioner = new Partitioner(table.spec());
        InternalRecordWrapper internal =
                new InternalRecordWrapper(table.schema().asStruct());
        try (Pin pin = table.pin()) {
            List<Object> derived = new ArrayList<>();
            for (Record row : pin.rows()) {
                derived.add(Partitions.encode(table.spec(), partitioner.of(internal.wrap(row))));
            }
            List<Object> filed = pin.files().stream()
                    .map(ListedFile::file)
                    .flatMap(file -> LongStream.range(0, file.recordCount())
                            .<Object>mapToObj(_ -> Partitions.encode(table.spec(), file.partition())))
                    .toList();
            assertThat(filed).isEqualTo(derived);
        }
    }
}
