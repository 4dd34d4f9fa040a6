package io.tallyhouse.query.engine.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Puts a result's columns in forms that keep their values in Arrow. */
public final class ArrowForms {
    /** A quoted field name is matched first, so that nothing in it is taken for a type. */
    private static final Pattern LOST_IN_ARROW = Pattern.compile(
            "(\"[^\"]*+\")|\\b(?:ENUM\\((?:'[^']*+'|, )*+\\)|(?:UTINYINT|USMALLINT|UINTEGER|UBIGINT|UHUGEINT|BIGNUM|BIT|TIME WITH TIME ZONE|VARIANT|GEOMETRY)(?=[,)\\[]|$))");

    /** A struct without field names, which no cast can spell. */
    private static final Pattern UNNAMED = Pattern.compile("STRUCT\\([A-Z_]++(?: WITH TIME ZONE)?[,()\\[]");

    private static final Map<String, String> WIDENED =
            Map.of("UTINYINT", "INTEGER", "USMALLINT", "INTEGER", "UINTEGER", "BIGINT", "UBIGINT", "DECIMAL(20,0)");

    /** Arrow's intervals hold 292 years of nanoseconds. */
    private static final long MAX_HOURS = 2_562_047;

    private static final String AS_TEXT = "::VARCHAR";
    private static final String ELEMENT = Sql.hidden("element");

    private ArrowForms() {}

    /** An expression for the column, which is the column itself if Arrow takes it as it is. */
    public static String of(String column, String described) {
        if (described.equals("INTERVAL")) {
            String days = "CAST(hour(%s) // 24 AS INTEGER)".formatted(column);
            return "CASE WHEN abs(hour(%1$s)) < %3$d THEN %1$s ELSE %1$s - to_hours(24::BIGINT * %2$s) + to_days(%2$s) END"
                    .formatted(column, days, MAX_HOURS);
        }
        String cast = cast(described);
        return (cast.equals(AS_TEXT) || !described.contains("INTERVAL")
                        ? Optional.<String>empty()
                        : hasLongInterval(column, SqlTokens.of(described)))
                .map(tooLong -> "CASE WHEN %s THEN error(%s) ELSE %s END"
                        .formatted(
                                tooLong,
                                "'a nested interval has 292 years or more in its hours; cast it to VARCHAR'",
                                column + cast))
                .orElse(column + cast);
    }

    /** A condition on the value, unless its type holds no interval. */
    private static Optional<String> hasLongInterval(String value, SqlTokens type) {
        SqlTokens element = type.until("[");
        if (type.accept("[")) {
            type.until("]");
            type.expect("]");
            return inAny(value, SqlTokens.of(element.text() + type.text()));
        }
        List<Optional<String>> parts = new ArrayList<>();
        if (element.accept("INTERVAL")) {
            parts.add(Optional.of("abs(hour(%s)) >= %d".formatted(value, MAX_HOURS)));
        } else if (element.accept("MAP")) {
            List<SqlTokens> both = element.parenthesized().list();
            parts.add(inAny("map_keys(%s)".formatted(value), both.getFirst()));
            parts.add(inAny("map_values(%s)".formatted(value), both.getLast()));
        } else if (element.accept("STRUCT")) {
            for (SqlTokens member : element.parenthesized().list()) {
                parts.add(hasLongInterval(
                        "struct_extract_at(%s, %d)".formatted(value, parts.size() + 1), typeOf(member)));
            }
        }
        List<String> conditions = parts.stream().flatMap(Optional::stream).toList();
        return conditions.isEmpty() ? Optional.empty() : Optional.of(String.join(" OR ", conditions));
    }

    private static Optional<String> inAny(String list, SqlTokens element) {
        return hasLongInterval(ELEMENT, element)
                .map(each -> "list_bool_or(list_transform(%s, lambda %s: %s))".formatted(list, ELEMENT, each));
    }

    /** A struct's field may have no name before its type. */
    private static SqlTokens typeOf(SqlTokens member) {
        SqlTokens rest = member.copy();
        rest.identifier();
        return rest.isEmpty() || rest.peek("(", "[", "WITH") ? member : rest;
    }

    /**
     * The cast, if any, that a column of a result needs. DuckDB exports some types to Arrow as other values or as opaque
     * bytes, and Arrow's JDBC driver misreads unsigned numbers.
     */
    private static String cast(String described) {
        String kept = LOST_IN_ARROW
                .matcher(described)
                .replaceAll(match -> match.group(1) == null ? WIDENED.getOrDefault(match.group(), "VARCHAR") : "$1");
        if (described.contains("UNION(")
                || (!kept.equals(described) && UNNAMED.matcher(described).find())) {
            return AS_TEXT;
        }
        return kept.equals(described) ? "" : "::" + kept;
    }
}
