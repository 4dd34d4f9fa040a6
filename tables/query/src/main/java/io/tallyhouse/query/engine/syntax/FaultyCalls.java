package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Respells the calls that DuckDB gets wrong, and that no macro can stand in for, since a macro takes no FILTER. */
public final class FaultyCalls {
    /** Passes a value on, unless its type matches the pattern. */
    public static final String MACRO = """
            CREATE MACRO tallyhouse_unless(pattern, value) AS [value][CASE WHEN typeof(value) SIMILAR TO pattern THEN error(
                'DuckDB gives wrong rows if a struct is unnested beside DISTINCT, or an order by # or COLLATE; '
                || 'unnest it in a subquery') ELSE 1 END]""";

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
            case "count_if", "countif" -> countNoneAsZero(call);
            default -> {}
        }
    }

    /** DuckDB numbers the columns before it spreads a struct over several. Only the type tells a struct from a list. */
    void guardUnnests(JsonNode select) {
        if (SyntaxTree.parts(select.path("modifiers")).noneMatch(FaultyCalls::numbersColumns)) {
            return;
        }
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

    private void countNoneAsZero(JsonNode call) {
        if (!pivoted.contains(call)) {
            text.replace(call, "coalesce(%s, 0)".formatted(text.operand(call)));
        }
    }
}
