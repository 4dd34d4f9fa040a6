package io.tallyhouse.query.engine.scan;

import static io.tallyhouse.query.engine.syntax.RefusedForms.refuseIf;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Keeps one statement away from those of DuckDB's faults that depend on types, and so show only in its plan. */
final class FaultyTypes {
    private static final String INSTANT = "TIMESTAMP WITH TIME ZONE";
    private static final int MAX_COMPARED = 16;

    private final Sandbox sandbox;
    private boolean comparesByValue;

    FaultyTypes(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void avoid(JsonNode plan) {
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(plan)) {
            if (node.path("type").asText().equals("BOUND_FUNCTION")) {
                checkCall(node);
            }
            node.path("conditions").forEach(condition -> checkJoin(condition.path("right")));
        }
    }

    private void checkJoin(JsonNode key) {
        if (typeOf(key).matches("STRUCT|TUPLE|LIST|ARRAY|MAP|UNION")
                && key.path("return_type").findValuesAsText("id").stream()
                        .anyMatch(id -> id.matches("FLOAT|DOUBLE|INTERVAL"))) {
            // It would show one side's key for both, though equal keys can differ, as 0.0 and -0.0 do.
            sandbox.leaveOut("unused_columns");
        }
        refuseIf(
                !sandbox.isInUtc()
                        && key.at("/function_data/is_default_cast").asBoolean()
                        && typeOf(key).equals(INSTANT),
                "a TIMESTAMPTZ that IN, ANY or ALL compares with dates or plain timestamps outside UTC; cast those to TIMESTAMPTZ");
    }

    private void checkCall(JsonNode call) {
        String name = call.at("/qname/path/2").asText();
        if (call.path("children")
                .valueStream()
                .anyMatch(operand -> showsAZerosSign(name, operand.at("/value/value")))) {
            // They take two tests that differ in that sign for one, so this plan may have only one of the two.
            sandbox.leaveOut("expression_rewriter", "filter_pushdown", "join_order");
        }
        if (name.matches("least|greatest")
                && call.path("return_type").findValuesAsText("id").stream()
                        .anyMatch(id -> id.matches("INTERVAL|TIME WITH TIME ZONE"))) {
            compareByValue();
        } else if (name.matches("[-+]") && typeOf(call).equals(INSTANT)) {
            call.path("children").forEach(operand -> checkInterval(operand.at("/value/value")));
        }
    }

    private static boolean showsAZerosSign(String function, JsonNode constant) {
        return constant.isDouble()
                && constant.asDouble() == 0
                && (1 / constant.asDouble() < 0 || function.matches("[*/^]+|pow|power|atan2"));
    }

    /** If any part is negative, it adds the hours before the months. */
    private void checkInterval(JsonNode interval) {
        int sign = Long.signum(interval.path("micros").asLong());
        refuseIf(
                sign * interval.path("months").asLong() < 0
                        || (!sandbox.isInUtc() && sign * interval.path("days").asLong() < 0),
                "a TIMESTAMPTZ plus an interval whose parts differ in sign; add the parts one after another");
    }

    /** These two compare intervals field by field, so that 36 hours are less than a day. */
    private void compareByValue() {
        if (!comparesByValue) {
            comparesByValue = true;
            sandbox.post(overList("least", "list_min"));
            sandbox.post(overList("greatest", "list_max"));
        }
    }

    private static String overList(String name, String function) {
        return IntStream.rangeClosed(1, MAX_COMPARED)
                .mapToObj(count ->
                        IntStream.range(0, count).mapToObj(index -> "v" + index).collect(Collectors.joining(", ")))
                .map(values -> "(%1$s) AS %2$s([%1$s])".formatted(values, function))
                .collect(Collectors.joining(", ", "CREATE MACRO " + name, ""));
    }

    private static String typeOf(JsonNode expression) {
        return expression.at("/return_type/id").asText();
    }
}
