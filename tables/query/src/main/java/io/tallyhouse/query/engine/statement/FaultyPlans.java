package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.sandbox.Sandbox;

/** Keeps one statement, with its views, away from the operators that give wrong rows in the pinned DuckDB. */
final class FaultyPlans {
    private final Sandbox sandbox;
    private boolean collates;
    private boolean quantifiesAnOrder;

    FaultyPlans(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void avoid(JsonNode tree) {
        collates |= collatesAValue(tree);
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree)) {
            switch (node.path("join_type").asText()) {
                case "RIGHT", "FULL" -> refuseAsOf(node);
                case "SEMI", "ANTI" -> avoidRangeJoin(node);
                default -> {}
            }
            quantifiesAnOrder |= node.path("comparison_type").asText().contains("THAN");
        }
        // The tree does not show which values a collation reaches.
        if (collates && quantifiesAnOrder) {
            throw Failure.UNSUPPORTED.because(
                    "DuckDB gives wrong rows for < or > with ANY or ALL in a statement that has"
                            + " COLLATE; compare with the subquery's min or max, or use EXISTS");
        }
    }

    private static boolean collatesAValue(JsonNode node) {
        String type = node.path("type").asText();
        return type.equals("COLLATE")
                || (!type.equals("ORDER_MODIFIER") && Iterables.any(node, FaultyPlans::collatesAValue));
    }

    private static void refuseAsOf(JsonNode join) {
        if (join.path("ref_type").asText().equals("ASOF")) {
            throw Failure.UNSUPPORTED.because("DuckDB loses unmatched rows in an ASOF RIGHT or FULL JOIN;"
                    + " use ASOF JOIN or ASOF LEFT JOIN, and add the right side's other rows with UNION ALL");
        }
    }

    /** The fault needs two bounds and a third term. The setting lasts for the statement, and spares joins by equality. */
    private void avoidRangeJoin(JsonNode join) {
        JsonNode condition = join.path("condition");
        int bounds = condition.findValuesAsText("type").stream()
                .mapToInt(type -> type.contains("BETWEEN") ? 2 : type.contains("THAN") ? 1 : 0)
                .sum();
        if (bounds >= 2 && !condition.path("type").asText().equals("COMPARE_BETWEEN")) {
            sandbox.post("SET nested_loop_join_threshold = " + Long.MAX_VALUE);
        }
    }
}
