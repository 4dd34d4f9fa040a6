package io.tallyhouse.query.engine.scan;

import static org.apache.iceberg.expressions.Expressions.alwaysTrue;
import static org.apache.iceberg.expressions.Expressions.and;
import static org.apache.iceberg.expressions.Expressions.or;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * A constant that a column is compared with, as a range of the column's own values: every value that equals the constant
 * lies in it, every smaller one is at most {@code high}, and every larger one at least {@code low}.
 *
 * @param isExact whether both ends are the constant itself
 */
record Operand(Types.NestedField column, Object low, Object high, boolean isExact) {
    private static final long DAY_MICROS = 86_400_000_000L;

    /** From the year 1 to the year 9999. It keeps out infinity too. */
    private static final long FIRST_DAY = -719_162;

    private static final long LAST_DAY = 2_932_896;
    private static final int MAX_LISTED = 200;

    /** The column may be cast to the constant's type; only casts that keep the order are known here. */
    static Optional<Operand> of(Types.NestedField column, JsonNode constant, boolean isInUtc) {
        JsonNode value = constant.path("value");
        String type = constant.at("/type/id").asText();
        if (constant.path("is_null").asBoolean() || value.isMissingNode()) {
            return Optional.empty();
        }
        return switch (column.type().typeId()) {
            case BOOLEAN -> exactIf(type.equals("BOOLEAN"), column, value.asBoolean());
            case INTEGER -> exactIf(type.matches("INTEGER|BIGINT") && value.canConvertToInt(), column, value.asInt());
            case LONG -> exactIf(type.equals("BIGINT"), column, value.asLong());
            case STRING -> exactIf(type.equals("VARCHAR") && value.isTextual(), column, value.asText());
            case DECIMAL -> type.equals("DECIMAL") ? decimal(column, constant) : Optional.empty();
            case FLOAT, DOUBLE ->
                type.equals(column.type().typeId().name()) ? floating(column, value) : Optional.empty();
            case DATE, TIMESTAMP ->
                time(column, type, value.asLong())
                        .map(inUtc ->
                                isInUtc || isZoned(column.type()) == type.endsWith("ZONE") ? inUtc : inUtc.inAnyZone());
            // Writers disagree on the order of UUIDs.
            default -> Optional.empty();
        };
    }

    /** A whole number, or a time as its column counts it. */
    static Optional<Operand> stored(Types.NestedField column, long value) {
        return switch (column.type().typeId()) {
            case INTEGER -> exactIf(value == (int) value, column, (int) value);
            case LONG -> exactIf(true, column, value);
            case DATE -> time(column, "DATE", value);
            case TIMESTAMP -> time(column, "TIMESTAMP", value);
            default -> Optional.empty();
        };
    }

    static Expression anyOf(List<Operand> operands) {
        Types.NestedField column = operands.getFirst().column;
        if (operands.size() <= MAX_LISTED && operands.stream().allMatch(Operand::isExact)) {
            return Expressions.in(
                    column.name(), operands.stream().map(Operand::low).toList());
        }
        Comparator<Object> order = Comparators.forType(column.type().asPrimitiveType());
        return new Operand(
                        column,
                        operands.stream().map(Operand::low).min(order).orElseThrow(),
                        operands.stream().map(Operand::high).max(order).orElseThrow(),
                        false)
                .equalTo();
    }

    Expression equalTo() {
        return isExact
                ? Expressions.equal(column.name(), low)
                : and(Expressions.greaterThanOrEqual(column.name(), low), atMost());
    }

    Expression atMost() {
        return Expressions.lessThanOrEqual(column.name(), high);
    }

    Expression below() {
        return isExact ? Expressions.lessThan(column.name(), high) : atMost();
    }

    /** To DuckDB, NaN is larger than every number. A file's bounds leave it out. */
    Expression atLeast() {
        Expression numbers = Expressions.greaterThanOrEqual(column.name(), low);
        return low instanceof Double || low instanceof Float ? or(numbers, Expressions.isNaN(column.name())) : numbers;
    }

    Expression above() {
        return isExact ? Expressions.greaterThan(column.name(), low) : atLeast();
    }

    Expression prefixOf() {
        return low instanceof String prefix ? Expressions.startsWith(column.name(), prefix) : alwaysTrue();
    }

    private static Optional<Operand> exactIf(boolean fits, Types.NestedField column, Object value) {
        return fits ? Optional.of(new Operand(column, value, value, true)) : Optional.empty();
    }

    private static Optional<Operand> decimal(Types.NestedField column, JsonNode constant) {
        JsonNode value = constant.path("value");
        BigInteger unscaled = value.isObject()
                ? value.path("upper")
                        .bigIntegerValue()
                        .shiftLeft(Long.SIZE)
                        .add(value.path("lower").bigIntegerValue())
                : value.bigIntegerValue();
        Types.DecimalType type = (Types.DecimalType) column.type();
        BigDecimal number =
                new BigDecimal(unscaled, constant.at("/type/type_info/scale").asInt());
        return exactIf(number.scale() == type.scale() && number.precision() <= type.precision(), column, number);
    }

    /** One step wider, since zero has two signs to a file's bounds and one to DuckDB. */
    private static Optional<Operand> floating(Types.NestedField column, JsonNode value) {
        if (!value.isNumber() || !(Math.abs(value.asDouble()) < Float.MAX_VALUE / 2)) {
            return Optional.empty();
        }
        return Optional.of(
                column.type().typeId() == Type.TypeID.FLOAT
                        ? new Operand(column, Math.nextDown(value.floatValue()), Math.nextUp(value.floatValue()), false)
                        : new Operand(column, Math.nextDown(value.asDouble()), Math.nextUp(value.asDouble()), false));
    }

    static boolean isZoned(Type type) {
        return type.equals(Types.TimestampType.withZone());
    }

    /** A cast between an instant and a local time moves it by less than a day. */
    private Operand inAnyZone() {
        return low instanceof Integer day
                ? new Operand(column, day - 1, (int) high + 1, false)
                : new Operand(column, (long) low - DAY_MICROS, (long) high + DAY_MICROS, false);
    }

    /** In UTC, where the two kinds of timestamp count alike. */
    private static Optional<Operand> time(Types.NestedField column, String type, long value) {
        boolean isDays = type.equals("DATE");
        long day = isDays ? value : Math.floorDiv(value, DAY_MICROS);
        if (!(isDays || type.matches("TIMESTAMP( WITH TIME ZONE)?")) || day < FIRST_DAY || day > LAST_DAY) {
            return Optional.empty();
        }
        if (column.type().typeId() == Type.TypeID.DATE) {
            return Optional.of(new Operand(column, (int) day, (int) day, isDays));
        }
        return Optional.of(
                isDays
                        ? new Operand(column, day * DAY_MICROS, (day + 1) * DAY_MICROS - 1, false)
                        : new Operand(column, value, value, true));
    }
}
