package io.tallyhouse.query.engine.statement;

import com.google.common.base.Ascii;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Types;

/** The clauses that CREATE TABLE and ALTER TABLE share. */
final class TableClauses {
    private static final String[] CONSTRAINTS = {
        "PRIMARY KEY",
        "FOREIGN KEY",
        "UNIQUE",
        "CHECK",
        "DEFAULT",
        "REFERENCES",
        "CONSTRAINT",
        "GENERATED",
        "COLLATE",
        "AS"
    };

    private TableClauses() {}

    /** What follows a column's name. */
    static Types.NestedField column(StatementContext session, String name, SqlTokens tokens) {
        SqlTokens plain = tokens.until(CONSTRAINTS);
        if (!tokens.isEmpty() || plain.peek("KEY", "(")) {
            throw Failure.UNSUPPORTED.because(
                    "a column has a type and perhaps NOT NULL; there are no keys, checks or defaults");
        }
        Types.NestedField field = session.field(name, plain.until("NOT NULL", "NULL"));
        boolean isRequired = plain.accept("NOT NULL");
        plain.accept("NULL");
        plain.expectEnd();
        return isRequired ? field.asRequired() : field;
    }

    /** A list such as {@code day(at), bucket(16, user_id), country}. */
    static PartitionSpec spec(Schema schema, SqlTokens fields) {
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema).caseSensitive(false);
        for (SqlTokens field : fields.isEmpty() ? List.<SqlTokens>of() : fields.list()) {
            Name first = field.name();
            if (field.isEmpty()) {
                spec.identity(first.pathIn(schema));
                continue;
            }
            SqlTokens arguments = field.parenthesized();
            field.expectEnd();
            String transform = Ascii.toLowerCase(first.toString());
            int width = transform.matches("bucket|truncate") ? arguments.number() : 0;
            arguments.accept(",");
            String column = arguments.name().pathIn(schema);
            arguments.expectEnd();
            switch (transform) {
                case "year", "years" -> spec.year(column);
                case "month", "months" -> spec.month(column);
                case "day", "days" -> spec.day(column);
                case "hour", "hours" -> spec.hour(column);
                case "bucket" -> spec.bucket(column, width);
                case "truncate" -> spec.truncate(column, width);
                default ->
                    throw Failure.INVALID.because(
                            "partition by a column, or its year, month, day, hour, bucket or truncate, not " + first);
            }
        }
        return spec.build();
    }

    /** A list such as {@code user_id, at DESC NULLS FIRST}. As in ORDER BY, nulls come last by default. */
    static SortOrder order(Schema schema, SqlTokens fields) {
        SortOrder.Builder order = SortOrder.builderFor(schema);
        for (SqlTokens field : fields.isEmpty() ? List.<SqlTokens>of() : fields.list()) {
            String column = field.name().pathIn(schema);
            SortDirection direction =
                    field.accept("ASC") || !field.accept("DESC") ? SortDirection.ASC : SortDirection.DESC;
            NullOrder nulls = field.accept("NULLS LAST") || !field.accept("NULLS FIRST")
                    ? NullOrder.NULLS_LAST
                    : NullOrder.NULLS_FIRST;
            field.expectEnd();
            order.sortBy(column, direction, nulls);
        }
        return order.build();
    }

    /** A list such as {@code 'compaction.enabled' = 'false'}. */
    static Map<String, String> properties(SqlTokens list) {
        Map<String, String> properties = new LinkedHashMap<>();
        for (SqlTokens property : list.list()) {
            String key = property.value();
            property.expect("=");
            properties.put(key, property.value());
            property.expectEnd();
        }
        return properties;
    }
}
