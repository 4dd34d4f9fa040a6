package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.syntax.References.Reference;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table that is read at a snapshot, or with its row numbers, is not in its own schema in the child. So {@code app.users.id} would
 * pass over it, and mean an outer query's row.
 */
public final class QualifiedColumns {
    private QualifiedColumns() {}

    public static void refuseOver(List<Reference> moved, JsonNode tree) {
        for (Reference reference : moved) {
            String table = reference.name().last();
            boolean isPassedOver = nodes(tree)
                    .filter(select -> SyntaxTree.parts(select.path("from_table"))
                            .anyMatch(from -> from.has("table_name")
                                    && !from.has("alias")
                                    && from.path(Respelling.START).asLong(-1) == reference.location()))
                    .flatMap(QualifiedColumns::nodes)
                    .anyMatch(node -> hasAsLaterPart(node.path("column_names"), reference.name()));
            RefusedForms.refuseIf(
                    isPassedOver,
                    "a column with its schema over a table that has AT or row numbers; write %s.column, or use an alias"
                            .formatted(table));
        }
    }

    /** In {@code users.users.id}, the second part is a struct. */
    private static boolean hasAsLaterPart(JsonNode names, Name table) {
        return IntStream.range(1, names.size() - 1)
                .anyMatch(at -> Ascii.equalsIgnoreCase(names.path(at).asText(), table.last())
                        && (table.isQualified()
                                ? Ascii.toLowerCase(names.path(at - 1).asText())
                                        .endsWith(
                                                Ascii.toLowerCase(table.parent().last()))
                                : !Ascii.equalsIgnoreCase(names.path(at - 1).asText(), table.last())));
    }

    private static Stream<JsonNode> nodes(JsonNode tree) {
        return Streams.stream(Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree));
    }
}
