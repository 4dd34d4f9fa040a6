package io.tallyhouse.query.engine.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.query.engine.syntax.References.Reference;
import io.tallyhouse.query.engine.syntax.References.Splice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which of a query's tables it asks for their {@link RowNumbers}. DuckDB's views have no hidden columns, so those tables get a
 * plain one, and each {@code *} over them is made to leave it out.
 */
public final class NumberedTables {
    private static final String COLUMN = Sql.name(RowNumbers.NAME);

    private final SqlTokens query;
    private final Map<Long, Reference> byLocation;
    private final Predicate<Reference> hidesNumbers;
    private final Set<Reference> numbered = new HashSet<>();
    private final List<Splice> exclusions = new ArrayList<>();

    /** @param hidesNumbers false for a view, and for a table with a column of that name */
    public NumberedTables(
            SqlTokens query, JsonNode tree, List<Reference> references, Predicate<Reference> hidesNumbers) {
        this.query = query;
        this.byLocation = Maps.uniqueIndex(references, Reference::location);
        this.hidesNumbers = hidesNumbers;
        if (mayBeIn(query.source())) {
            nodes(List.of(tree))
                    .filter(node -> SyntaxTree.type(node).equals("SELECT_NODE"))
                    .forEach(this::read);
        }
    }

    public static boolean mayBeIn(String sql) {
        return Ascii.toLowerCase(sql).contains(RowNumbers.NAME);
    }

    public boolean has(Reference table) {
        return numbered.contains(table);
    }

    public List<Splice> exclusions() {
        return exclusions;
    }

    private void read(JsonNode select) {
        List<JsonNode> joined = ImmutableList.copyOf(
                Traverser.<JsonNode>forTree(from -> SyntaxTree.type(from).equals("JOIN")
                                ? List.of(from.path("left"), from.path("right"))
                                : List.of())
                        .depthFirstPreOrder(select.path("from_table")));
        Set<String> qualifiers = qualifiers(select, joined);
        Set<String> aliases = new LinkedHashSet<>();
        for (JsonNode table : joined) {
            Reference reference = byLocation.get(table.path("query_location").asLong(-1));
            String alias = Ascii.toLowerCase(
                    table.path("alias").asText(table.path("table_name").asText()));
            if (SyntaxTree.type(table).equals("BASE_TABLE")
                    && reference != null
                    && (qualifiers.contains("") || qualifiers.contains(alias))
                    && hidesNumbers.test(reference)) {
                numbered.add(reference);
                aliases.add(alias);
            }
        }
        if (!aliases.isEmpty()) {
            refuseIf(
                    joined.stream()
                            .anyMatch(join -> join.path("ref_type").asText().equals("NATURAL")),
                    "a NATURAL JOIN");
            SyntaxTree.parts(select.path("select_list")).forEach(part -> {
                refuseIf(part.path("class").asText().equals("POSITIONAL_REFERENCE"), "a column's position");
                if (SyntaxTree.type(part).equals("STAR")) {
                    exclude(part, aliases);
                }
            });
        }
    }

    /** What stands before the column's name wherever this query's tables are in scope; empty for the bare name. */
    private static Set<String> qualifiers(JsonNode select, List<JsonNode> joined) {
        Stream<JsonNode> clauses = select.propertyStream()
                .filter(clause -> !Set.of("cte_map", "from_table").contains(clause.getKey()))
                .map(Map.Entry::getValue);
        return nodes(Stream.concat(clauses, joined.stream().map(join -> join.path("condition")))
                        .toList())
                .map(node -> node.path("column_names"))
                .filter(names ->
                        Ascii.equalsIgnoreCase(names.path(names.size() - 1).asText(), RowNumbers.NAME))
                .map(names -> Ascii.toLowerCase(names.path(names.size() - 2).asText()))
                .collect(Collectors.toSet());
    }

    private void exclude(JsonNode star, Set<String> aliases) {
        refuseIf(star.path("columns").asBoolean(), "COLUMNS");
        String relation = Ascii.toLowerCase(star.path("relation_name").asText());
        if (!relation.isEmpty() && !aliases.contains(relation)) {
            return;
        }
        String columns = relation.isEmpty() ? Sql.list(aliases, alias -> Sql.name(alias) + "." + COLUMN) : COLUMN;
        byte[] source = query.source().getBytes(UTF_8);
        long location = star.path("query_location").asLong(-1);
        refuseIf(location < 0 || location >= source.length, "a query with no SELECT");
        SqlTokens tokens = query.at(new String(source, 0, (int) location, UTF_8).length());
        while (!relation.isEmpty() && !tokens.peek("*")) {
            tokens.value();
        }
        refuseIf(!tokens.accept("*"), "a query with no SELECT");
        int start = tokens.offset();
        if (tokens.accept("EXCLUDE")) {
            columns += ", " + (tokens.peek("(") ? tokens.parenthesized().text() : Sql.name(tokens.identifier()));
        }
        exclusions.add(new Splice(start, tokens.offset(), " EXCLUDE (%s) ".formatted(columns)));
    }

    private static Stream<JsonNode> nodes(List<JsonNode> roots) {
        return Streams.stream(Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(roots));
    }

    private static void refuseIf(boolean condition, String form) {
        if (condition) {
            throw Failure.UNSUPPORTED.because(
                    "%s cannot be used beside %s; select that column in a subquery".formatted(form, RowNumbers.NAME));
        }
    }
}
