package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tallyhouse.model.catalog.RowNumbers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/** The columns that a SELECT can name which hold, or come from, the {@link RowNumbers} of a table. */
final class NumberScope {
    /** Which row they pick depends on their last argument, but their value does not. */
    private static final Pattern PICKS_A_ROW = Pattern.compile("arg_?(max|min).*|(max|min)_by");

    /**
     * @param source the table's UUID
     * @param isWhole it is the number itself, and nothing has yet chosen rows by it or by their count
     * @param isNew its rows have passed the source's offset
     */
    record Origin(String source, boolean isWhole, boolean isNew) {
        Origin partial() {
            return new Origin(source, false, isNew);
        }
    }

    /**
     * One entry of a FROM clause.
     *
     * @param table its own columns, unless it is a query; a table's numbers are in no {@code *}
     */
    record Relation(int position, String alias, Map<String, Origin> columns, Optional<Schema> table) {
        boolean mayHave(String name) {
            return table.map(schema -> schema.asStruct().caseInsensitiveField(name) != null)
                    .orElse(!name.equals(RowNumbers.NAME));
        }

        void change(UnaryOperator<Origin> change) {
            columns.replaceAll((_, origin) -> change.apply(origin));
        }
    }

    final List<Relation> relations = new ArrayList<>();

    /** What the SELECT gives, which its own conditions can name too. */
    final Map<String, Origin> selected = new HashMap<>();

    private final @Nullable NumberScope outer;

    NumberScope(@Nullable NumberScope outer) {
        this.outer = outer;
    }

    /** The references that decide an expression's value, other than by ranking the rows of each key. */
    static Stream<JsonNode> columnsIn(JsonNode expression) {
        return Streams.stream(Traverser.<JsonNode>forTree(NumberScope::deciding).depthFirstPreOrder(expression))
                .filter(part -> part.has("column_names"));
    }

    /** In lower case; empty for anything but a column. */
    static String nameOf(JsonNode column) {
        return part(column, 1);
    }

    /** DuckDB refuses a name that two relations have, so any that has it is the one. */
    Optional<Relation> ownerOf(JsonNode column) {
        String qualifier = part(column, 2);
        return relations.stream()
                .filter(each -> (qualifier.isEmpty() || qualifier.equals(each.alias()))
                        && each.columns().containsKey(nameOf(column)))
                .findFirst();
    }

    Optional<Origin> originOf(JsonNode column) {
        return ownerOf(column)
                .map(owner -> owner.columns().get(nameOf(column)))
                .or(() -> Optional.ofNullable(part(column, 2).isEmpty() ? selected.get(nameOf(column)) : null))
                .or(() -> Optional.ofNullable(outer).flatMap(scope -> scope.originOf(column)))
                .filter(_ -> column.has("column_names"));
    }

    /** Works out {@link #selected}. Of two columns with one name, an outer query sees the first. */
    void select(JsonNode list) {
        Set<String> taken = new HashSet<>();
        boolean followsStar = false;
        for (JsonNode item : list) {
            if (SyntaxTree.type(item).equals("STAR")) {
                passOn(item, taken);
                followsStar = true;
                continue;
            }
            String name = Ascii.toLowerCase(item.path("alias").asText(nameOf(item)));
            boolean isPlain = item.has("column_names")
                    && (!followsStar
                            || (relations.size() == 1 && !relations.getFirst().mayHave(name)));
            if (taken.add(name)) {
                columnsIn(item)
                        .flatMap(column -> originOf(column).stream())
                        .max(Comparator.comparing(Origin::isNew))
                        .ifPresent(origin -> selected.put(name, isPlain ? origin : origin.partial()));
            }
        }
    }

    private void passOn(JsonNode star, Set<String> taken) {
        String only = Ascii.toLowerCase(star.path("relation_name").asText());
        boolean isPlain = relations.size() == 1
                && star.propertyStream().noneMatch(field -> field.getKey().matches(".*_list|columns|expr"));
        for (Relation each : relations) {
            if (each.table().isEmpty() && (only.isEmpty() || only.equals(each.alias()))) {
                each.columns().forEach((name, origin) -> {
                    if (taken.add(name)) {
                        selected.put(name, isPlain ? origin : origin.partial());
                    }
                });
            }
        }
    }

    private static Iterable<JsonNode> deciding(JsonNode node) {
        if (node.has("node") || node.has("partitions") || SyntaxTree.type(node).equals("ORDER_MODIFIER")) {
            return List.of();
        }
        return PICKS_A_ROW.matcher(SyntaxTree.function(node)).matches()
                ? Iterables.limit(node.path("arguments"), 1)
                : node;
    }

    private static String part(JsonNode column, int fromEnd) {
        JsonNode names = column.path("column_names");
        return Ascii.toLowerCase(names.path(names.size() - fromEnd).asText());
    }
}
