package io.tallyhouse.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.Failure;
import java.util.List;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Bounds a tenant's columns before they become a {@link org.apache.iceberg.Schema}. That builds every column's full name, so
 * one long name over many fields would take their product in memory before any later check could refuse it.
 */
public final class SchemaLimits {
    public static final int MAX_COLUMNS = 10_000;

    private static final int MAX_NAME_BYTES = 1024;

    private int columns;

    private SchemaLimits() {}

    /** Anything malformed is left for the parser to name. */
    public static void check(JsonNode schema) {
        new SchemaLimits().visit(schema, 0);
    }

    public static void check(List<NestedField> columns) {
        new SchemaLimits().visit(columns, 0);
    }

    public static void checkName(String name) {
        var _ = new SchemaLimits().count(name, 0);
    }

    private void visit(JsonNode type, int prefixBytes) {
        for (JsonNode field : type.path("fields")) {
            visit(field.path("type"), count(field.path("name").asText(), prefixBytes));
        }
        for (String part : List.of("element", "key", "value")) {
            if (type.has(part)) {
                visit(type.get(part), count(part, prefixBytes));
            }
        }
    }

    private void visit(List<NestedField> fields, int prefixBytes) {
        for (NestedField field : fields) {
            int bytes = count(field.name(), prefixBytes);
            if (field.type().isNestedType()) {
                visit(field.type().asNestedType().fields(), bytes);
            }
        }
    }

    /** Returns the bytes that come before the names of the column's own fields. */
    private int count(String name, int prefixBytes) {
        int bytes = prefixBytes + name.getBytes(UTF_8).length;
        if (bytes > MAX_NAME_BYTES) {
            throw Failure.INVALID.because(
                    "a column's name has at most %d bytes, with its parents' names and dots".formatted(MAX_NAME_BYTES));
        }
        if (++columns > MAX_COLUMNS) {
            throw Failure.INVALID.because("a schema has 1 to %d columns, nested ones included".formatted(MAX_COLUMNS));
        }
        return bytes + 1;
    }
}
