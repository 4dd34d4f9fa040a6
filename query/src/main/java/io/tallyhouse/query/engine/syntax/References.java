package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.Sets;
import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finds the tables that a query names, in DuckDB's syntax tree, and refuses anything but one plain query. */
public final class References {
    /**
     * A table in a FROM clause, with its alias and its AT clause.
     *
     * @param alias as written, with its column names, or empty
     * @param unit VERSION, TIMESTAMP or empty
     * @param moment the AT clause's expression
     */
    public record Reference(Name name, String alias, String unit, String moment, int start, int end) {}

    /** The others read files, change settings, or run SQL that this check would not see. */
    private static final Set<String> TABLE_FUNCTIONS =
            Set.of("range", "generate_series", "unnest", "repeat", "json_each", "json_tree");

    private final NavigableMap<Long, JsonNode> tablesByByteOffset = new TreeMap<>();

    private References() {}

    /** The query that gives a statement's tree. */
    public static String treeOf(String sql) {
        return "SELECT json_serialize_sql(%s, skip_null := true, skip_empty := true, skip_default := true)"
                .formatted(Sql.string(sql));
    }

    public static void checkSyntax(JsonNode tree) {
        if (tree.path("error_type").asText().equals("parser")) {
            throw Failure.INVALID.because(
                    "Parser Error: " + tree.path("error_message").asText());
        }
    }

    /** In the order of the text. */
    public static List<Reference> in(Tokens query, JsonNode tree) {
        checkSyntax(tree);
        if (tree.path("statements").size() != 1) {
            throw Failure.UNSUPPORTED.because(
                    "this is not a query, or it is a PIVOT that does not list its values with IN");
        }
        References found = new References();
        found.walk(tree.get("statements"), Set.of());
        List<Reference> references = new ArrayList<>();
        String source = query.source();
        int offset = 0;
        long bytes = 0;
        for (var table : found.tablesByByteOffset.entrySet()) {
            while (bytes < table.getKey() && offset < source.length()) {
                int after = source.offsetByCodePoints(offset, 1);
                bytes += Utf8.encodedLength(source.substring(offset, after));
                offset = after;
            }
            references.add(read(query.at(offset), offset, table.getValue()));
        }
        return references;
    }

    private static Reference read(Tokens tokens, int start, JsonNode table) {
        Name name = tokens.name();
        if (!name.last().equals(table.path("table_name").asText())) {
            throw Failure.UNSUPPORTED.because("cannot read the table name at " + name);
        }
        if (!table.has("at_clause")) {
            // Any alias stays where it is.
            return new Reference(name, "", "", "", start, tokens.offset());
        }
        String alias = tokens.until("AT (").text();
        tokens.expect("AT");
        Tokens clause = tokens.parenthesized();
        clause.identifier();
        clause.expect("= >");
        return new Reference(
                name,
                table.has("alias") ? alias : "AS " + Sql.name(name.last()),
                table.at("/at_clause/unit").asText(),
                clause.text(),
                start,
                tokens.offset());
    }

    /** @param defined the names of the WITH queries that are in scope, in lower case */
    private void walk(JsonNode node, Set<String> defined) {
        Set<String> scope = defined;
        for (JsonNode with : node.at("/cte_map/map")) {
            walk(with.path("value"), scope);
            scope = with(scope, with.path("key"));
        }
        switch (node.path("type").asText()) {
            case "RECURSIVE_CTE_NODE" -> {
                walk(node.path("left"), scope);
                walk(node.path("right"), with(scope, node.path("cte_name")));
                return;
            }
            case "BASE_TABLE" -> {
                note(node, scope);
                return;
            }
            case "TABLE_FUNCTION" ->
                checkFunction(node.at("/function/function_name").asText());
            case "SHOW_REF" -> checkDescribes(node);
            default -> {}
        }
        for (JsonNode child : node) {
            if (child.isContainerNode() && !(child.has("map") && child.equals(node.get("cte_map")))) {
                walk(child, scope);
            }
        }
    }

    private void note(JsonNode table, Set<String> defined) {
        String namespace = table.path("schema_name").asText();
        boolean isLocal = (namespace.isEmpty() || namespace.equals("recurring"))
                && defined.contains(Ascii.toLowerCase(table.path("table_name").asText()));
        if (!isLocal) {
            tablesByByteOffset.put(table.path("query_location").asLong(Long.MAX_VALUE), table);
        }
    }

    private static Set<String> with(Set<String> defined, JsonNode name) {
        return Sets.union(defined, Set.of(Ascii.toLowerCase(name.asText()))).immutableCopy();
    }

    private static void checkFunction(String name) {
        if (!TABLE_FUNCTIONS.contains(Ascii.toLowerCase(name))) {
            throw Failure.FORBIDDEN.because("the table function %s is not available; these are: %s"
                    .formatted(name, String.join(", ", new TreeSet<>(TABLE_FUNCTIONS))));
        }
    }

    private static void checkDescribes(JsonNode show) {
        if (!show.has("query")) {
            throw Failure.UNSUPPORTED.because("SHOW cannot be used within a query");
        }
    }
}
