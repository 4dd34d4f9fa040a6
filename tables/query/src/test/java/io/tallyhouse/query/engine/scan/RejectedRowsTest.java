package io.tallyhouse.query.engine.scan;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.query.engine.syntax.Sql;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A DELETE removes files unread on the word of these filters, so DuckDB's own answers judge them. */
class RejectedRowsTest {
    private static final Schema SCHEMA =
            new Schema(optional(1, "n", Types.LongType.get()), optional(2, "s", Types.StringType.get()));

    private static final String ROWS =
            "FROM unnest([NULL, 0, 1, 2, 3, 4, 5]::BIGINT[]) AS a(n), unnest([NULL, 'a', 'b', 'B', 'c']) AS b(s)";

    private record Rows(List<GenericRecord> kept, List<GenericRecord> dropped, Demands.Demand demand) {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE n < 3",
                "WHERE n <= 3",
                "WHERE 3 < n",
                "WHERE n >= 3",
                "WHERE n = 3",
                "WHERE n IN (1, 4)",
                "WHERE n BETWEEN 1 AND 3",
                "WHERE n >= 1 AND n < 4",
                "WHERE n > 1 AND n <= 4",
                "WHERE n IS NULL OR n > 4",
                "WHERE n IS NOT NULL AND s = 'b'",
                "WHERE n < 2 OR s >= 'b'"
            })
    void plainComparisonsAreTranslatedExactly(String clause) throws SQLException {
        Rows rows = run(clause);

        assertThat(passing(rows.demand.dropped(), rows)).containsExactlyInAnyOrderElementsOf(rows.dropped);
        assertThat(passing(rows.demand.filter(), rows)).containsExactlyInAnyOrderElementsOf(rows.kept);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE n < 4 AND n % 2 = 0",
                "WHERE n < 4 AND s LIKE '%b'",
                "WHERE n <> 3",
                "WHERE n NOT IN (1, NULL) OR n = 2",
                "WHERE n IN (1, NULL)",
                "WHERE n < 2.5",
                "WHERE n::VARCHAR < '3'",
                "WHERE TRY_CAST(s AS BIGINT) IS NOT NULL OR n = 1",
                "WHERE s COLLATE NOCASE > 'a'",
                "WHERE n < length(s)",
                "WHERE n < 4 AND n IN (SELECT range FROM range(2))",
                "WHERE n < 4 AND EXISTS (FROM range(2) WHERE range = n)",
                ", range(2) WHERE n < 4 AND n = range",
                "WHERE n < 4 LIMIT 2"
            })
    void noOtherQueryDropsARowThatTheFilterRulesOut(String clause) throws SQLException {
        Rows rows = run(clause);

        assertThat(passing(rows.demand.dropped(), rows)).containsAll(rows.dropped);
    }

    private static List<GenericRecord> passing(Expression filter, Rows rows) {
        List<GenericRecord> all = new ArrayList<>(rows.kept);
        all.addAll(rows.dropped);
        return all.stream().filter(Filter.of(SCHEMA, filter).rows()).toList();
    }

    private static Rows run(String clause) throws SQLException {
        String query = "SELECT n, s FROM t " + clause;
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duck.createStatement()) {
            sql.execute("CREATE VIEW t AS " + ROWS);
            List<GenericRecord> kept = read(sql, query);
            List<GenericRecord> dropped = read(sql, "FROM t EXCEPT (" + query + ")");
            sql.execute(
                    "CREATE OR REPLACE VIEW t AS FROM repeat_row(NULL::BIGINT, NULL::VARCHAR, num_rows = 1000000) AS x(n, s)");
            try (ResultSet plan = sql.executeQuery(
                    "SELECT json_serialize_plan(%s, optimize := true, skip_null := true, skip_empty := true)"
                            .formatted(Sql.string(query)))) {
                plan.next();
                return new Rows(
                        kept,
                        dropped,
                        Iterables.getOnlyElement(Demands.of(Sql.json(plan.getString(1)), _ -> SCHEMA, true, _ -> false)
                                .values()));
            }
        }
    }

    private static List<GenericRecord> read(Statement sql, String query) throws SQLException {
        List<GenericRecord> rows = new ArrayList<>();
        try (ResultSet found = sql.executeQuery(query)) {
            while (found.next()) {
                GenericRecord row = GenericRecord.create(SCHEMA);
                row.set(0, found.getObject(1));
                row.set(1, found.getObject(2));
                rows.add(row);
            }
        }
        return rows;
    }
}
