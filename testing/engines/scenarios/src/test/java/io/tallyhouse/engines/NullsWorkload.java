package io.tallyhouse.engines;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Seeded selects, updates and deletes on a table in which a third of the values are null. The oracle is Spark's own SQL over
 * the same rows as literals, where Iceberg has no say.
 */
final class NullsWorkload {
    private record Column(String name, String type, List<String> values) {}

    private static final List<Column> COLUMNS = List.of(
            new Column("name", "STRING", List.of("'ab'", "'ac'", "'b'")),
            new Column("a", "INT", List.of("1", "3", "7")),
            new Column("flag", "BOOLEAN", List.of("true", "false")),
            new Column("at", "TIMESTAMP", List.of("TIMESTAMP '2020-01-01'", "TIMESTAMP '2020-01-02 12:00:00'")));

    private static final List<String> CATALOGS = List.of("tallyhouse", "reader", "tuned", "planned_reader");

    private final Spark spark;
    private final Lake lake;
    private final Random random;
    private final String table;

    /** Each row as SQL, by its id. */
    private final Map<String, String> rows = new LinkedHashMap<>();

    private int lastId;

    NullsWorkload(Spark spark, Lake lake, long seed) {
        this.spark = spark;
        this.lake = lake;
        this.random = new Random(seed);
        this.table = "nulls_" + seed;
    }

    void run(String partitioning, String mode, int rounds) {
        spark.sql("""
                CREATE TABLE %s (id INT, %s) %s
                TBLPROPERTIES ('write.delete.mode' = '%s', 'write.update.mode' = '%4$s', 'compaction.enabled' = 'false')
                """, table, joined(column -> column.name() + " " + column.type()), partitioning, mode);
        for (int round = 0; round < rounds; round++) {
            insert();
            String condition = condition(2);
            List<String> matching = spark.sql("SELECT id FROM %s WHERE %s", literals(), condition);
            // In plain manifests, Iceberg throws on a prefix of a null partition.
            String catalog = condition.contains("LIKE") ? CATALOGS.getFirst() : pick(CATALOGS);
            expect(
                    catalog + " selects " + condition,
                    spark.sql("SELECT id FROM %s.app.%s WHERE %s", catalog, table, condition),
                    matching);
            if (round % 3 == 2) {
                rewrite(condition);
            }
            spark.sql("DELETE FROM %s WHERE %s", table, condition);
            matching.forEach(rows::remove);
            expect("after deleting " + condition, storedIds(), rows.keySet());
        }
        insert();
        for (String columns : List.of("*", "count(*), count(a), min(a), max(a)")) {
            String query = "SELECT " + columns + " FROM %s";
            expect(columns, spark.sql(query, table), spark.sql(query, literals()));
        }
    }

    private static void expect(String what, List<String> found, Collection<String> expected) {
        assertThat(found).as(what).containsExactlyInAnyOrderElementsOf(expected);
    }

    /** Files are small, so that many match a condition as a whole. */
    private void insert() {
        List<String> added = new ArrayList<>();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            String id = Integer.toString(++lastId);
            added.add("(%s, %s)"
                    .formatted(
                            id,
                            joined(column -> random.nextInt(3) == 0
                                    ? "CAST(NULL AS " + column.type() + ")"
                                    : pick(column.values()))));
            rows.put(id, added.getLast());
        }
        spark.sql("INSERT INTO %s SELECT /*+ COALESCE(1) */ * FROM VALUES %s", table, String.join(", ", added));
    }

    /** None of these changes a row. */
    private void rewrite(String condition) {
        spark.sql(
                pick(List.of(
                        "UPDATE %s SET id = id + 0 WHERE %s",
                        "CALL system.rewrite_data_files(table => 'app.%s', options => map('rewrite-all', 'true'))",
                        "CALL system.rewrite_position_delete_files(table => 'app.%s', options => map('rewrite-all', 'true'))",
                        "CALL system.rewrite_manifests('app.%s')")),
                table,
                condition);
    }

    private String condition(int depth) {
        return switch (depth == 0 ? 3 : random.nextInt(6)) {
            case 0 -> "(%s AND %s)".formatted(condition(depth - 1), condition(depth - 1));
            case 1 -> "(%s OR %s)".formatted(condition(depth - 1), condition(depth - 1));
            case 2 -> "NOT (%s)".formatted(condition(depth - 1));
            default -> comparison(pick(COLUMNS));
        };
    }

    private String comparison(Column column) {
        String value = pick(column.values());
        return switch (random.nextInt(10)) {
            case 0 -> column.name() + pick(List.of(" IS NULL", " IS NOT NULL"));
            case 1 ->
                "%s %s (%s, %s)".formatted(column.name(), pick(List.of("IN", "NOT IN")), value, pick(column.values()));
            case 2 -> pick(List.of("name LIKE 'a%'", "name NOT LIKE 'a%'", "id = " + lastId));
            case 3, 4, 5 -> column.name() + " <> " + value;
            default -> column.name() + pick(List.of(" = ", " < ", " <= ", " > ", " >= ", " <=> ")) + value;
        };
    }

    /** As Tallyhouse's own client reads them. */
    private List<String> storedIds() {
        return Lists.transform(Lake.rows(lake.table(table)), row -> row.substring(0, row.indexOf('|')));
    }

    private String literals() {
        return "VALUES %s AS t(id, %s)".formatted(String.join(", ", rows.values()), joined(Column::name));
    }

    private static String joined(Function<Column, String> text) {
        return COLUMNS.stream().map(text).collect(Collectors.joining(", "));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
