package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.Failure;
import java.util.stream.Stream;

/** Rare forms that the pinned DuckDB answers wrongly. Each is refused with the way round it. */
public final class RefusedForms {
    private RefusedForms() {}

    static void check(JsonNode node, Respelling text) {
        checkCall(node);
        refuseIf(
                SyntaxTree.function(node).matches("&|\\||<<|>>") && isMisgrouped(node, text),
                "a ~ between an arithmetic and a bitwise operator; add parentheses");
        refuseIf(
                node.path("ref_type").asText().equals("ASOF")
                        && node.path("join_type").asText().matches("RIGHT|FULL"),
                "an ASOF RIGHT or FULL JOIN; use ASOF JOIN or ASOF LEFT JOIN, and add the right side's other rows with UNION ALL");
        refuseIf(
                node.path("is_percentage").asBoolean()
                        && node.path("method").asText().equals("Reservoir"),
                "a reservoir sample of a percentage; use bernoulli, or give a number of rows");
        refuseIf(
                SyntaxTree.type(node).equals("RECURSIVE_CTE_NODE") && limitsAUnion(node.path("right")),
                "a LIMIT or OFFSET beside a UNION in the recursive part of a WITH query; use QUALIFY with row_number");
    }

    private static void checkCall(JsonNode call) {
        switch (SyntaxTree.function(call)) {
            case "lag", "lead" ->
                refuseIf(
                        call.has("arg_orders") && call.path("ignore_nulls").asBoolean(),
                        "lag or lead with both its own ORDER BY and IGNORE NULLS; put the ORDER BY inside OVER");
            case "rank", "percent_rank" ->
                refuseIf(
                        call.has("arg_orders") && !call.path("start").asText().equals("UNBOUNDED_PRECEDING"),
                        "a rank with its own ORDER BY in a frame whose start moves; count the lesser rows with a join");
            case "arg_min_nulls_last", "arg_max_nulls_last" ->
                refuseIf(true, SyntaxTree.function(call) + "; use first(value ORDER BY key NULLS LAST)");
            case "strptime", "try_strptime" ->
                refuseIf(
                        call.has("arguments")
                                && SyntaxTree.strings(SyntaxTree.arguments(call).getLast())
                                                .filter(format -> format.contains("%"))
                                                .map(format -> format.contains("%z"))
                                                .distinct()
                                                .count()
                                        > 1,
                        "formats of which only some have %z; use coalesce over one try_strptime for each");
            default -> {}
        }
    }

    /** The parser reads {@code 5 + ~2 & 12} as {@code 5 + (~2 & 12)}. */
    private static boolean isMisgrouped(JsonNode bitwise, Respelling text) {
        return SyntaxTree.function(bitwise.at("/arguments/0/expression")).equals("~")
                && Stream.of("+", "-", "*", "/", "%").anyMatch(sign -> text.follows(bitwise, sign));
    }

    private static boolean limitsAUnion(JsonNode query) {
        return query.findValuesAsText("setop_type").contains("UNION")
                && query.findValuesAsText("type").contains("LIMIT_MODIFIER");
    }

    public static void refuseIf(boolean isFaulty, String formAndWayRound) {
        if (isFaulty) {
            throw Failure.UNSUPPORTED.because("DuckDB gives wrong rows for " + formAndWayRound);
        }
    }
}
