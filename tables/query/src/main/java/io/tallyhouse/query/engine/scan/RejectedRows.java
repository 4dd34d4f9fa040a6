package io.tallyhouse.query.engine.scan;

import static org.apache.iceberg.expressions.Expressions.alwaysFalse;
import static org.apache.iceberg.expressions.Expressions.alwaysTrue;
import static org.apache.iceberg.expressions.Expressions.or;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.function.Function;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;

/**
 * The counterpart of {@link FilterPushdown}: a filter that passes at least the rows for which conditions are false or null.
 * Where it rules out a partition, the conditions hold for every row there. Whatever it does not know passes all rows.
 */
record RejectedRows(FilterPushdown columns) {
    /** Each adds a level to a tree that Iceberg binds by recursion. */
    private static final int MAX_TERMS = 150;

    Expression byAny(Iterable<JsonNode> conditions) {
        if (Iterables.size(conditions) > MAX_TERMS) {
            return alwaysTrue();
        }
        return Streams.stream(conditions).map(this::by).reduce(alwaysFalse(), Expressions::or);
    }

    private Expression by(JsonNode condition) {
        JsonNode children = condition.path("children");
        JsonNode first = children.path(0);
        if (children.size() > MAX_TERMS) {
            return alwaysTrue();
        }
        return switch (condition.path("type").asText()) {
            case "CONJUNCTION_AND" -> byAny(children);
            case "CONJUNCTION_OR" -> Streams.stream(children).map(this::by).reduce(alwaysTrue(), Expressions::and);
            case "OPERATOR_IS_NULL" -> columns.on(first, column -> Expressions.notNull(column.name()));
            case "OPERATOR_IS_NOT_NULL" -> columns.on(first, column -> Expressions.isNull(column.name()));
            case "COMPARE_EQUAL", "COMPARE_IN" ->
                Streams.stream(children)
                        .skip(1)
                        .map(constant -> nullOr(first, constant, value -> or(value.below(), value.above())))
                        .reduce(alwaysTrue(), Expressions::and);
            case "COMPARE_BETWEEN" ->
                or(
                        nullOr(
                                first,
                                children.path(1),
                                includes(condition, "lower") ? Operand::below : Operand::atMost),
                        nullOr(
                                first,
                                children.path(2),
                                includes(condition, "upper") ? Operand::above : Operand::atLeast));
            case "COMPARE_LESSTHAN" -> nullOr(first, children.path(1), Operand::atLeast);
            case "COMPARE_LESSTHANOREQUALTO" -> nullOr(first, children.path(1), Operand::above);
            case "COMPARE_GREATERTHAN" -> nullOr(first, children.path(1), Operand::atMost);
            case "COMPARE_GREATERTHANOREQUALTO" -> nullOr(first, children.path(1), Operand::below);
            default -> alwaysTrue();
        };
    }

    private static boolean includes(JsonNode between, String end) {
        return between.path("function_data").path(end + "_inclusive").booleanValue();
    }

    /** Only for a plain column, since a cast can give null, and not for floats, whose NaN is neither above nor below. */
    private Expression nullOr(JsonNode value, JsonNode constant, Function<Operand, Expression> test) {
        return columns.on(
                value,
                column -> column.type().typeId() == Type.TypeID.FLOAT
                                || column.type().typeId() == Type.TypeID.DOUBLE
                        ? alwaysTrue()
                        : or(Expressions.isNull(column.name()), columns.compare(value, constant, test)));
    }
}
