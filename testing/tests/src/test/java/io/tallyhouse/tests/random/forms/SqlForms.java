package io.tallyhouse.tests.random.forms;

import static java.util.stream.Collectors.joining;

import io.tallyhouse.tests.random.model.Bytes;
import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.SpecField;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Type;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;

/** The model's types, values and filters as SQL. */
public final class SqlForms {
    /** DuckDB reads no earlier timestamp from text. */
    private static final long LEAST_TIMESTAMP = -9_223_372_022_400_000_000L;

    private SqlForms() {}

    public static boolean canSpell(Type type, Object value) {
        return !Times.isDated(type.kind())
                || Times.isInfinite(type.kind(), value)
                || (Long) value >= (type.kind() == Kind.DATE ? -Integer.MAX_VALUE : LEAST_TIMESTAMP);
    }

    public static boolean canSpell(ModelFilter filter) {
        return filter.checks()
                .allMatch(check -> check.constants().stream()
                        .allMatch(constant -> canSpell(check.column().type(), constant)));
    }

    /** SQL cannot write a table that has a fixed. */
    public static boolean canWrite(Type type) {
        return type.kind() != Kind.FIXED && type.fields().stream().allMatch(field -> canWrite(field.type()));
    }

    /** Nor can it declare a nested field that is required. */
    public static boolean canDeclare(Type type) {
        return canWrite(type)
                && type.columns().stream()
                        .allMatch(column -> !column.field().required()
                                || column.field().name().equals("key"));
    }

    public static String name(String name) {
        return '"' + name + '"';
    }

    public static String name(Column column) {
        return column.path().stream().map(field -> name(field.name())).collect(joining("."));
    }

    public static String type(Type type) {
        return switch (type.kind()) {
            case LONG -> "BIGINT";
            case STRING -> "VARCHAR";
            case FIXED, BINARY -> "BLOB";
            case STRUCT ->
                type.fields().stream()
                        .map(field -> name(field.name()) + " " + type(field.type()))
                        .collect(joining(", ", "STRUCT(", ")"));
            case LIST -> type(type.element().type()) + "[]";
            case MAP ->
                "MAP(%s, %s)"
                        .formatted(
                                type(type.mapKey().type()), type(type.element().type()));
            default -> type.toString();
        };
    }

    public static String spec(List<SpecField> spec) {
        return spec.stream()
                .map(field -> switch (field.transform().name()) {
                    case IDENTITY -> name(field.source());
                    case BUCKET, TRUNCATE ->
                        "%s(%d, %s)"
                                .formatted(
                                        field.transform().name(),
                                        field.transform().width(),
                                        name(field.source()));
                    default -> "%s(%s)".formatted(field.transform().name(), name(field.source()));
                })
                .collect(joining(", ", "(", ")"));
    }

    public static String rows(Type schema, List<Row> rows) {
        return rows.stream()
                .map(row -> schema.fields().stream()
                        .map(field -> value(field.type(), row.get(field)))
                        .collect(joining(", ", "(", ")")))
                .collect(joining(", ", "VALUES ", ""));
    }

    public static String value(Type type, Object value) {
        String untyped = switch (value) {
            case null -> "NULL";
            case Row row ->
                type.fields().stream()
                        .map(field -> "'%s': %s".formatted(field.name(), value(field.type(), row.get(field))))
                        .collect(joining(", ", "{", "}"));
            case List<?> list ->
                list.stream().map(each -> value(type.element().type(), each)).collect(joining(", ", "[", "]"));
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .map(entry -> value(type.mapKey().type(), entry.getKey()) + ": "
                                + value(type.element().type(), entry.getValue()))
                        .collect(joining(", ", "MAP {", "}"));
            case String text -> string(text);
            case Bytes bytes -> (type.kind() == Kind.UUID ? "'%s'" : "unhex('%s')").formatted(bytes.hex());
            case BigDecimal decimal -> string(decimal.toPlainString());
            case Long whole when Times.isDated(type.kind()) -> string(dated(type.kind(), whole));
            case Long micros when type.kind() == Kind.TIME -> string(JsonForms.time(micros));
            default -> string(value.toString());
        };
        return "CAST(%s AS %s)".formatted(untyped, type(type));
    }

    public static String filter(ModelFilter filter) {
        return switch (filter) {
            case ModelFilter.All _ -> "true";
            case ModelFilter.And(ModelFilter left, ModelFilter right) ->
                "(%s AND %s)".formatted(filter(left), filter(right));
            case ModelFilter.Or(ModelFilter left, ModelFilter right) ->
                "(%s OR %s)".formatted(filter(left), filter(right));
            case ModelFilter.Not(ModelFilter inner) -> "(NOT %s)".formatted(filter(inner));
            case ModelFilter.Check check -> "(%s %s)".formatted(name(check.column()), check(check));
        };
    }

    private static String check(ModelFilter.Check check) {
        Type type = check.column().type();
        String constants =
                check.constants().stream().map(each -> value(type, each)).collect(joining(", "));
        return switch (check.op()) {
            case EQ -> "= " + constants;
            case NOT_EQ -> "<> " + constants;
            case LT -> "< " + constants;
            case LT_EQ -> "<= " + constants;
            case GT -> "> " + constants;
            case GT_EQ -> ">= " + constants;
            case IN -> "IN (" + constants + ")";
            case NOT_IN -> "NOT IN (" + constants + ")";
            case STARTS_WITH -> like((String) check.constants().getFirst());
            case NOT_STARTS_WITH -> "NOT " + like((String) check.constants().getFirst());
            case IS_NULL -> "IS NULL";
            case NOT_NULL -> "IS NOT NULL";
            case IS_NAN -> "IS NOT DISTINCT FROM " + value(type, Double.NaN);
            case NOT_NAN -> "IS DISTINCT FROM " + value(type, Double.NaN);
        };
    }

    private static String like(String prefix) {
        String escaped = prefix.replaceAll("[%_!]", "!$0");
        return "LIKE " + string(escaped + "%") + (escaped.equals(prefix) ? "" : " ESCAPE '!'");
    }

    private static String string(String text) {
        return "('" + text.replace("'", "''").replace("\0", "' || chr(0) || '") + "')";
    }

    private static String dated(Kind kind, long value) {
        if (Times.isInfinite(kind, value)) {
            return value > 0 ? "infinity" : "-infinity";
        }
        LocalDate date = Times.date(kind, value);
        int year = date.getYear();
        return "%04d-%02d-%02d%s%s"
                .formatted(
                        year > 0 ? year : 1 - year,
                        date.getMonthValue(),
                        date.getDayOfMonth(),
                        year > 0 ? "" : " (BC)",
                        kind == Kind.DATE
                                ? ""
                                : " " + JsonForms.time(Math.floorMod(value, Times.DAY))
                                        + (kind == Kind.TIMESTAMPTZ ? "+00" : ""));
    }
}
