package io.tallyhouse.query.engine.scan;

import static org.apache.iceberg.expressions.Expressions.alwaysFalse;
import static org.apache.iceberg.expressions.Expressions.alwaysTrue;
import static org.apache.iceberg.expressions.Expressions.and;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;

/**
 * Turns the conditions above one scan into a filter that passes at least the same rows. Whatever it does not know
 * passes all of them, which is why it never translates a NOT.
 *
 * @param positions from the conditions' columns to the schema's
 */
record FilterPushdown(IntUnaryOperator positions, Schema schema, boolean isInUtc) {
    Expression allOf(Iterable<JsonNode> conditions) {
        return Streams.stream(conditions).map(this::of).reduce(alwaysTrue(), Expressions::and);
    }

    private Expression of(JsonNode condition) {
        JsonNode children = condition.path("children");
        return switch (condition.path("type").asText()) {
            case "CONJUNCTION_AND" -> allOf(children);
            case "CONJUNCTION_OR" -> Streams.stream(children).map(this::of).reduce(alwaysFalse(), Expressions::or);
            case "OPERATOR_IS_NULL" -> on(children.path(0), column -> Expressions.isNull(column.name()));
            case "OPERATOR_IS_NOT_NULL" -> on(children.path(0), column -> Expressions.notNull(column.name()));
            case "COMPARE_IN" -> in(children);
            case "COMPARE_BETWEEN" ->
                and(
                        compare(
                                children.path(0),
                                children.path(1),
                                excludes(condition, "lower") ? Operand::above : Operand::atLeast),
                        compare(
                                children.path(0),
                                children.path(2),
                                excludes(condition, "upper") ? Operand::below : Operand::atMost));
            case "COMPARE_EQUAL" -> either(children, Operand::equalTo, Operand::equalTo);
            case "COMPARE_LESSTHAN" -> either(children, Operand::below, Operand::above);
            case "COMPARE_LESSTHANOREQUALTO" -> either(children, Operand::atMost, Operand::atLeast);
            case "COMPARE_GREATERTHAN" -> either(children, Operand::above, Operand::below);
            case "COMPARE_GREATERTHANOREQUALTO" -> either(children, Operand::atLeast, Operand::atMost);
            case "BOUND_FUNCTION" ->
                functionName(condition).matches("prefix|starts_with")
                        ? compare(children.path(0), children.path(1), Operand::prefixOf)
                        : alwaysTrue();
            default -> alwaysTrue();
        };
    }

    private static boolean excludes(JsonNode between, String end) {
        return !between.path("function_data").path(end + "_inclusive").asBoolean(true);
    }

    private Expression in(JsonNode children) {
        List<Optional<Operand>> operands = Streams.stream(children)
                .skip(1)
                .map(constant -> operand(children.path(0), constant))
                .toList();
        return operands.isEmpty() || operands.stream().anyMatch(Optional::isEmpty)
                ? alwaysTrue()
                : Operand.anyOf(operands.stream().map(Optional::orElseThrow).toList());
    }

    private Expression either(
            JsonNode sides, Function<Operand, Expression> test, Function<Operand, Expression> mirrored) {
        JsonNode left = sides.path(0);
        JsonNode right = sides.path(1);
        return and(compare(left, right, test), compare(right, left, mirrored));
    }

    Expression compare(JsonNode value, JsonNode constant, Function<Operand, Expression> test) {
        return operand(value, constant).map(test).orElse(alwaysTrue());
    }

    private Optional<Operand> operand(JsonNode value, JsonNode constant) {
        boolean isCast = value.path("type").asText().equals("OPERATOR_CAST");
        if (!constant.path("type").asText().equals("VALUE_CONSTANT")) {
            return Optional.empty();
        }
        return column(isCast ? value.at("/children/0") : value)
                .flatMap(column -> Operand.of(column, constant.path("value"), isInUtc));
    }

    Expression on(JsonNode value, Function<Types.NestedField, Expression> test) {
        return column(value).map(test).orElse(alwaysTrue());
    }

    private Optional<Types.NestedField> column(JsonNode value) {
        int position = position(value) < 0 ? -1 : positions.applyAsInt(position(value));
        return position < 0 || position >= schema.columns().size()
                ? Optional.empty()
                : Optional.of(schema.columns().get(position))
                        .filter(column -> column.type().isPrimitiveType());
    }

    /** Without its catalog and schema. */
    static String functionName(JsonNode call) {
        JsonNode path = call.at("/qname/path");
        return path.path(path.size() - 1).asText();
    }

    /** Negative unless the expression is a plain column. */
    static int position(JsonNode expression) {
        return expression.path("type").asText().equals("BOUND_REF")
                ? expression.path("index").asInt(-1)
                : -1;
    }
}
