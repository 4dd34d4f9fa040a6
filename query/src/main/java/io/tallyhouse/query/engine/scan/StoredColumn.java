package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.Sql;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A column as a Parquet file has it, or at the root all of them.
 *
 * @param type as DuckDB reads it, or STRUCT, LIST or MAP
 * @param children a struct's fields, a list's element, or a map's key and value
 */
record StoredColumn(String name, @Nullable Integer id, String type, List<StoredColumn> children) {
    static final String STRUCT = "STRUCT";
    static final String LIST = "LIST";
    static final String MAP = "MAP";

    private static final int MAX_DEPTH = 200;
    private static final Interner<StoredColumn> LAYOUTS = Interners.newWeakInterner();

    /** The child reads the footers, since they may hold anything. Returns each input's root. */
    static Map<String, StoredColumn> of(List<TableFile> files, Sandbox sandbox) {
        JsonNode layouts = Sql.json(sandbox.runAside("""
                SELECT to_json(list({nodes: nodes, files: files})) FROM (
                    SELECT nodes, list(file_name) AS files FROM (
                        SELECT file_name, list({
                            name: name, id: field_id, type: duckdb_type, kind: converted_type,
                            repeated: repetition_type = 'REPEATED', children: num_children} ORDER BY column_id) AS nodes
                        FROM parquet_schema([%s]) GROUP BY file_name)
                    GROUP BY nodes)""".formatted(Sql.list(files, file -> Sql.string(file.input())))));
        Map<String, StoredColumn> byInput = new HashMap<>();
        for (JsonNode layout : layouts) {
            Iterator<JsonNode> nodes = layout.path("nodes").iterator();
            StoredColumn root = LAYOUTS.intern(new StoredColumn("", null, STRUCT, fields(nodes.next(), nodes, 0)));
            layout.path("files").forEach(input -> byInput.put(input.asText(), root));
        }
        return byInput;
    }

    private static List<StoredColumn> fields(JsonNode group, Iterator<JsonNode> nodes, int depth) {
        if (depth > MAX_DEPTH) {
            throw Failure.UNSUPPORTED.because("a file's columns are nested over %d deep".formatted(MAX_DEPTH));
        }
        List<StoredColumn> fields = new ArrayList<>();
        for (int left = group.path("children").asInt(); left > 0; left--) {
            JsonNode node = nodes.next();
            StoredColumn field = read(node, nodes, depth + 1);
            boolean isEntry = group.path("kind").asText().matches("LIST|MAP|MAP_KEY_VALUE");
            // Parquet's oldest form of a list is a bare repeated field.
            fields.add(
                    node.path("repeated").asBoolean() && !isEntry
                            ? new StoredColumn(field.name, field.id, LIST, List.of(field))
                            : field);
        }
        return List.copyOf(fields);
    }

    private static StoredColumn read(JsonNode node, Iterator<JsonNode> nodes, int depth) {
        String name = node.path("name").asText();
        Integer id = node.hasNonNull("id") ? node.get("id").asInt() : null;
        List<StoredColumn> children = fields(node, nodes, depth);
        String kind = children.size() == 1 ? node.path("kind").asText() : "";
        if (kind.equals(LIST)) {
            StoredColumn entry = children.getFirst();
            boolean wrapsElement =
                    entry.children.size() == 1 && !entry.name.equals("array") && !entry.name.equals(name + "_tuple");
            return new StoredColumn(name, id, LIST, wrapsElement ? entry.children : children);
        }
        if (kind.startsWith(MAP) && children.getFirst().children.size() == 2) {
            return new StoredColumn(name, id, MAP, children.getFirst().children);
        }
        return new StoredColumn(name, id, children.isEmpty() ? node.path("type").asText() : STRUCT, children);
    }
}
