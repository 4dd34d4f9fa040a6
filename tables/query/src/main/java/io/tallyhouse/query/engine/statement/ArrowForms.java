package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Puts a result's columns in forms that keep their values in Arrow. */
public final class ArrowForms {
    private record Member(String name, SqlTokens type) {}

    private static final Set<String> LOST_IN_ARROW =
            Set.of("ENUM", "UHUGEINT", "BIGNUM", "BIT", "TIME WITH TIME ZONE", "VARIANT", "GEOMETRY", "TYPE");

    private static final Map<String, String> WIDENED =
            Map.of("UTINYINT", "INTEGER", "USMALLINT", "INTEGER", "UINTEGER", "BIGINT", "UBIGINT", "DECIMAL(20,0)");

    /** Arrow's intervals hold 292 years of nanoseconds. */
    private static final long MAX_HOURS = 2_562_047;

    private static final Set<String> PLAIN = Set.of(
            "ANY",
            "INVALID",
            "NULL",
            "BOOLEAN",
            "TINYINT",
            "SMALLINT",
            "INTEGER",
            "BIGINT",
            "HUGEINT",
            "FLOAT",
            "DOUBLE",
            "DECIMAL",
            "VARCHAR",
            "BLOB",
            "UUID",
            "DATE",
            "TIME",
            "TIMESTAMP",
            "TIMESTAMP WITH TIME ZONE",
            "LIST",
            "STRUCT",
            "MAP");

    /** So few are within the limits on a type's size and depth. */
    private static final int MAX_UNDESCRIBED_TYPES = 500;

    private static final String AS_TEXT = "::VARCHAR";
    private static final String ELEMENT = Sql.hidden("element");

    private ArrowForms() {}

    /** Whether Arrow takes every type in a plan as it is. That saves describing the query. */
    static boolean areNeedless(JsonNode plan) {
        List<String> types = plan.findValuesAsText("id");
        return types.size() <= MAX_UNDESCRIBED_TYPES && PLAIN.containsAll(types);
    }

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
        } else {
            for (Member member : members(element)) {
                parts.add(
                        hasLongInterval("struct_extract_at(%s, %d)".formatted(value, parts.size() + 1), member.type()));
            }
        }
        List<String> conditions = parts.stream().flatMap(Optional::stream).toList();
        return conditions.isEmpty() ? Optional.empty() : Optional.of(String.join(" OR ", conditions));
    }

    private static Optional<String> inAny(String list, SqlTokens element) {
        return hasLongInterval(ELEMENT, element)
                .map(each -> "list_bool_or(list_transform(%s, lambda %s: %s))".formatted(list, ELEMENT, each));
    }

    /** Empty for any type but a struct or a tuple. A tuple's fields are named by their positions. */
    private static List<Member> members(SqlTokens type) {
        List<Member> members = new ArrayList<>();
        if (type.peek("STRUCT (", "TUPLE (")) {
            boolean isNamed = type.value().equals("STRUCT");
            for (SqlTokens member : type.parenthesized().list()) {
                members.add(new Member(isNamed ? member.identifier() : Integer.toString(members.size() + 1), member));
            }
        }
        return members;
    }

    /**
     * The cast, if any, that a column of a result needs. DuckDB exports some types to Arrow as other values or as opaque
     * bytes, and Arrow's JDBC driver misreads unsigned numbers.
     */
    private static String cast(String described) {
        return described.contains("UNION(")
                ? AS_TEXT
                : replacement(SqlTokens.of(described)).map(type -> "::" + type).orElse("");
    }

    /** Empty if the type can stay. */
    private static Optional<String> replacement(SqlTokens type) {
        SqlTokens dimensions = type.copy();
        SqlTokens element = dimensions.until("[");
        String name = element.copy().until("(").text();
        Optional<String> replaced = element.accept("MAP")
                ? nested(
                        name,
                        element.parenthesized().list().stream()
                                .map(part -> new Member("", part))
                                .toList(),
                        false)
                : nested("STRUCT", members(element), name.equals("TUPLE"));
        return replaced.or(() -> Optional.ofNullable(LOST_IN_ARROW.contains(name) ? "VARCHAR" : WIDENED.get(name)))
                .map(other -> other + dimensions.text());
    }

    private static Optional<String> nested(String kind, List<Member> members, boolean isReplaced) {
        List<String> parts = new ArrayList<>();
        boolean differs = false;
        for (Member member : members) {
            Optional<String> other = replacement(member.type());
            differs |= isReplaced || other.isPresent();
            parts.add((member.name().isEmpty() ? "" : Sql.name(member.name()) + " ")
                    + other.orElse(member.type().text()));
        }
        return differs ? Optional.of("%s(%s)".formatted(kind, String.join(", ", parts))) : Optional.empty();
    }
}
