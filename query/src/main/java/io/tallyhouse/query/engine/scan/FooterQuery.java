package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.Sql;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks the child for files' columns, since footers may hold anything. Their types are as DuckDB reads them. */
final class FooterQuery {
    private static final Interner<StoredColumn> LAYOUTS = Interners.newWeakInterner();

    private FooterQuery() {}

    /** Returns each input's root. */
    static Map<String, StoredColumn> run(List<TableFile> files, Sandbox sandbox) {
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
            StoredColumn root = LAYOUTS.intern(StoredColumn.of(
                    layout.path("nodes").valueStream().map(FooterQuery::node).toList()));
            layout.path("files").forEach(input -> byInput.put(input.asText(), root));
        }
        return byInput;
    }

    private static StoredColumn.Node node(JsonNode node) {
        return new StoredColumn.Node(
                node.path("name").asText(),
                node.hasNonNull("id") ? node.get("id").asInt() : null,
                node.path("type").asText(),
                node.path("kind").asText(),
                node.path("repeated").asBoolean(),
                node.path("children").asInt());
    }
}
