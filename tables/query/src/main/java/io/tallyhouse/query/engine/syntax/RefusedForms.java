package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Rare forms that the pinned DuckDB answers wrongly. Each is refused with the way round it. */
public final class RefusedForms {
    /** A key or a field can have that name too. */
    private static final Pattern BARE_NUMERIC =
            Pattern.compile("(?i)\\b(numeric|decimal|dec)(\\s*[\\[,)]|\\s+array\\b|\\s*\"\\s*([,}\\]]|$))");

    private RefusedForms() {}

    static void check(JsonNode node, Respelling text) {
        checkCall(node);
        if (SyntaxTree.type(node.path("from_table")).equals("JOIN")) {
            // Its WITH queries, which are in a map, have their own FROM clauses.
            node.valueStream()
                    .filter(clause -> !clause.has("map"))
                    .flatMap(SyntaxTree::parts)
                    .forEach(part -> checkStar(part, node.path("from_table")));
        }
        refuseIf(
                node.path("export_state").asBoolean()
                        && SyntaxTree.function(node).matches("approx_(quantile|top_k)"),
                "EXPORT_STATE of approx_quantile or approx_top_k; aggregate the rows in one step");
        refuseIf(
                node.path("key_targets")
                        .valueStream()
                        .anyMatch(key -> SyntaxTree.function(key).matches("(arg_?)?(min|max)(_by)?")
                                && key.path("arguments").size()
                                        > (SyntaxTree.function(key).matches("min|max") ? 1 : 2)),
                "the n least or greatest values in USING KEY; use list, and sort it afterwards");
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
        refuseIf(
                SyntaxTree.type(node).equals("RECURSIVE_CTE_NODE") && definesARecurringQuery(node.path("right")),
                "a query that reads recurring, inside the recursive part of another; define it before that one");
        refuseIf(
                SyntaxTree.type(node).startsWith("COMPARE_")
                        && SyntaxTree.strings(node).anyMatch(constant -> constant.matches("[1-3]\\d{38}"))
                        && Stream.of("left", "right", "input")
                                .anyMatch(side ->
                                        SyntaxTree.function(node.path(side)).matches("[-+*]")),
                "arithmetic that is compared with an integer of 39 digits; compare the column itself with the constant");
    }

    private static void checkCall(JsonNode call) {
        switch (SyntaxTree.function(call)) {
            case "lag", "lead" ->
                refuseIf(
                        call.has("arg_orders") && call.path("ignore_nulls").asBoolean(),
                        "lag or lead with both its own ORDER BY and IGNORE NULLS; put the ORDER BY inside OVER");
            case "rank", "percent_rank" ->
                refuseIf(
                        call.has("arg_orders")
                                && (!call.path("start").asText().equals("UNBOUNDED_PRECEDING")
                                        || call.path("end").asText().contains("PRECEDING")),
                        "a rank with its own ORDER BY in a frame whose start moves, or that ends before its row; count the lesser rows with a join");
            case "json_group_array", "json_group_object", "variant_group_array" ->
                refuseIf(
                        call.has("arg_orders"),
                        SyntaxTree.function(call)
                                + " with its own ORDER BY over a window; put the ORDER BY inside OVER, or use to_json of a list");
            case "regexp_extract" ->
                refuseIf(
                        call.at("/arguments/3/expression/literal/text").asText().contains("k")
                                && call.at("/arguments/2")
                                        .findValuesAsText("kind")
                                        .contains("STRING"),
                        "regexp_extract with both names and the option k; extract each group by its number");
            case "from_json", "from_json_strict", "json_transform", "json_transform_strict" ->
                refuseIf(
                        call.has("arguments")
                                && SyntaxTree.strings(SyntaxTree.arguments(call).getLast())
                                        .anyMatch(BARE_NUMERIC.asPredicate()),
                        "a bare numeric in a structure of JSON; " + Numerics.GIVE_A_SCALE);
            case "arg_min_nulls_last", "arg_max_nulls_last" ->
                refuseIf(true, SyntaxTree.function(call) + "; use first(value ORDER BY key NULLS LAST)");
            case "quantile", "quantile_cont", "quantile_disc" -> {
                JsonNode order = call.at("/order_bys/orders/0");
                refuseIf(
                        SyntaxTree.type(order).equals("DESCENDING")
                                && call.path("arguments").size() == 2
                                && (SyntaxTree.function(call).equals("quantile")
                                        || !order.findValues("column_names")
                                                .equals(call.at("/arguments/0").findValues("column_names"))),
                        "this quantile in descending order; use percentile_disc or percentile_cont WITHIN GROUP");
            }
            case "strptime", "try_strptime" -> {
                refuseIf(
                        SyntaxTree.strings(call).anyMatch(format -> format.contains("%z") && format.contains("%Z")),
                        "a format that has both %z and %Z; cut the zone's name off the text");
                refuseIf(
                        call.has("arguments")
                                && SyntaxTree.strings(SyntaxTree.arguments(call).getLast())
                                                .filter(format -> format.contains("%"))
                                                .map(format -> format.contains("%z"))
                                                .distinct()
                                                .count()
                                        > 1,
                        "formats of which only some have %z; use coalesce over one try_strptime for each");
            }
            default -> {}
        }
    }

    private static void checkStar(JsonNode part, JsonNode from) {
        String counted = part.at("/arguments/0/expression/relation_name").asText();
        refuseIf(
                SyntaxTree.function(part).equals("count")
                        && !counted.isEmpty()
                        && joins(from).anyMatch(join -> mayKeepARowOfNulls(join, has(from, counted) ? counted : "")),
                "count(t.*) behind this outer join; count a column of t that is never NULL");
        if (part.path("columns").asBoolean()) {
            List<JsonNode> stars = SyntaxTree.parts(part.path("expr"))
                    .filter(inner -> SyntaxTree.type(inner).equals("STAR"))
                    .toList();
            refuseIf(
                    stars.stream()
                            .anyMatch(star -> star.has("relation_name")
                                    || joins(from)
                                            .anyMatch(join -> join.path("join_type")
                                                            .asText()
                                                            .equals("FULL")
                                                    && !join.has("condition"))),
                    "COLUMNS with a lambda over t.*, or over a FULL JOIN with USING; put it or the join in a subquery");
        }
    }

    /**
     * DuckDB takes a row that has only NULLs for one that an outer join made up. No such row passes a comparison of its columns.
     *
     * @param table empty for a struct, which can be all NULL in any row
     */
    private static boolean mayKeepARowOfNulls(JsonNode join, String table) {
        String kind = join.path("join_type").asText();
        if (table.isEmpty() || !kind.matches("LEFT|RIGHT")) {
            return kind.matches("LEFT|RIGHT|FULL") && (table.isEmpty() || has(join, table));
        }
        return has(join.path(kind.equals("LEFT") ? "right" : "left"), table)
                && join.has("condition")
                && !failsOnNulls(join.path("condition"), table);
    }

    private static boolean failsOnNulls(JsonNode test, String table) {
        JsonNode names = test.path("column_names");
        if (!names.isEmpty()) {
            // A bare name may be another table's.
            return names.valueStream()
                    .limit(names.size() - 1)
                    .anyMatch(name -> Ascii.equalsIgnoreCase(name.asText(), table));
        }
        if (SyntaxTree.type(test).equals("CONJUNCTION_OR")) {
            return test.path("children").valueStream().allMatch(term -> failsOnNulls(term, table));
        }
        return !SyntaxTree.type(test).matches(".*(DISTINCT_FROM|IS_NULL|COALESCE|CASE_EXPR|SUBQUERY)")
                && test.valueStream().anyMatch(part -> failsOnNulls(part, table));
    }

    private static Stream<JsonNode> joins(JsonNode from) {
        return SyntaxTree.parts(from).filter(part -> part.has("join_type"));
    }

    private static boolean has(JsonNode from, String table) {
        return from.has("join_type")
                ? has(from.path("left"), table) || has(from.path("right"), table)
                : Ascii.equalsIgnoreCase(
                        from.path("alias").asText(from.path("table_name").asText()), table);
    }

    /** The parser reads {@code 5 + ~2 & 12} as {@code 5 + (~2 & 12)}. */
    private static boolean isMisgrouped(JsonNode bitwise, Respelling text) {
        return SyntaxTree.function(bitwise.at("/arguments/0/expression")).equals("~")
                && Stream.of("+", "-", "*", "/", "%").anyMatch(sign -> text.follows(bitwise, sign));
    }

    private static boolean definesARecurringQuery(JsonNode query) {
        List<String> defined = query.findValuesAsText("key");
        return query.findParents("schema_name").stream()
                .anyMatch(table -> table.path("schema_name").asText().equalsIgnoreCase("recurring")
                        && defined.stream().anyMatch(table.path("table_name").asText()::equalsIgnoreCase));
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
