package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.graph.Traverser;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.sandbox.Sandbox;

/** Keeps a statement away from the two join operators that lose rows in the pinned DuckDB, optimized or not. */
final class FaultyJoins {
    private FaultyJoins() {}

    static void avoid(JsonNode tree, Sandbox sandbox) {
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree)) {
            switch (node.path("join_type").asText()) {
                case "RIGHT", "FULL" -> refuseAsOf(node);
                case "SEMI", "ANTI" -> avoidRangeJoin(node, sandbox);
                default -> {}
            }
        }
    }

    private static void refuseAsOf(JsonNode join) {
        if (join.path("ref_type").asText().equals("ASOF")) {
            throw Failure.UNSUPPORTED.because("DuckDB loses unmatched rows in an ASOF RIGHT or FULL JOIN;"
                    + " use ASOF JOIN or ASOF LEFT JOIN, and add the right side's other rows with UNION ALL");
        }
    }

    /** The fault needs two bounds and a third term. The setting lasts for the statement, and spares joins by equality. */
    private static void avoidRangeJoin(JsonNode join, Sandbox sandbox) {
        JsonNode condition = join.path("condition");
        int bounds = condition.findValuesAsText("type").stream()
                .mapToInt(type -> type.contains("BETWEEN") ? 2 : type.contains("THAN") ? 1 : 0)
                .sum();
        if (bounds >= 2 && !condition.path("type").asText().equals("COMPARE_BETWEEN")) {
            sandbox.post("SET nested_loop_join_threshold = " + Long.MAX_VALUE);
        }
    }
}
