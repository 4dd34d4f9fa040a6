package io.tallyhouse.query.engine.statement;

import static io.tallyhouse.query.engine.syntax.RefusedForms.refuseIf;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.JoinBarriers;
import io.tallyhouse.query.engine.syntax.SyntaxTree;
import java.util.Set;

/** Keeps one statement, with its views, away from the operators that give wrong rows in the pinned DuckDB. */
final class FaultyPlans {
    private static final Set<String> BLIND_TO_COLLATIONS =
            Set.of("approx_count_distinct", "approx_top_k", "entropy", "histogram", "mode");

    private final Sandbox sandbox;
    private boolean collates;
    private boolean quantifiesAnOrder;
    private boolean countsValues;
    private boolean testsEnds;
    private boolean subtractsRows;
    private boolean filtersByDraws;
    private boolean unnests;

    FaultyPlans(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void avoid(JsonNode tree) {
        collates |= collatesAValue(tree);
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree)) {
            if (!node.isObject()) {
                continue;
            }
            if (node.path("join_type").asText().matches("SEMI|ANTI")) {
                avoidRangeJoin(node);
            }
            if (JoinBarriers.isOne(node)) {
                sandbox.need(
                        "filter_pushdown",
                        "a subquery in an outer join's ON, with another join after it, in this statement; move that subquery into FROM");
            }
            quantifiesAnOrder |= node.path("comparison_type").asText().contains("THAN");
            countsValues |= BLIND_TO_COLLATIONS.contains(SyntaxTree.function(node));
            testsEnds |= SyntaxTree.function(node).matches("prefix|suffix|ends_with");
            subtractsRows |= node.path("setop_type").asText().matches("EXCEPT|INTERSECT");
            filtersByDraws |= node.has("where_clause") && SyntaxTree.draws(node.path("where_clause"));
            unnests |= SyntaxTree.function(node).equals("unnest");
        }
        // The tree does not show which values a collation reaches.
        refuseIf(
                collates && quantifiesAnOrder,
                "< or > with ANY or ALL in a statement that has COLLATE; compare with the subquery's min or max, or use EXISTS");
        refuseIf(
                collates && countsValues,
                "approx_count_distinct, approx_top_k, entropy, histogram or mode in a statement that has COLLATE; use GROUP BY, or lower()");
        refuseIf(collates && testsEnds, "prefix, suffix or ends_with in a statement that has COLLATE; use LIKE");
        if ((collates && subtractsRows) || (filtersByDraws && unnests)) {
            // It would filter the rows before they are matched, or before they are multiplied.
            sandbox.leaveOut("filter_pushdown");
        }
    }

    private static boolean collatesAValue(JsonNode node) {
        String type = node.path("type").asText();
        return type.equals("COLLATE")
                || (!type.equals("ORDER_MODIFIER") && Iterables.any(node, FaultyPlans::collatesAValue));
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
