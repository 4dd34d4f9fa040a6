package io.tallyhouse.gateway.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.iceberg.commit.DefinitionLimits;
import io.tallyhouse.model.Failure;
import java.util.List;

/**
 * Bounds a schema while it is still JSON. Iceberg's parser builds every column's full name, so one long name over many
 * fields would take their product in memory before any later check could refuse it.
 */
final class SchemaShape {
    private static final int MAX_NAME_BYTES = 1024;

    private int columns;

    private SchemaShape() {}

    /** Anything malformed is left for the parser to name. */
    static void check(JsonNode schema) {
        new SchemaShape().visit(schema, 0);
    }

    private void visit(JsonNode type, int parentBytes) {
        for (JsonNode field : type.path("fields")) {
            column(field.path("name").asText(), field.path("type"), parentBytes);
        }
        for (String part : List.of("element", "key", "value")) {
            if (type.has(part)) {
                column(part, type.get(part), parentBytes);
            }
        }
    }

    private void column(String name, JsonNode type, int parentBytes) {
        int bytes = parentBytes + name.getBytes(UTF_8).length;
        if (bytes > MAX_NAME_BYTES) {
            throw Failure.INVALID.because(
                    "a column's name has at most %d bytes, with its parents' names and dots".formatted(MAX_NAME_BYTES));
        }
        if (++columns > DefinitionLimits.MAX_COLUMNS) {
            throw Failure.INVALID.because(
                    "a schema has 1 to %d columns, nested ones included".formatted(DefinitionLimits.MAX_COLUMNS));
        }
        visit(type, bytes + 1);
    }
}
