package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.query.engine.scan.NullColumns;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Types;

/** DuckDB makes an integer column of a bare NULL. Nobody chose that type, so no later value is changed to fit it. */
final class UntypedColumns {
    private static final String COMMENT = DeclaredTypes.comment("NULL");
    private static final Pattern INTEGER = Pattern.compile("\\b(INTEGER|BIGINT)(?=[\\[,)]|$)");

    private UntypedColumns() {}

    /** A query's columns, with a comment on those that have such a part. DESCRIBE does not tell them from integers. */
    static List<Types.NestedField> marked(StatementContext session, String query, List<Types.NestedField> columns) {
        if (columns.stream().noneMatch(UntypedColumns::hasIntegers)) {
            return columns;
        }
        String types = Sql.list(IntStream.rangeClosed(1, columns.size()).boxed().toList(), "typeof(#%d)"::formatted);
        JsonNode found = Sql.json(session.sandbox()
                .run("SELECT to_json([%s]) FROM (FROM (%s) LIMIT 0) RIGHT JOIN (SELECT 1) ON true"
                        .formatted(types, query)));
        List<Boolean> planned = session.scans()
                .planAsBound(query)
                .map(plan -> NullColumns.in(query, plan))
                .orElse(List.of());
        return IntStream.range(0, columns.size())
                .mapToObj(at -> {
                    Types.NestedField column = columns.get(at);
                    boolean isUntyped = found.path(at).asText().contains("\"NULL\"")
                            || (at < planned.size() && planned.get(at) && hasIntegers(column));
                    return column.doc() == null && isUntyped
                            ? Types.NestedField.from(column).withDoc(COMMENT).build()
                            : column;
                })
                .toList();
    }

    /** A value that is about to be cast to the column's type. */
    static String guarded(String value, Types.NestedField column) {
        if (!COMMENT.equals(DeclaredTypes.withRemark(column, null)) || !hasIntegers(column)) {
            return value;
        }
        String type = SqlTypes.name(column.type());
        String advice = (", since column %s was made from a NULL with no type; cast the value to %s,"
                        + " or make the table again with a cast of that column")
                .formatted(column.name(), type);
        return """
        list_transform([(%1$s)], lambda tallyhouse_new: CASE
            WHEN TRY_CAST(tallyhouse_new AS %3$s) <> TRY_CAST(TRY_CAST(tallyhouse_new AS %2$s) AS %3$s)
            THEN error(left(tallyhouse_new::VARCHAR, 50) || ' would be rounded' || %4$s)
            WHEN typeof(tallyhouse_new) = 'VARCHAR' AND regexp_full_match(tallyhouse_new::VARCHAR, '[+0][0-9]+')
            THEN error(left(tallyhouse_new::VARCHAR, 50) || ' would lose its first character' || %4$s) ELSE tallyhouse_new END)[1]""".formatted(value, type, INTEGER.matcher(type).replaceAll("DOUBLE"), Sql.string(advice));
    }

    private static boolean hasIntegers(Types.NestedField column) {
        return INTEGER.matcher(SqlTypes.name(column.type())).find();
    }
}
