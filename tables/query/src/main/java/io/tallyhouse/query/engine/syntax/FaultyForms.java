package io.tallyhouse.query.engine.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tallyhouse.model.Failure;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Respells the forms that the pinned DuckDB answers wrongly. See journal/bugs/sql-inherits-duckdbs-wrong-answers.md. */
public final class FaultyForms {
    /** The functions that draw random numbers. */
    public static final List<String> DRAWS = List.of("random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid");

    private static final String START = "query_location";
    private static final String LENGTH = "query_location_length";

    /** The tree counts bytes. */
    private final byte[] source;

    private final NavigableMap<Integer, String> insertions = new TreeMap<>();

    private FaultyForms(SqlTokens query) {
        this.source = query.source().getBytes(UTF_8);
    }

    /** The query's own text, if it has no such form. */
    public static String respelled(SqlTokens query, JsonNode tree) {
        FaultyForms forms = new FaultyForms(query);
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree)) {
            if (node.path("group_sets").size() > 1) {
                refuseTwoSpellings(node);
            } else if (node.has("group_expressions")) {
                forms.putAliasesFirst(node);
            }
            if (node.has("select_list")) {
                Stream.of("where_clause", "having", "qualify").map(node::path).forEach(forms::hideTestsOfDraws);
            }
        }
        return forms.text();
    }

    private String text() {
        StringBuilder text = new StringBuilder();
        int copied = 0;
        for (Map.Entry<Integer, String> insertion : insertions.entrySet()) {
            text.append(new String(source, copied, insertion.getKey() - copied, UTF_8))
                    .append(insertion.getValue());
            copied = insertion.getKey();
        }
        return text + new String(source, copied, source.length - copied, UTF_8);
    }

    private void wrap(JsonNode expression, String before, String after) {
        if (expression.has(LENGTH)) {
            int start = expression.path(START).asInt();
            insertions.merge(start, before, String::concat);
            insertions.merge(start + expression.path(LENGTH).asInt(), after, String::concat);
        }
    }

    /** An alias that follows its own position comes to mean the number 42, which it does not if it is named first. */
    private void putAliasesFirst(JsonNode select) {
        Map<String, JsonNode> aliased = aliased(select);
        List<JsonNode> fromFirstPosition = Streams.stream(select.path("group_expressions"))
                .dropWhile(group -> position(group) == 0)
                .toList();
        List<String> aliases = fromFirstPosition.stream()
                .map(FaultyForms::bareName)
                .filter(aliased::containsKey)
                .toList();
        if (!aliases.isEmpty()) {
            wrap(fromFirstPosition.getFirst(), " (" + Sql.list(aliases, Sql::name) + ", ", ")");
        }
    }

    /** DuckDB takes two spellings of one group for two groups, and shows NULL in the sets that have the other one. */
    private static void refuseTwoSpellings(JsonNode select) {
        Map<String, JsonNode> aliased = aliased(select);
        // Such a name is also a column's, and in GROUP BY it means the column.
        aliased.entrySet()
                .removeIf(item ->
                        parts(item.getValue()).anyMatch(part -> bareName(part).equals(item.getKey())));
        Set<JsonNode> meanings = new HashSet<>();
        for (JsonNode group : select.path("group_expressions")) {
            JsonNode meant = position(group) > 0
                    ? select.path("select_list").path(position(group) - 1)
                    : aliased.getOrDefault(bareName(group), group);
            if (!meant.isMissingNode() && !meanings.add(withoutPlaces(meant))) {
                throw Failure.UNSUPPORTED.because(
                        "DuckDB gives wrong rows if GROUPING SETS, ROLLUP or CUBE name one group"
                                + " in two ways; use only its alias, only its position or only its expression");
            }
        }
    }

    /** From {@code x = draw}, DuckDB derives more tests, and each draws again. It leaves an operand alone. */
    private void hideTestsOfDraws(JsonNode test) {
        switch (test.path("type").asText()) {
            case "CONJUNCTION_AND", "CONJUNCTION_OR", "OPERATOR_NOT" ->
                test.path("children").forEach(this::hideTestsOfDraws);
            case "COMPARE_EQUAL", "COMPARE_NOTEQUAL" -> hideIfItDraws(test);
            default -> {}
        }
    }

    private void hideIfItDraws(JsonNode test) {
        if (parts(test)
                .anyMatch(part -> DRAWS.contains(
                        Ascii.toLowerCase(part.path("function_name").asText())))) {
            wrap(test, " (", ") > false ");
        }
    }

    /** All of an expression but its subqueries. */
    private static Stream<JsonNode> parts(JsonNode expression) {
        return Streams.stream(Traverser.<JsonNode>forTree(parent -> parent.has("node") ? List.of() : parent)
                .depthFirstPreOrder(expression));
    }

    private static Map<String, JsonNode> aliased(JsonNode select) {
        Map<String, JsonNode> items = new HashMap<>();
        select.path("select_list")
                .forEach(item -> items.put(Ascii.toLowerCase(item.path("alias").asText()), item));
        items.remove("");
        return items;
    }

    private static JsonNode withoutPlaces(JsonNode expression) {
        JsonNode copy = expression.deepCopy();
        strip(copy);
        return copy;
    }

    private static void strip(JsonNode node) {
        if (node instanceof ObjectNode object) {
            object.remove(List.of(START, LENGTH, "alias"));
        }
        node.forEach(FaultyForms::strip);
    }

    /** In lower case. Empty for any other expression. */
    private static String bareName(JsonNode expression) {
        JsonNode names = expression.path("column_names");
        return names.size() == 1 ? Ascii.toLowerCase(names.path(0).asText()) : "";
    }

    /** Zero for any other expression. */
    private static int position(JsonNode group) {
        return group.at("/literal/kind").asText().equals("INTEGER")
                ? group.at("/literal/text").asInt()
                : 0;
    }
}
