package io.tallyhouse.query.engine.syntax;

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
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Respells the forms that the pinned DuckDB answers wrongly. See journal/bugs/sql-inherits-duckdbs-wrong-answers.md. */
public final class FaultyForms {
    /** The functions that draw random numbers. */
    public static final List<String> DRAWS = List.of("random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid");

    private static final Pattern INFINITY = Pattern.compile("(?i)\\s*[+-]?inf(inity)?\\s*");

    private final Respelling text;
    private final RowComparisons rows;

    private FaultyForms(SqlTokens query) {
        this.text = new Respelling(query);
        this.rows = new RowComparisons(text);
    }

    /** The query's own text, if it has no such form. */
    public static String respelled(SqlTokens query, JsonNode tree) {
        FaultyForms forms = new FaultyForms(query);
        Traverser.<JsonNode>forTree(parent -> parent).depthFirstPostOrder(tree).forEach(forms::respell);
        return forms.text.text();
    }

    private void respell(JsonNode node) {
        if (node.path("group_sets").size() > 1) {
            refuseTwoSpellings(node);
        } else if (node.has("group_expressions")) {
            putAliasesFirst(node);
        }
        if (node.has("select_list")) {
            Stream.of("where_clause", "having", "qualify").map(node::path).forEach(this::hideTestsOfDraws);
        }
        if (text.isAsWritten(node)) {
            rows.respell(node);
            heedNullsInList(node);
            hideTestOfInfiniteDate(node);
        }
    }

    /** DuckDB reads {@code x IN [1, NULL]} as a call of {@code contains}, which passes over the NULL. */
    private void heedNullsInList(JsonNode call) {
        List<JsonNode> arguments = Nodes.arguments(call);
        if (!Nodes.function(call).equals("contains") || arguments.size() != 2) {
            return;
        }
        JsonNode list = Nodes.withoutCasts(arguments.getFirst());
        Iterable<JsonNode> items = Nodes.function(list).equals("list_value")
                ? Nodes.arguments(list)
                : Nodes.type(list).equals("ARRAY_CONSTRUCTOR") ? list.path("children") : List.of();
        if (Streams.stream(items).anyMatch(Nodes::mayBeNull) && text.follows(arguments.getFirst(), "IN")) {
            text.replaceTest(
                    call,
                    "(%s = ANY(%s))".formatted(text.operand(arguments.get(1)), text.operand(arguments.getFirst())));
        }
    }

    /** DuckDB turns {@code t::DATE = 'infinity'} into an AND of one term, which it then loses under an OR. */
    private void hideTestOfInfiniteDate(JsonNode test) {
        if (Nodes.type(test).matches("COMPARE_(NOT)?EQUAL")
                && Nodes.parts(test)
                        .anyMatch(part -> INFINITY.matcher(
                                        part.at("/literal/text").asText())
                                .matches())
                && Nodes.parts(test).anyMatch(part -> part.path("child").has("column_names"))) {
            hide(test);
        }
    }

    /** DuckDB's rules for tests leave an operand alone. */
    private void hide(JsonNode test) {
        text.replace(test, "(%s > false)".formatted(text.operand(test)));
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
            JsonNode first = fromFirstPosition.getFirst();
            text.replace(first, "(%s, %d)".formatted(Sql.list(aliases, Sql::name), position(first)));
        }
    }

    /** DuckDB takes two spellings of one group for two groups, and shows NULL in the sets that have the other one. */
    private static void refuseTwoSpellings(JsonNode select) {
        Map<String, JsonNode> aliased = aliased(select);
        // Such a name is also a column's, and in GROUP BY it means the column.
        aliased.entrySet()
                .removeIf(item -> Nodes.parts(item.getValue())
                        .anyMatch(part -> bareName(part).equals(item.getKey())));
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

    /** From {@code x = draw}, DuckDB derives more tests, and each draws again. */
    private void hideTestsOfDraws(JsonNode test) {
        switch (test.path("type").asText()) {
            case "CONJUNCTION_AND", "CONJUNCTION_OR", "OPERATOR_NOT" ->
                test.path("children").forEach(this::hideTestsOfDraws);
            case "COMPARE_EQUAL", "COMPARE_NOTEQUAL" -> hideIfItDraws(test);
            default -> {}
        }
    }

    private void hideIfItDraws(JsonNode test) {
        if (Nodes.draws(test)) {
            hide(test);
        }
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
            object.remove(List.of(Respelling.START, Respelling.LENGTH, "alias"));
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
