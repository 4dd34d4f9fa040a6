package io.tallyhouse.query.engine.scan;

import static io.tallyhouse.query.engine.syntax.RefusedForms.refuseIf;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.SyntaxTree;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Mends or refuses the forms that DuckDB answers wrongly only for some types or scopes. A syntax tree can only raise the
 * suspicion. The plan settles it, as it is before the optimizer folds its constants.
 */
final class TypedForms {
    private static final int MAX_COMPARED = 16;

    private final Sandbox sandbox;
    private boolean isSuspect;
    private boolean comparesByValue;
    private int asofJoins;

    TypedForms(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void notice(JsonNode tree) {
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree)) {
            asofJoins += node.path("ref_type").asText().equals("ASOF") ? 1 : 0;
            if (SyntaxTree.function(node).matches("least|greatest")) {
                isSuspect = true;
                // Intervals that are compared are folded before there is any plan.
                if (node.findValue("column_names") == null && mentionsAnInterval(node)) {
                    compareByValue();
                }
            }
        }
    }

    boolean needsPlan() {
        return isSuspect || asofJoins > 0;
    }

    void avoid(JsonNode plan) {
        List<String> kinds = plan.findValuesAsText("type");
        // Such a join becomes a plain one, over a WITH query of its left side.
        refuseIf(
                Collections.frequency(kinds, "LOGICAL_ASOF_JOIN") < asofJoins
                        && plan.findValuesAsText("ctename").stream().anyMatch(name -> name.contains("delim")),
                "an ASOF JOIN whose right side reads its left; use JOIN LATERAL with ORDER BY and LIMIT 1");
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(plan)) {
            if (node.at("/qname/path/2").asText().matches("least|greatest")
                    && node.path("return_type").findValuesAsText("id").stream()
                            .anyMatch(id -> id.matches("INTERVAL|TIME WITH TIME ZONE"))) {
                compareByValue();
            }
        }
    }

    private static boolean mentionsAnInterval(JsonNode call) {
        return call.findValuesAsText("type_name").stream()
                        .anyMatch(name -> name.matches("(?i)interval|timetz|time with.*"))
                || call.findValuesAsText("function_name").stream().anyMatch(name -> name.matches("(?i)to_.*s|age"));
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
}
