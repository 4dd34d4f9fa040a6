package io.tallyhouse.query.engine.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.ImmutableList;
import java.util.List;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * The tables that a query of {@code information_schema} can be about, so that no other's columns are fetched. It knows one
 * shape, which is what tools send: a lone SELECT from one view, whose WHERE compares names with constants.
 */
record WantedNames(List<JsonNode> conditions) {
    static final WantedNames ALL = new WantedNames(List.of());

    static WantedNames of(JsonNode tree) {
        JsonNode select = tree.at("/statements/0/node");
        JsonNode from = select.path("from_table");
        JsonNode where = select.path("where_clause");
        boolean isPlain = tree.findValues("table_name").size() == 1
                && from.path("schema_name").asText().equalsIgnoreCase("information_schema")
                && !from.has("column_name_alias");
        if (!isPlain) {
            return ALL;
        }
        return new WantedNames(
                where.path("type").asText().equals("CONJUNCTION_AND")
                        ? ImmutableList.copyOf(where.path("children"))
                        : List.of(where));
    }

    boolean allows(TableIdentifier name) {
        return conditions.stream()
                .allMatch(condition ->
                        allows(condition, "table_schema", name.namespace().toString())
                                && allows(condition, "table_name", name.name()));
    }

    private static boolean allows(JsonNode condition, String column, String value) {
        List<JsonNode> terms = switch (condition.path("type").asText()) {
            case "COMPARE_EQUAL" -> List.of(condition.path("left"), condition.path("right"));
            case "COMPARE_IN" -> ImmutableList.copyOf(condition.path("children"));
            default -> List.of(MissingNode.getInstance());
        };
        JsonNode names = terms.getFirst().path("column_names");
        return !names.path(names.size() - 1).asText().equalsIgnoreCase(column)
                || terms.stream()
                        .skip(1)
                        .anyMatch(term -> !term.at("/literal/kind").asText().equals("STRING")
                                || term.at("/literal/text").asText().equals(value));
    }
}
