package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.Sql;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Asks the child for files' columns, since footers may hold anything. Their types are as DuckDB reads them. */
final class FooterQuery {
    private static final Interner<StoredColumn> LAYOUTS = Interners.newWeakInterner();

    /** As a tree it takes ten times this, so a longer reply is asked for in parts. */
    private static final int MAX_REPLY_CHARS = 4 << 20;

    private static final int PARTS = 4;

    private FooterQuery() {}

    /** Hands on each file with its root. */
    static void run(List<TableFile> files, Sandbox sandbox, BiConsumer<TableFile, StoredColumn> found) {
        String reply =
                sandbox.runAside("""
                SELECT CASE WHEN len(#1) <= %1$d THEN #1 END FROM (SELECT to_json(list({nodes: nodes, signed: signed, files: files})) FROM (
                    SELECT nodes, list(file_name) AS files, file_name IN (
                        SELECT file_name FROM parquet_metadata([%2$s]) WHERE suffix(type, 'BYTE_ARRAY')
                            AND (stats_min NOTNULL AND stats_min_value ISNULL OR stats_max NOTNULL AND stats_max_value ISNULL)
                    ) AS signed FROM (
                        SELECT file_name, list({
                            name: name, id: field_id, type: duckdb_type, kind: converted_type,
                            repeated: repetition_type = 'REPEATED', children: num_children} ORDER BY column_id) AS nodes
                        FROM parquet_schema([%2$s]) GROUP BY file_name)
                    GROUP BY nodes, signed))""".formatted(MAX_REPLY_CHARS, Sql.list(files, file -> Sql.string(file.input()))));
        if (reply.isEmpty() && files.size() == 1) {
            throw Failure.TOO_LARGE.because("the list of columns takes over 4 MiB in "
                    + files.getFirst().location());
        }
        if (reply.isEmpty()) {
            Lists.partition(files, Math.ceilDiv(files.size(), PARTS)).forEach(part -> run(part, sandbox, found));
            return;
        }
        Map<String, StoredColumn> byInput = new HashMap<>();
        for (JsonNode layout : Sql.json(reply)) {
            StoredColumn columns = StoredColumn.of(
                    layout.path("nodes").valueStream().map(FooterQuery::node).toList());
            StoredColumn root =
                    LAYOUTS.intern(layout.path("signed").asBoolean() ? FooterBounds.signed(columns) : columns);
            layout.path("files").forEach(input -> byInput.put(input.asText(), root));
        }
        files.forEach(file -> found.accept(file, Objects.requireNonNull(byInput.get(file.input()))));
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
