package io.tallyhouse.query.engine.scan;

import static io.tallyhouse.query.engine.syntax.RefusedForms.refuseIf;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.sandbox.Sandbox;

/** Keeps one statement away from those of DuckDB's faults that depend on types, and so show only in its plan. */
final class FaultyTypes {
    private static final String INSTANT = "TIMESTAMP WITH TIME ZONE";

    private final Sandbox sandbox;

    FaultyTypes(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void avoid(JsonNode plan) {
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(plan)) {
            if (node.path("type").asText().equals("BOUND_FUNCTION")) {
                checkCall(node);
            }
            if (node.path("type").asText(node.path("comparison").asText()).startsWith("COMPARE_")) {
                Iterables.concat(node, node.path("children")).forEach(FaultyTypes::checkCompared);
            }
            node.path("conditions").forEach(condition -> checkJoin(condition.path("right")));
        }
    }

    /** The cast would drop the minutes of a zone such as UTC+05:30. One that was written has been mended by a replacement. */
    private static void checkCompared(JsonNode operand) {
        JsonNode value = operand.at("/children/0");
        refuseIf(
                operand.path("type").asText().equals("OPERATOR_CAST")
                        && typeOf(operand).equals(INSTANT)
                        && typeOf(value).equals("VARCHAR")
                        && !value.path("return_type").findValuesAsText("alias").contains("JSON")
                        && value.findValues("qname").stream()
                                .noneMatch(name -> name.at("/path/2").asText().equals("regexp_replace")),
                "some texts that are compared with a TIMESTAMPTZ; cast the text to TIMESTAMPTZ");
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
        if (name.matches("[-+]") && typeOf(call).equals(INSTANT)) {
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

    private static String typeOf(JsonNode expression) {
        return expression.at("/return_type/id").asText();
    }
}
