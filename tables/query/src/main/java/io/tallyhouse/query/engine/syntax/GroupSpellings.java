package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** DuckDB's faults in telling which group a position, an alias or an expression means. */
final class GroupSpellings {
    private static final Set<String> MEANINGLESS =
            Set.of(Respelling.START, Respelling.LENGTH, "alias", "qualified_name");

    private GroupSpellings() {}

    static void respell(JsonNode select, Respelling text) {
        if (select.path("group_sets").size() > 1) {
            refuseTwoSpellings(select);
            keepRepeatsEqual(select, text);
        } else {
            putAliasesFirst(select, text);
        }
        refuseNumbersAsNames(select);
        if (select.path("group_sets").valueStream().filter(JsonNode::isEmpty).count() > 1
                && !select.has("group_expressions")) {
            throw Failure.UNSUPPORTED.because("DuckDB loses rows if all grouping sets are empty; use UNION ALL");
        }
    }

    static void keepRepeatsEqual(JsonNode select, Respelling text) {
        if (select.path("group_sets").size() > 1) {
            select.path("group_expressions")
                    .valueStream()
                    .filter(text::hasChanged)
                    .forEach(text::replaceRepeats);
        }
    }

    /** Refuses a respelled query in which a group has become two. */
    static void requireSameGroups(JsonNode tree, String respelled, UnaryOperator<String> duckDb) {
        int groups = count(tree);
        RefusedForms.refuseIf(
                groups > 0 && groups != count(Sql.json(duckDb.apply(References.treeOf(respelled)))),
                "grouping sets that write one group in two ways; use its alias");
    }

    /** How many groups the statement's grouping sets have. */
    private static int count(JsonNode tree) {
        return Streams.stream(Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree))
                .filter(select -> select.path("group_sets").size() > 1)
                .mapToInt(select -> select.path("group_expressions").size())
                .sum();
    }

    /** An alias that follows its own position comes to mean the number 42, which it does not if it is named first. */
    private static void putAliasesFirst(JsonNode select, Respelling text) {
        Map<String, JsonNode> aliased = aliased(select);
        List<JsonNode> fromFirstPosition = Streams.stream(select.path("group_expressions"))
                .dropWhile(group -> position(group) == 0)
                .toList();
        List<String> aliases = fromFirstPosition.stream()
                .map(GroupSpellings::bareName)
                .filter(aliased::containsKey)
                .toList();
        if (!aliases.isEmpty()) {
            JsonNode first = fromFirstPosition.getFirst();
            text.replace(first, "(%s, %d)".formatted(Sql.list(aliases, Sql::name), position(first)));
        }
    }

    /** DuckDB files a group under its place in the select list, counted from zero, as if that were an alias. */
    private static void refuseNumbersAsNames(JsonNode select) {
        List<JsonNode> items = select.path("select_list").valueStream().toList();
        Map<String, JsonNode> aliased = aliased(select);
        List<String> places = select.path("group_expressions")
                .valueStream()
                .map(group -> aliased.containsKey(bareName(group))
                        ? items.indexOf(aliased.get(bareName(group)))
                        : position(group) - 1)
                .filter(place -> place >= 0)
                .map(String::valueOf)
                .toList();
        if (SyntaxTree.parts(select).map(GroupSpellings::bareName).anyMatch(places::contains)) {
            throw Failure.UNSUPPORTED.because("DuckDB confuses a name such as \"0\" with a group that is given by its"
                    + " position or alias; use another name, or group by the expression");
        }
    }

    /** DuckDB takes two spellings of one group for two groups, and shows NULL in the sets that have the other one. */
    private static void refuseTwoSpellings(JsonNode select) {
        Map<String, JsonNode> aliased = aliased(select);
        // Such a name is also a column's, and in GROUP BY it means the column.
        aliased.entrySet()
                .removeIf(item -> SyntaxTree.parts(item.getValue())
                        .anyMatch(part -> bareName(part).equals(item.getKey())));
        List<JsonNode> placed = select.path("select_list")
                .valueStream()
                .takeWhile(item -> SyntaxTree.parts(item)
                        .noneMatch(part -> SyntaxTree.type(part).equals("STAR")))
                .toList();
        List<JsonNode> groups = select.path("group_expressions").valueStream().toList();
        boolean hasOnlyPositions = groups.stream().allMatch(group -> position(group) > 0);
        List<String> tables = tablesIn(select.path("from_table"));
        List<JsonNode> meanings = new ArrayList<>();
        for (JsonNode group : groups) {
            boolean isBehindStar = position(group) > placed.size()
                    && placed.size() < select.path("select_list").size();
            JsonNode meant = position(group) > 0 && position(group) <= placed.size()
                    ? placed.get(position(group) - 1)
                    : aliased.getOrDefault(bareName(group), group);
            if ((isBehindStar && !hasOnlyPositions)
                    || meanings.stream().anyMatch(other -> mayBeSame(meant, other, tables))) {
                throw Failure.UNSUPPORTED.because(
                        "DuckDB gives wrong rows if GROUPING SETS, ROLLUP or CUBE name one group"
                                + " in two ways; use only its alias, only its position or only its expression, and write"
                                + " columns of one name always with their table or always without");
            }
            meanings.add(meant);
        }
    }

    /** The names by which columns can be qualified, in lower case. */
    static List<String> tablesIn(JsonNode tree) {
        return Stream.of("alias", "table_name", "function_name")
                .flatMap(field -> tree.findParents(field).stream()
                        .filter(named -> !named.has("class") || !field.equals("alias"))
                        .map(named -> Ascii.toLowerCase(named.path(field).asText())))
                .toList();
    }

    /** Whether two expressions differ only in that one leaves out a column's table. */
    static boolean mayBeSame(JsonNode one, JsonNode other, List<String> tables) {
        if (one.has("column_names") && other.has("column_names")) {
            return Streams.zip(namesFromLast(one).stream(), namesFromLast(other).stream(), Ascii::equalsIgnoreCase)
                            .allMatch(isSame -> isSame)
                    && !isFieldOfAnother(one, other, tables)
                    && !isFieldOfAnother(other, one, tables);
        }
        if (one.has("column_names") || other.has("column_names")) {
            return List.of(SyntaxTree.type(one), SyntaxTree.type(other)).contains("POSITIONAL_REFERENCE");
        }
        if (one.has("literal")) {
            return one.path("literal").equals(other.path("literal"));
        }
        if (one.isArray()) {
            return one.size() == other.size()
                    && IntStream.range(0, one.size())
                            .allMatch(index -> mayBeSame(one.path(index), other.path(index), tables));
        }
        return (one.isObject() || other.isContainerNode())
                ? one.getNodeType() == other.getNodeType()
                        && Streams.concat(Streams.stream(one.fieldNames()), Streams.stream(other.fieldNames()))
                                .distinct()
                                .allMatch(field -> MEANINGLESS.contains(field)
                                        || mayBeSame(one.path(field), other.path(field), tables))
                : Ascii.equalsIgnoreCase(one.asText(), other.asText());
    }

    /** Beside {@code k}, {@code s.k} is the same column only if {@code s} is a table. */
    private static boolean isFieldOfAnother(JsonNode longer, JsonNode shorter, List<String> tables) {
        int shared = shorter.path("column_names").size();
        return longer.path("column_names").size() > shared
                && namesFromLast(longer).subList(1, shared + 1).stream()
                        .map(Ascii::toLowerCase)
                        .noneMatch(name -> tables.contains(name) || name.startsWith("unnamed_subquery"));
    }

    private static List<String> namesFromLast(JsonNode column) {
        return column.path("column_names")
                .valueStream()
                .map(JsonNode::asText)
                .toList()
                .reversed();
    }

    private static Map<String, JsonNode> aliased(JsonNode select) {
        Map<String, JsonNode> items = new HashMap<>();
        select.path("select_list")
                .forEach(item -> items.put(Ascii.toLowerCase(item.path("alias").asText()), item));
        items.remove("");
        return items;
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
