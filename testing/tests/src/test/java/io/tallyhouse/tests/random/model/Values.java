package io.tallyhouse.tests.random.model;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** The order and the text of the model's values. */
public final class Values {
    private Values() {}

    /** Numbers by value, with the two zeros equal and NaN greatest; text by code point; bytes unsigned. */
    public static int compare(Object left, Object right) {
        return switch (left) {
            case Boolean flag -> flag.compareTo((Boolean) right);
            case Long whole -> whole.compareTo((Long) right);
            case Double real -> Double.compare(real + 0.0, (Double) right + 0.0);
            case BigDecimal decimal -> decimal.compareTo((BigDecimal) right);
            case String text ->
                Arrays.compare(
                        text.codePoints().toArray(),
                        ((String) right).codePoints().toArray());
            case Bytes bytes -> bytes.hex().compareTo(((Bytes) right).hex());
            default -> throw new IllegalArgumentException(left + " has no order");
        };
    }

    public static boolean isNaN(Object value) {
        return value instanceof Double real && real.isNaN();
    }

    /** Two values have the same text only if they are the same, to the sign of a zero. Rows are compared by it. */
    public static String show(Type type, Object value) {
        return switch (value) {
            case null -> "null";
            case Row row ->
                type.fields().stream()
                        .map(field -> field.name() + ": " + show(field.type(), row.get(field)))
                        .collect(joining(", ", "{", "}"));
            case List<?> list ->
                list.stream().map(each -> show(type.element().type(), each)).collect(joining(", ", "[", "]"));
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .map(entry -> show(type.mapKey().type(), entry.getKey()) + " => "
                                + show(type.element().type(), entry.getValue()))
                        .sorted()
                        .collect(joining(", ", "{", "}"));
            case String text ->
                text.codePoints()
                        .mapToObj(point -> point < ' ' || point > '~' || point == '\'' || point == '\\'
                                ? "\\u{%x}".formatted(point)
                                : Character.toString(point))
                        .collect(joining("", "'", "'"));
            case BigDecimal decimal -> decimal.toPlainString();
            default -> value.toString();
        };
    }

    /** Whether the test holds for a scalar anywhere in the value. */
    public static boolean any(Type type, Object value, BiPredicate<Type, Object> test) {
        return switch (value) {
            case null -> false;
            case Row row -> type.fields().stream().anyMatch(field -> any(field.type(), row.get(field), test));
            case List<?> list ->
                list.stream().anyMatch(each -> any(type.element().type(), each, test));
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .anyMatch(entry -> any(type.mapKey().type(), entry.getKey(), test)
                                || any(type.element().type(), entry.getValue(), test));
            default -> test.test(type, value);
        };
    }
}
