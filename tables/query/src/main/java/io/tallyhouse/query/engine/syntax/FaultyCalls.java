package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Respells the calls that DuckDB gets wrong, and that no macro can stand in for, since a macro takes no FILTER. */
public final class FaultyCalls {
    /** Each passes a value on: unless its type matches the pattern, a double has spoilt it as a quantile, or it is -infinity. */
    public static final List<String> MACROS = List.of("""
            CREATE MACRO tallyhouse_unless(pattern, value) AS [value][CASE WHEN typeof(value) SIMILAR TO pattern THEN error(
                'DuckDB gives wrong rows if a struct is unnested beside DISTINCT, or under such an order; '
                || 'unnest it in a subquery') ELSE 1 END]""", """
            CREATE MACRO tallyhouse_exact(value) AS CASE
                WHEN typeof(value) LIKE 'TIMESTAMP%' AND value::VARCHAR SIMILAR TO '.*[0-9]{5}-[0-9]{2}-.*' THEN tallyhouse_fail(value,
                    'DuckDB gives a wrong quantile between a time and an infinite one; use quantile_disc')
                WHEN typeof(value) NOT SIMILAR TO 'DECIMAL[(]1[678],.*' THEN value
                WHEN replace(value::VARCHAR, '.', '') SIMILAR TO '.*([1-9][0-9]|[4-9])[0-9]{15}.*' THEN tallyhouse_fail(value,
                    'DuckDB gives wrong last digits for a quantile of such long decimals; cast them to DECIMAL(38, n) first')
                ELSE value END""", """
            CREATE MACRO tallyhouse_bounded(value) AS CASE WHEN typeof(value) NOT SIMILAR TO '(DATE|TIMESTAMP).*' THEN value
                WHEN isinf(TRY_CAST(value AS DATE)) IS NOT FALSE AND value::VARCHAR LIKE '%-infinity%' THEN tallyhouse_fail(value,
                    'DuckDB gives a wrong quantile of times that include -infinity; use quantile_disc')
                ELSE value END""", """
            CREATE MACRO tallyhouse_bounded_once(value) AS
                list_transform([value], lambda tallyhouse_one: tallyhouse_bounded(tallyhouse_one))[1]""", """
            CREATE MACRO tallyhouse_exact_once(value) AS
                list_transform([value], lambda tallyhouse_one: tallyhouse_exact(tallyhouse_one))[1]""");

    private final Respelling text;
    /** Each aggregate of a PIVOT must stay one call. */
    private final Set<JsonNode> pivoted;

    FaultyCalls(Respelling text, JsonNode tree) {
        this.text = text;
        this.pivoted = tree.findValues("aggregates").stream()
                .flatMap(SyntaxTree::parts)
                .collect(Collectors.toSet());
    }

    void respell(JsonNode call) {
        switch (call.path("export_state").asBoolean() ? "" : SyntaxTree.function(call)) {
            case "approx_quantile" -> capQuantile(call);
            case "reservoir_quantile" -> takeExactQuantile(call);
            case "count_if", "countif" -> countNoneAsZero(call);
            case "median", "quantile_cont", "percentile_cont", "mad", "list_median", "list_mad" -> guardQuantile(call);
            case "list_aggregate", "list_aggr", "array_aggregate", "array_aggr", "aggregate" -> {
                if (SyntaxTree.strings(call.path("arguments"))
                        .anyMatch(name -> name.matches("(?i)median|mad|quantile_cont"))) {
                    guardQuantile(call);
                }
            }
            case "json_merge_patch" -> patchAnObject(call);
            case "date_diff", "datediff" -> countQuarters(call);
            case "strptime", "try_strptime" -> requireRealDay(call);
            default -> {}
        }
    }

    /** DuckDB numbers the columns before it spreads a struct over several. Only the type tells a struct from a list. */
    void guardUnnests(JsonNode query) {
        boolean ordersASetByExpression = query.has("setop_type")
                && query.path("modifiers").findValues("expression").stream()
                        .anyMatch(key -> key.path("column_names").size() > 1 || key.has("function_name"));
        if (ordersASetByExpression
                || (query.has("modifiers")
                        && SyntaxTree.parts(query.path("modifiers")).anyMatch(FaultyCalls::numbersColumns))) {
            guardUnnestsOf(query);
        }
    }

    private void guardUnnestsOf(JsonNode select) {
        select.path("children").forEach(this::guardUnnestsOf);
        for (JsonNode item : select.path("select_list")) {
            List<JsonNode> arguments = SyntaxTree.arguments(item);
            if (SyntaxTree.function(item).matches("unnest|unlist") && !arguments.isEmpty() && text.isAsWritten(item)) {
                String spread = arguments.size() == 1 ? "(?s)(STRUCT|TUPLE).*[)]" : "(?s)(STRUCT|TUPLE).*";
                text.replace(
                        arguments.getFirst(),
                        "tallyhouse_unless('%s', %s)".formatted(spread, text.operand(arguments.getFirst())));
            }
        }
    }

    private static boolean numbersColumns(JsonNode modifier) {
        return SyntaxTree.type(modifier).matches("COLLATE|POSITIONAL_REFERENCE")
                || (SyntaxTree.type(modifier).equals("DISTINCT_MODIFIER") && !modifier.has("distinct_on_targets"));
    }

    /** Halfway between the two infinities DuckDB finds 1970, which only the values can tell from a true result. */
    private void guardQuantile(JsonNode call) {
        String function = SyntaxTree.function(call);
        List<JsonNode> arguments = SyntaxTree.arguments(call);
        boolean isFirstArgument = arguments.size() > (function.endsWith("_cont") ? 1 : 0);
        JsonNode values = isFirstArgument ? arguments.getFirst() : call.at("/order_bys/orders/0/expression");
        boolean isChained = !isFirstArgument && call.has("schema");
        if (!isChained && !values.isMissingNode() && !values.has("literal")) {
            // A macro runs a subquery anew wherever it names its operand.
            String guard = values.findValue("subquery") == null ? "tallyhouse_bounded" : "tallyhouse_bounded_once";
            String bounded = "%s(%s)".formatted(guard, text.operand(values));
            // A small deviation does not show that its values were too long for a double.
            text.replace(values, function.endsWith("mad") ? "tallyhouse_exact_once(%s)".formatted(bounded) : bounded);
        }
        String guarded = isChained
                ? text.operand(call).replaceFirst("(?i)\\.\\s*" + function + "\\b", ".tallyhouse_bounded()$0")
                : text.operand(call);
        text.replace(call, "tallyhouse_exact(%s)".formatted(guarded));
    }

    /** DuckDB's digest starts with a maximum just above zero, and draws the top quantiles of negative values to it. */
    private void capQuantile(JsonNode call) {
        if (!call.has("arguments") || SyntaxTree.draws(call)) {
            return;
        }
        if (pivoted.contains(call)) {
            text.replace(call, text.callOf(call, "quantile_disc", 0));
            return;
        }
        boolean isList = SyntaxTree.parts(SyntaxTree.arguments(call).getLast())
                .anyMatch(part -> part.asText().matches("(?is)list.*|array.*|\\[.*"));
        String capped =
                isList ? "list_transform(%s, lambda tallyhouse_each: least(tallyhouse_each, %s))" : "least(%s, %s)";
        text.replace(call, capped.formatted(text.operand(call), text.callOf(call, "max", 1)));
    }

    /** DuckDB gives each thread's sample the same weight, however few rows it stands for. */
    private void takeExactQuantile(JsonNode call) {
        boolean isChained = !call.path("schema").asText("main").equalsIgnoreCase("main");
        boolean hasSampleSize = call.path("arguments").size() == (isChained ? 2 : 3);
        text.replace(call, text.callOf(call, "quantile_disc", hasSampleSize ? 1 : 0));
    }

    /** If any part of an interval is negative, DuckDB adds its hours to a TIMESTAMPTZ before its months. */
    void addPartsInOrder(JsonNode sum) {
        String sign = SyntaxTree.function(sum);
        List<JsonNode> terms = SyntaxTree.arguments(sum);
        if (terms.size() != 2 || !sign.matches("[-+]")) {
            return;
        }
        if (sign.equals("+") && isInterval(terms.getFirst())) {
            terms = terms.reversed();
        }
        // The tree gives a sum no length of its own.
        if (mayMixSigns(terms.getLast())
                && !isInterval(terms.getFirst())
                && SyntaxTree.parts(terms.getLast()).anyMatch(text::isAsWritten)) {
            String interval = text.operand(terms.getLast());
            String days = "(to_months((12 * year(%1$s) + month(%1$s))::INTEGER) + to_days(day(%1$s)::INTEGER))"
                    .formatted(interval);
            text.replace(
                    sum,
                    "(%1$s %2$s %3$s %2$s (%4$s - %3$s))"
                            .formatted(text.operand(terms.getFirst()), sign, days, interval));
        }
    }

    private static boolean mayMixSigns(JsonNode term) {
        return isInterval(term)
                && !SyntaxTree.draws(term)
                && (term.path("arguments").size() == 2
                        || term.at("/child/literal/text").asText().matches("(?s)(?=.*-).*\\p{Alpha}.*\\d.*"));
    }

    private static boolean isInterval(JsonNode term) {
        return term.at("/type_expr/type_name").asText().equalsIgnoreCase("interval")
                || SyntaxTree.function(term)
                        .matches("to_(year|quarter|month|week|day|hour|minute|(milli|micro)?second)s")
                || (SyntaxTree.function(term).matches("[-+]")
                        && SyntaxTree.arguments(term).stream().allMatch(FaultyCalls::isInterval));
    }

    /** DuckDB keeps a patch's nulls if what it patches is no object. An empty patch first makes it one. */
    private void patchAnObject(JsonNode call) {
        List<JsonNode> arguments = SyntaxTree.arguments(call);
        for (JsonNode patch : arguments.subList(arguments.size() > 1 ? 1 : 0, arguments.size())) {
            text.replace(text.withParentheses(patch), "'{}', " + text.operand(patch));
        }
    }

    private void countQuarters(JsonNode call) {
        if (call.at("/arguments/0/expression/literal/text").asText().matches("(?i)quarters?")) {
            text.replace(
                    call, "tallyhouse_quarters(%s)".formatted(Sql.list(SyntaxTree.arguments(call), text::operand)));
        }
    }

    /** With the day read as a second, the same text gives the first of its month. */
    private void requireRealDay(JsonNode call) {
        List<JsonNode> arguments = SyntaxTree.arguments(call);
        if (arguments.size() == 2
                && SyntaxTree.strings(arguments.getLast())
                        .anyMatch(format -> format.matches("(?s)(?=.*%-?d).*%[zZ].*"))) {
            String formats = text.operand(arguments.getLast());
            text.replace(
                    call,
                    "tallyhouse_%s(%s, %s, %s)"
                            .formatted(
                                    SyntaxTree.function(call),
                                    text.operand(arguments.getFirst()),
                                    formats,
                                    formats.replaceAll("%-?d", "%-S")));
        }
    }

    private void countNoneAsZero(JsonNode call) {
        if (!pivoted.contains(call)) {
            text.replace(call, "coalesce(%s, 0)".formatted(text.operand(call)));
        }
    }
}
