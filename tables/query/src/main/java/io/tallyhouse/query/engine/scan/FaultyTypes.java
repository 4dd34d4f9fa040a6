package io.tallyhouse.query.engine.scan;

import static io.tallyhouse.query.engine.syntax.RefusedForms.refuseIf;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import java.util.regex.Pattern;

/** Keeps one statement away from those of DuckDB's faults that depend on types, and so show only in its plan. */
final class FaultyTypes {
    private static final String INSTANT = "TIMESTAMP WITH TIME ZONE";

    private static final Pattern TESTS = Pattern.compile("COMPARE_.*|JOIN|SET_OPERATION_NODE");
    private static final Pattern ARITHMETIC = Pattern.compile("[-+*/^]+|pow|power|atan2");

    private final Sandbox sandbox;
    private boolean needsPlan;

    FaultyTypes(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void notice(JsonNode tree) {
        needsPlan = needsPlan
                || tree.findValue("subquery_type") != null
                || tree.findValuesAsText("type").stream().anyMatch(TESTS.asMatchPredicate())
                || tree.findValuesAsText("function_name").stream().anyMatch(ARITHMETIC.asMatchPredicate());
    }

    /** False if the statement can have none of these faults, whatever its types are. */
    boolean needsPlan() {
        return needsPlan;
    }

    /** Whether a plan shows these faults even before its constants are computed. */
    static boolean needsNoFolding(JsonNode plan) {
        return Streams.stream(Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(plan))
                .noneMatch(call -> {
                    String name = call.at("/qname/path/2").asText();
                    return name.matches("[-+]")
                            ? typeOf(call).equals(INSTANT)
                            : ARITHMETIC.matcher(name).matches() && typeOf(call).matches("FLOAT|DOUBLE");
                });
    }

    void avoid(JsonNode plan) {
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(plan)) {
            if (node.path("type").asText().equals("BOUND_FUNCTION")) {
                checkCall(node);
            }
            if (node.path("type").asText(node.path("comparison").asText()).startsWith("COMPARE_")) {
                Iterables.concat(node, node.path("children")).forEach(FaultyTypes::checkCompared);
            }
            if (node.path("type").asText().endsWith("DISTINCT_FROM") && takesAFieldBesideAList(node)) {
                // Its Parquet reader fails if the other side is a NULL constant, as an added column is in older files.
                sandbox.leaveOut("filter_pushdown");
            }
            node.path("conditions").forEach(condition -> checkJoin(condition.path("right")));
        }
    }

    private static boolean takesAFieldBesideAList(JsonNode test) {
        return test.findValues("return_type").stream()
                .anyMatch(type -> type.path("id").asText().equals("STRUCT")
                        && type.findValuesAsText("id").stream().anyMatch(id -> id.matches("LIST|MAP")));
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
