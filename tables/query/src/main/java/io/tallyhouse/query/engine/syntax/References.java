package io.tallyhouse.query.engine.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.graph.Traverser;
import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** Finds the tables that a query names, in DuckDB's syntax tree, and refuses anything but one plain query. */
public final class References {
    /**
     * A table in a FROM clause, with its alias and its AT clause.
     *
     * @param alias as written, with its column names, or empty
     * @param unit VERSION, TIMESTAMP or empty
     * @param moment the AT clause's expression
     * @param location that of its node in the syntax tree
     */
    public record Reference(Name name, String alias, String unit, String moment, int start, int end, long location) {}

    /** Text that takes the place of some of a query. */
    public record Splice(int start, int end, String text) {}

    /** The others read files, change settings, or run SQL that this check would not see. */
    private static final Set<String> TABLE_FUNCTIONS =
            Set.of("range", "generate_series", "unnest", "repeat", "json_each", "json_tree");

    /** DuckDB also takes INSERT, UPDATE, DELETE, MERGE and COPY in a WITH clause. */
    private static final Set<String> QUERIES = Set.of("SELECT_NODE", "SET_OPERATION_NODE");

    private final NavigableMap<Long, JsonNode> tablesByByteOffset = new TreeMap<>();

    /** The names of WITH queries, in lower case. */
    private final Multiset<String> inScope = HashMultiset.create();

    private References() {}

    /** The query that gives a statement's tree. */
    public static String treeOf(String sql) {
        return "SELECT json_serialize_sql(%s, skip_null := true, skip_empty := true, skip_default := true)"
                .formatted(Sql.string(UnusualSpaces.shield(sql) + sql));
    }

    /** Reads the answer to {@link #treeOf}, so that its places count from the start of the statement. */
    public static JsonNode parseTree(String sql, String answer) {
        JsonNode tree = Sql.json(answer);
        int shield = UnusualSpaces.shield(sql).length();
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).breadthFirst(tree)) {
            if (node.path("query_location").isInt() && node instanceof ObjectNode placed) {
                placed.put("query_location", node.path("query_location").asInt() - shield);
            }
        }
        int errorAt = tree.path("position").asInt(-1) - shield;
        if (errorAt >= 0 && sql.contains("\n") && tree instanceof ObjectNode error) {
            error.put("error_message", tree.path("error_message").asText() + ", in the line: " + lineAt(sql, errorAt));
        }
        return tree;
    }

    /** Not its number, since this text may be only a part of the user's. */
    private static String lineAt(String sql, int byteOffset) {
        byte[] bytes = sql.getBytes(UTF_8);
        int at = new String(bytes, 0, Math.min(byteOffset, bytes.length), UTF_8).length();
        String rest = sql.substring(sql.lastIndexOf('\n', at - 1) + 1);
        return Ascii.truncate(rest.lines().findFirst().orElse("").strip(), 200, "...");
    }

    public static void checkSyntax(JsonNode tree) {
        if (tree.path("error_type").asText().equals("parser")) {
            throw Failure.INVALID.because(
                    "Parser Error: " + tree.path("error_message").asText());
        }
    }

    /** In the order of the text. */
    public static List<Reference> in(SqlTokens query, JsonNode tree) {
        checkSyntax(tree);
        if (tree.path("statements").size() != 1) {
            throw Failure.UNSUPPORTED.because(
                    "this is not a query, or it is a PIVOT that does not list its values with IN");
        }
        References found = new References();
        found.walk(tree.get("statements"));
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

    /** The query with another name in place of each reference. */
    public static String replaced(String query, List<Reference> references, Function<Reference, String> names) {
        return replaced(query, references, names, List.of());
    }

    /** With other changes too. */
    public static String replaced(
            String query, List<Reference> references, Function<Reference, String> names, List<Splice> others) {
        List<Splice> all = new ArrayList<>(others);
        references.forEach(
                each -> all.add(new Splice(each.start(), each.end(), " " + names.apply(each) + " " + each.alias())));
        all.sort(Comparator.comparingInt(Splice::start));
        StringBuilder bound = new StringBuilder();
        int copied = 0;
        for (Splice splice : all) {
            bound.append(query, copied, splice.start()).append(splice.text());
            copied = splice.end();
        }
        return bound.append(query, copied, query.length()).toString();
    }

    private static Reference read(SqlTokens tokens, int location, JsonNode table) {
        // DuckDB's location of "x: t" is the alias's.
        SqlTokens prefix = tokens.copy();
        prefix.value();
        int start = prefix.accept(":") ? tokens.upTo(prefix).rest().getLast().end() : location;
        Name name = tokens.name();
        if (!name.last().equals(table.path("table_name").asText())) {
            throw Failure.UNSUPPORTED.because("cannot read the table name at " + name);
        }
        if (!table.has("at_clause")) {
            // Any alias stays where it is.
            return new Reference(
                    name,
                    "",
                    "",
                    "",
                    start,
                    tokens.offset(),
                    table.path("query_location").asLong());
        }
        String alias = tokens.until("AT (").text();
        tokens.expect("AT");
        SqlTokens clause = tokens.parenthesized();
        clause.identifier();
        clause.expect("= >");
        return new Reference(
                name,
                table.has("alias") ? alias : "AS " + Sql.name(name.last()),
                table.at("/at_clause/unit").asText(),
                clause.text(),
                start,
                tokens.offset(),
                table.path("query_location").asLong());
    }

    private void walk(JsonNode node) {
        JsonNode withQueries = node.at("/cte_map/map");
        for (JsonNode with : withQueries) {
            walk(with.path("value"));
            inScope.add(lowerCase(with.path("key")));
        }
        switch (node.path("type").asText()) {
            case "RECURSIVE_CTE_NODE" -> {
                walk(node.path("left"));
                inScope.add(lowerCase(node.path("cte_name")));
                walk(node.path("right"));
                inScope.remove(lowerCase(node.path("cte_name")));
                walk(node.path("modifiers"));
                walk(node.path("key_targets"));
            }
            case "BASE_TABLE" -> note(node);
            default -> walkChildren(node);
        }
        withQueries.forEach(with -> inScope.remove(lowerCase(with.path("key"))));
    }

    private void walkChildren(JsonNode node) {
        switch (node.path("type").asText()) {
            case "TABLE_FUNCTION" ->
                checkFunction(node.at("/function/function_name").asText());
            case "SHOW_REF" -> checkDescribes(node);
            default -> checkReads(node.path("type").asText());
        }
        if (SyntaxTree.function(node).equals("json_serialize_plan")) {
            throw Failure.FORBIDDEN.because("json_serialize_plan is not available; use EXPLAIN");
        }
        if (node.isArray()) {
            node.forEach(this::walk);
        }
        for (Map.Entry<String, JsonNode> field : node.properties()) {
            if (field.getValue().isContainerNode() && !field.getKey().equals("cte_map")) {
                walk(field.getValue());
            }
        }
    }

    private void note(JsonNode table) {
        String namespace = table.path("schema_name").asText();
        if (!(namespace.isEmpty() || namespace.equals("recurring"))
                || !inScope.contains(lowerCase(table.path("table_name")))) {
            tablesByByteOffset.put(table.path("query_location").asLong(Long.MAX_VALUE), table);
        } else if (table.has("at_clause")) {
            throw Failure.INVALID.because("a WITH query has no snapshots; put the AT clause on its tables");
        }
    }

    private static String lowerCase(JsonNode name) {
        return Ascii.toLowerCase(name.asText());
    }

    private static void checkReads(String kind) {
        if (kind.endsWith("_NODE") && !QUERIES.contains(kind)) {
            throw Failure.UNSUPPORTED.because("a WITH clause can hold only queries");
        }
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
