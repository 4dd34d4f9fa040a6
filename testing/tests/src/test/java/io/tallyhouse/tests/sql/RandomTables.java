package io.tallyhouse.tests.sql;

import io.tallyhouse.bench.query.PlainDuck;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.data.Record;

/** Tables and filters made of the values on which engines tend to differ. */
final class RandomTables {
    static final List<String> PARTITIONINGS = List.of(
            "",
            "day(at_utc), flag",
            "hour(at_local)",
            "truncate(2, text), month(born)",
            "bucket(4, big), truncate(10, small)",
            "bucket(3, price), bucket(2, text)",
            "ratio, year(born)",
            "truncate(100, price), bucket(2, at_utc)",
            "text");

    /** @param values in rising order, so that a file can be given a narrow range of them */
    private record Column(String name, String type, List<String> values) {}

    private static final List<String> TIMES = List.of(
            "1969-12-30 23:00:00",
            "1969-12-31 23:59:59.999999",
            "1970-01-01 00:00:00",
            "2026-12-31 23:59:59.999999",
            "2027-01-01 00:00:00",
            "2027-01-01 00:00:00.000001",
            "2027-01-01 13:30:00",
            "2027-01-02 00:00:00");

    private static final List<Column> COLUMNS = List.of(
            new Column("flag", "BOOLEAN", List.of("false", "true")),
            new Column("small", "INTEGER", List.of("-2147483000", "-11", "-10", "-1", "0", "9", "10", "2147483647")),
            new Column(
                    "big",
                    "BIGINT",
                    List.of("-9223372036854775807", "-1", "0", "34", "4294967296", "9007199254740993")),
            new Column("ratio", "DOUBLE", List.of("-inf", "-1.5", "-0.0", "0.0", "0.1", "2.5", "inf", "nan")),
            new Column("rough", "FLOAT", List.of("-1.5", "-0.0", "0.1", "2.5", "nan")),
            new Column(
                    "price",
                    "DECIMAL(20,2)",
                    List.of("-123456789012345678.90", "-1.29", "-1.28", "-0.01", "0.00", "1.27", "1.28", "14.20")),
            new Column(
                    "text",
                    "VARCHAR",
                    List.of(
                            "",
                            "NULL",
                            "Zoo",
                            "a",
                            "ab",
                            "abc",
                            "abcdefghijklmnopqrstuvwxyz",
                            "abcdefghijklmnopqz",
                            "é/%",
                            "\uFFFD",
                            "😀😀x")),
            new Column(
                    "born",
                    "DATE",
                    List.of("1969-12-31", "1970-01-01", "2026-12-31", "2027-01-01", "2027-01-02", "2027-02-01")),
            new Column("at_local", "TIMESTAMP", TIMES),
            new Column("at_utc", "TIMESTAMPTZ", TIMES));

    private static final List<String> COMPARISONS =
            List.of("=", "=", "<", "<=", ">", ">=", "<>", "IS NOT DISTINCT FROM");

    private final Random random;
    private final Tenant tenant;
    private final PlainDuck plain;
    private int tables;
    private int rows;

    RandomTables(Random random, Tenant tenant, PlainDuck plain) {
        this.random = random;
        this.tenant = tenant;
        this.plain = plain;
    }

    /** Half of its files are DuckDB's and half Iceberg's own, whose statistics differ. */
    String create(TestEngine engine, String partitioning) {
        String name = "random" + tables++;
        String columns = COLUMNS.stream()
                .map(column -> column.name + " " + column.type)
                .collect(Collectors.joining(", ", "(id INTEGER, ", ")"));
        plain.run("CREATE TABLE " + name + columns);
        for (String each : List.of(name, name + "_draft")) {
            engine.run(
                    tenant,
                    "CREATE TABLE %s %s PARTITIONED BY (%s) WITH ('compaction.enabled' = 'false')"
                            .formatted(each, columns, partitioning));
        }
        Table table = tenant.table(SqlTest.name(name));
        for (int insert = 0; insert < 8; insert++) {
            String values = values();
            plain.run("INSERT INTO %s %s".formatted(name, values));
            if (insert % 2 == 0) {
                engine.run(tenant, "INSERT INTO %s %s".formatted(name, values));
                continue;
            }
            engine.run(tenant, "TRUNCATE %s_draft".formatted(name));
            engine.run(tenant, "INSERT INTO %s_draft %s".formatted(name, values));
            try (var pin = tenant.table(SqlTest.name(name + "_draft")).pin()) {
                List<Record> copied = new ArrayList<>();
                pin.rows().forEach(row -> copied.add(row.copy()));
                table.append(copied);
            }
        }
        return name;
    }

    String query(String table) {
        return switch (random.nextInt(6)) {
            case 0 ->
                "SELECT id FROM %s WHERE %s UNION ALL SELECT -id FROM %s WHERE %s ORDER BY 1"
                        .formatted(table, test(), table, test());
            case 1 ->
                "SELECT a.id, b.id FROM (FROM %s WHERE %s) a LEFT JOIN (FROM %s WHERE %s) b ON a.id = b.id + 1 ORDER BY ALL"
                        .formatted(table, test(), table, test());
            case 2 ->
                "SELECT id, n FROM (SELECT *, row_number() OVER (ORDER BY id) AS n FROM %s) WHERE %s ORDER BY id"
                        .formatted(table, test());
            default -> "SELECT id FROM %s WHERE %s ORDER BY id".formatted(table, condition(random.nextInt(3)));
        };
    }

    private String values() {
        List<Integer> starts = COLUMNS.stream()
                .map(column -> random.nextInt(column.values.size()))
                .toList();
        return IntStream.range(0, 3)
                .mapToObj(_ -> IntStream.range(0, COLUMNS.size())
                        .mapToObj(column -> near(COLUMNS.get(column).values, starts.get(column)))
                        .collect(Collectors.joining(", ", "(" + rows++ + ", ", ")")))
                .collect(Collectors.joining(", ", "VALUES ", ""));
    }

    private String near(List<String> values, int start) {
        return random.nextInt(8) == 0 ? "NULL" : "'" + values.get((start + random.nextInt(2)) % values.size()) + "'";
    }

    private String condition(int depth) {
        return switch (depth == 0 ? -1 : random.nextInt(5)) {
            case 0, 1 -> "(%s AND %s)".formatted(condition(depth - 1), condition(depth - 1));
            case 2 -> "(%s OR %s)".formatted(condition(depth - 1), condition(depth - 1));
            case 3 -> "NOT (%s)".formatted(condition(depth - 1));
            default -> test();
        };
    }

    private String test() {
        Column column = pick(COLUMNS);
        String name = column.name;
        return switch (random.nextInt(10)) {
            case 0 -> name + pick(List.of(" IS NULL", " IS NOT NULL"));
            case 1 -> "%s BETWEEN %s AND %s".formatted(name, constant(column), constant(column));
            case 2 ->
                IntStream.range(0, 2 + random.nextInt(6))
                        .mapToObj(_ -> constant(column))
                        .collect(Collectors.joining(", ", name + " IN (", ")"));
            case 3 -> "%s %s %s".formatted(constant(column), pick(COMPARISONS), name);
            case 4, 5 ->
                pick(List.of(
                        "text LIKE '%s%%'".formatted(pick(List.of("a", "ab", "abcdefghijklmnopq", "😀", "é"))),
                        "text COLLATE NOCASE %s 'zoo'".formatted(pick(COMPARISONS)),
                        "at_utc::DATE %s DATE '2027-01-01'".formatted(pick(COMPARISONS)),
                        "at_local::DATE %s DATE '1969-12-31'".formatted(pick(COMPARISONS)),
                        "at_local %s TIMESTAMPTZ '2027-01-01 02:00:00+02'".formatted(pick(COMPARISONS)),
                        "born %s TIMESTAMP '2027-01-01 00:00:01'".formatted(pick(COMPARISONS)),
                        "small %s %s".formatted(pick(COMPARISONS), pick(List.of("9.5", "5000000000", "-10.0"))),
                        "price %s %s".formatted(pick(COMPARISONS), pick(List.of("1.275", "0", "1.28::DOUBLE"))),
                        "rough %s 0.1::DOUBLE".formatted(pick(COMPARISONS)),
                        "small::VARCHAR %s '10'".formatted(pick(COMPARISONS))));
            default -> "%s %s %s".formatted(name, pick(COMPARISONS), constant(column));
        };
    }

    private String constant(Column column) {
        return "CAST('%s' AS %s)".formatted(pick(column.values), column.type);
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
