package io.tallyhouse.gateway.writes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.gateway.http.Json;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** A commit's body without the orders that mean nothing. A writer that rebuilds it from maps and sets cannot keep those. */
final class CanonicalCommit {
    private CanonicalCommit() {}

    static JsonNode of(JsonNode body) {
        ObjectNode sorted = withSortedFields(body);
        sortList(sorted, "add-files", file -> file.path("file-path").asText());
        sortList(sorted, "remove-files", JsonNode::asText);
        return sorted;
    }

    private static ObjectNode withSortedFields(JsonNode object) {
        Map<String, JsonNode> fields = new TreeMap<>();
        JsonNode keys = object.path("keys");
        JsonNode values = object.path("values");
        // Iceberg writes a file's statistics as two lists.
        if (object.size() == 2 && keys.isArray() && values.isArray() && keys.size() == values.size()) {
            for (int index = 0; index < keys.size(); index++) {
                fields.put(keys.get(index).asText(), values.get(index));
            }
        } else {
            object.properties().forEach(field -> fields.put(field.getKey(), nested(field.getValue())));
        }
        return Json.object().setAll(fields);
    }

    private static JsonNode nested(JsonNode value) {
        if (value.isArray()) {
            return Json.array()
                    .addAll(value.valueStream().map(CanonicalCommit::nested).toList());
        }
        return value.isObject() ? withSortedFields(value) : value;
    }

    private static void sortList(ObjectNode body, String field, Function<JsonNode, String> key) {
        if (body.get(field) instanceof ArrayNode list) {
            body.putArray(field)
                    .addAll(list.valueStream().sorted(Comparator.comparing(key)).toList());
        }
    }
}
