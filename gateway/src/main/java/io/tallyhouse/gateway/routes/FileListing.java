package io.tallyhouse.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.primitives.Ints;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;

/** One page of a snapshot's files, with the schema and specs that it takes to read them. */
public record FileListing(Tables tables, Paging paging) {
    /**
     * @param listing tells this listing's page tokens from another's
     * @param snapshot asked only for the first page; empty means the head
     */
    Response page(Request request, String listing, TableRef table, Supplier<OptionalLong> snapshot) {
        String filter = request.query("filter").orElse("");
        if (!filter.isEmpty()) {
            // The shard's parser recurses, so the nesting is bounded here.
            Json.parse(filter.getBytes(UTF_8), "the filter");
        }
        String scope = Paging.scope(request, listing);
        FileScan.Builder scan = FileScan.newBuilder().setFilterJson(filter).setLimit(Paging.pageSize(request));
        request.queryNumber("filter-schema-id").ifPresent(id -> scan.setFilterSchemaId(Ints.saturatedCast(id)));
        paging.position(request, scope)
                .map(bytes -> TablePosition.decode(bytes).within(table))
                .ifPresentOrElse(
                        position -> scan.setSnapshotId(position.snapshotId()).setPageToken(position.shardToken()),
                        () -> snapshot.get().ifPresent(scan::setSnapshotId));
        FilePage page = tables.files(table, scan.build());
        // Read after the files, so that it knows the spec of each.
        TableLayout layout =
                tables.layout(table.id(), tables.head(TableRef.byId(table.id())).getDefinitionVersion());
        return Response.streamed(json -> {
            json.writeStartObject();
            json.writeNumberField("snapshot-id", page.getSnapshotId());
            writeLayout(layout, json);
            writeFiles(
                    "data-files", page.getFilesList().stream().filter(FileListing::isData), table.id(), layout, json);
            writeFiles(
                    "delete-files",
                    page.getFilesList().stream().filter(file -> !isData(file)),
                    table.id(),
                    layout,
                    json);
            if (!page.getNextPageToken().isEmpty()) {
                TablePosition next = new TablePosition(table.id(), page.getSnapshotId(), page.getNextPageToken());
                json.writeStringField("next-page-token", paging.token(scope, next.encode()));
            }
            json.writeEndObject();
        });
    }

    private static void writeLayout(TableLayout layout, JsonGenerator json) throws IOException {
        json.writeFieldName("schema");
        SchemaParser.toJson(layout.schema(), json);
        json.writeArrayFieldStart("partition-specs");
        for (PartitionSpec spec : layout.specs().values()) {
            PartitionSpecParser.toJson(spec, json);
        }
        json.writeEndArray();
    }

    private static void writeFiles(
            String field, Stream<FileEntry> files, TableId table, TableLayout layout, JsonGenerator json)
            throws IOException {
        json.writeArrayFieldStart(field);
        for (FileEntry file : files.toList()) {
            FileJson.write(table, layout, file, json);
        }
        json.writeEndArray();
    }

    private static boolean isData(FileEntry file) {
        return file.getKind() == FileKind.DATA;
    }
}
