package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** NOACCENT and NFC cut a text at a NUL, unless it is ASCII. No macro can stand in for a collation, so such a text is refused. */
public final class CutCollations {
    public static final String MACRO = """
            CREATE MACRO tallyhouse_uncut(value) AS CASE WHEN typeof(value) <> 'VARCHAR' THEN value
                WHEN contains(value::VARCHAR, chr(0)) AND strlen(value::VARCHAR) > length(value::VARCHAR)
                THEN tallyhouse_fail(value,
                    'DuckDB gives wrong rows for NOACCENT or NFC on a text that has a NUL; use strip_accents or nfc_normalize')
                ELSE value END""";

    private final Respelling text;

    /** These may name a column of the result, which they would not inside a call. */
    private final Set<JsonNode> sortKeys;

    CutCollations(Respelling text, JsonNode tree) {
        this.text = text;
        this.sortKeys = tree.findParents("collation").isEmpty()
                ? Set.of()
                : Streams.stream(Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree))
                        .flatMap(node ->
                                SyntaxTree.parts(node.path("modifiers")).filter(part -> !repeatsAnItem(part, node)))
                        .filter(part -> part.has("column_names")
                                || SyntaxTree.type(part).equals("POSITIONAL_REFERENCE"))
                        .collect(Collectors.toSet());
    }

    /** An order must be spelt as the group or the item that it repeats, and those are guarded. */
    private static boolean repeatsAnItem(JsonNode key, JsonNode query) {
        String name = lastName(key);
        return !name.isEmpty()
                && query.path("select_list")
                        .valueStream()
                        .noneMatch(
                                item -> name.equalsIgnoreCase(item.path("alias").asText()))
                && Stream.of("select_list", "group_expressions")
                        .flatMap(clause -> query.path(clause).valueStream())
                        .anyMatch(item -> cuts(item) && name.equalsIgnoreCase(lastName(item.path("child"))));
    }

    private static String lastName(JsonNode column) {
        JsonNode names = column.path("column_names");
        return names.path(names.size() - 1).asText();
    }

    void guard(JsonNode node) {
        if (cuts(node)) {
            guardOperand(node.path("child"));
        } else if (SyntaxTree.type(node).startsWith("COMPARE_")) {
            // The collation of one operand holds for all.
            List<JsonNode> operands = Stream.concat(
                            Stream.of("left", "right", "input", "lower", "upper")
                                    .map(node::path),
                            node.path("children").valueStream())
                    .filter(JsonNode::isObject)
                    .toList();
            if (operands.stream().anyMatch(CutCollations::cuts)) {
                operands.stream().filter(operand -> !operand.has("collation")).forEach(this::guardOperand);
            }
        }
    }

    /** A key that may name a column of the result is guarded where that column is made. */
    void guardSortKeys(JsonNode query) {
        if (sortKeys.isEmpty()) {
            return;
        }
        SyntaxTree.parts(query.path("modifiers"))
                .filter(part -> cuts(part) && sortKeys.contains(part.path("child")))
                .forEach(key -> guardSortKey(key.path("child"), query));
    }

    private void guardSortKey(JsonNode key, JsonNode query) {
        List<List<JsonNode>> lists = SharedTypes.selectLists(query).toList();
        int named = key.path("column_names").size() == 1
                ? Lists.transform(lists.getFirst(), SharedTypes::nameOf).lastIndexOf(SharedTypes.nameOf(key))
                : -1;
        int position = key.has("index") ? key.path("index").asInt() - 1 : named;
        boolean isOwn = query.has("select_list")
                && !key.has("index")
                && (named < 0 || !lists.getFirst().get(named).has("alias"));
        if (isOwn) {
            wrap(key);
            return;
        }
        RefusedForms.refuseIf(
                position < 0
                        || query.findValuesAsText("setop_type").stream().anyMatch(kind -> kind.endsWith("BY_NAME"))
                        || lists.stream()
                                .anyMatch(items -> items.size() <= position
                                        || items.subList(0, position + 1).stream()
                                                .anyMatch(SharedTypes::isStar)),
                "this order with NOACCENT or NFC, if a text has a NUL; put the query in a subquery, and order by its column's name");
        lists.stream()
                .map(items -> items.get(position))
                .filter(item -> !item.has("literal"))
                .forEach(this::wrapItem);
    }

    private void wrapItem(JsonNode item) {
        wrap(item);
        if (item.has("column_names") && !item.has("alias")) {
            text.alias(item, Sql.name(lastName(item)));
        }
    }

    /** A plan as it is bound shows where a collation reaches a text that no guard has seen. */
    public static void refuseUnguarded(JsonNode test) {
        if (!test.path("type").asText(test.path("comparison").asText()).startsWith("COMPARE_")) {
            return;
        }
        for (JsonNode operand : Iterables.concat(test, test.path("children"))) {
            JsonNode value = operand;
            boolean isCut = false;
            while (value.at("/qname/path/2").asText().matches("strip_accents|nfc_normalize|lower")) {
                isCut |= !value.at("/qname/path/2").asText().equals("lower");
                value = value.at("/children/0");
            }
            RefusedForms.refuseIf(
                    isCut
                            && !cuts(value.at("/return_type/type_info"))
                            && !value.has("value")
                            && !SyntaxTree.type(value).equals("CASE_EXPR")
                            && value.findValue("index") != null,
                    "a text that is compared with a subquery's column of NOACCENT or NFC, if it has a NUL; write COLLATE in the comparison");
        }
    }

    private void guardOperand(JsonNode operand) {
        if (!operand.has("literal") && !sortKeys.contains(operand)) {
            wrap(operand);
        }
    }

    private void wrap(JsonNode operand) {
        text.replace(operand, "tallyhouse_uncut(%s)".formatted(text.operand(operand)));
    }

    public static boolean cuts(JsonNode node) {
        return node.path("collation").asText().matches("(?i).*\\b(noaccent|nfc)\\b.*");
    }
}
