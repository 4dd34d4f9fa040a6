package io.tallyhouse.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.commit.Redefinitions;
import io.tallyhouse.data.columns.NameHistories;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.EncodedFilePage;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FilePages;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.ListedFilePage;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Gate;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.exceptions.ValidationException;

/** One page of a snapshot's files, with the schema and specs that it takes to read them. */
public record FilePageJson(Tables tables, Paging paging, Gate gate) {
    static final List<String> FILTER_OPTIONS = List.of("filter", "filter-schema-id");
    static final List<String> PAGE_OPTIONS =
            List.of("filter", "filter-schema-id", "rows-after", "statistics", "pageToken", "pageSize");

    private static final int MAX_PAGE_FILES = 10_000;
    private static final int MAX_TRIES_AT_HEAD = 5;

    /**
     * @param listing tells this listing's page tokens from another's
     * @param snapshot asked only for the first page; empty means the head
     */
    Response page(Request request, String listing, TableRef table, Supplier<OptionalLong> snapshot) {
        String scope = scope(request, listing);
        FileScan.Builder scan = paged(request);
        return laterPage(request, scope, table, scan)
                .orElseGet(() -> SnapshotChoice.following(
                        snapshot,
                        id -> id.isPresent()
                                ? read(request, scope, table, scan.clone().setSnapshotId(id.getAsLong()), id::getAsLong)
                                : readHead(request, scope, table, scan)));
    }

    /** The shard checks the pin as it lists. Its snapshot is asked for only if the filter does not fit today's columns. */
    Response pinnedPage(Request request, String listing, PinId pin, LongSupplier snapshot) {
        String scope = scope(request, listing);
        FileScan.Builder scan = paged(request).setPin(pin.number());
        TableRef table = TableRef.byId(pin.table());
        return laterPage(request, scope, table, scan).orElseGet(() -> read(request, scope, table, scan, snapshot));
    }

    /** The suffix tells these tokens from an earlier release's, which had no schema id. */
    private static String scope(Request request, String listing) {
        return Paging.scope(request, listing + "/2");
    }

    private FileScan.Builder paged(Request request) {
        if (request.query("rows-after").isPresent()) {
            gate.require(Change.ROW_NUMBERS);
        }
        return filtered(request)
                .setLimit(Paging.pageSize(request, MAX_PAGE_FILES))
                .setRowsAfter(request.queryNumber("rows-after").orElse(0L))
                .setWithoutStatistics(!request.queryFlag("statistics", true));
    }

    private Optional<Response> laterPage(Request request, String scope, TableRef table, FileScan.Builder scan) {
        return paging.position(request, scope).map(bytes -> {
            TablePosition position = TablePosition.decode(bytes).within(table);
            ByteString place = position.place();
            scan.setSnapshotId(position.snapshotId()).setPageToken(place.substring(Integer.BYTES));
            if (!scan.hasFilterSchemaId()) {
                scan.setFilterSchemaId(place.asReadOnlyByteBuffer().getInt());
            }
            return read(request, scope, table, scan, position::snapshotId);
        });
    }

    /** The caller named no snapshot, so it must not hear that one has expired while the table's columns changed. */
    private Response readHead(Request request, String scope, TableRef table, FileScan.Builder scan) {
        for (int tries = 0; tries < MAX_TRIES_AT_HEAD; tries++) {
            try {
                return read(request, scope, table, scan.clone(), () -> Long.MAX_VALUE);
            } catch (RequestException failure) {
                if (failure.failure() != Failure.EXPIRED) {
                    throw failure;
                }
            }
        }
        throw Failure.UNAVAILABLE.because("the table's definition keeps changing");
    }

    private Response read(Request request, String scope, TableRef table, FileScan.Builder scan, LongSupplier snapshot) {
        boolean atHead = !scan.hasSnapshotId() && !scan.hasPin();
        boolean choosesSchema = !scan.getFilterJson().isEmpty() && !scan.hasFilterSchemaId();
        EncodedFilePage page = choosesSchema
                ? byLikeliestSchema(table, scan, () -> layoutOf(table, snapshot.getAsLong(), atHead))
                : tables.encodedFiles(table, scan.build());
        // Read after the files, so that it knows the spec of each.
        TableLayout layout = layoutOf(table.id(), page, atHead);
        if (choosesSchema && layout.schema().schemaId() != scan.getFilterSchemaId()) {
            // The caller reads the filter by the reply's schema, which is not the one that chose these files.
            scan.setSnapshotId(page.getSnapshotId())
                    .setFilterSchemaId(layout.schema().schemaId());
            page = tables.encodedFiles(table, scan.build());
        }
        ByteString place =
                ByteString.copyFrom(Ints.toByteArray(scan.getFilterSchemaId())).concat(page.getNextPageToken());
        String nextToken = page.getNextPageToken().isEmpty()
                ? ""
                : paging.token(scope, new TablePosition(table.id(), page.getSnapshotId(), place).encode());
        return request.header("Accept")
                        .filter(types -> types.contains(FilePages.MEDIA_TYPE))
                        .isPresent()
                ? binary(table.id(), layout, page, nextToken)
                : json(table.id(), layout, FilePages.parse(page), nextToken);
    }

    static FileScan.Builder filtered(Request request) {
        String filter = request.query("filter").orElse("");
        if (!filter.isEmpty()) {
            // The shard's parser recurses, so the nesting is bounded here.
            Json.parse(filter.getBytes(UTF_8), "the filter");
        }
        FileScan.Builder scan = FileScan.newBuilder().setFilterJson(filter);
        request.queryNumber("filter-schema-id").ifPresent(id -> scan.setFilterSchemaId(Ints.saturatedCast(id)));
        return scan;
    }

    /** Sets the scan's schema. The caller must check it against the page's, since a cached one may be out of date. */
    private EncodedFilePage byLikeliestSchema(TableRef table, FileScan.Builder scan, Supplier<TableLayout> exact) {
        scan.setFilterSchemaId(
                tables.cachedLayout(table.id()).orElseGet(exact).schema().schemaId());
        try {
            return tables.encodedFiles(table, scan.build());
        } catch (RequestException failure) {
            if (failure.failure() != Failure.INVALID) {
                throw failure;
            }
            return tables.encodedFiles(
                    table,
                    scan.setFilterSchemaId(exact.get().schema().schemaId()).build());
        }
    }

    private TableLayout layoutOf(TableId table, EncodedFilePage page, boolean wasHead) {
        if (page.hasCurrentDefinition()) {
            TableLayout now = tables.layout(table, page.getCurrentDefinition());
            if (now.definition().getVersion() == page.getCurrentDefinition()
                    && !Definitions.isFromBeforeRedefinition(now.definition(), page.getSnapshotId())) {
                return now;
            }
        }
        return layoutOf(TableRef.byId(table), page.getSnapshotId(), wasHead);
    }

    /** @param wasHead just now, so the definition notes any replacement since, and the snapshot may have expired */
    private TableLayout layoutOf(TableRef table, long snapshotId, boolean wasHead) {
        Head head = tables.head(table);
        TableLayout now = tables.layout(table.id(), head.getDefinitionVersion());
        boolean isReplaced = wasHead
                ? Definitions.isFromBeforeRedefinition(now.definition(), snapshotId)
                : Redefinitions.cameAfter(tables, table.id(), now, snapshotId, head.getSnapshotId());
        return isReplaced ? asItWas(table.id(), now, snapshotId) : now;
    }

    private TableLayout asItWas(TableId table, TableLayout now, long snapshotId) {
        int schemaId = tables.snapshot(TableRef.byId(table), snapshotId).getSchemaId();
        Schema schema = TableRoutes.schema(tables, table, schemaId, now);
        Map<Integer, PartitionSpec> specs = new TreeMap<>();
        now.specs().forEach((id, spec) -> {
            try {
                specs.put(id, spec.toUnbound().bind(schema, true));
            } catch (IllegalArgumentException | ValidationException unfit) {
                // It was made for later columns, so none of the snapshot's files has it.
            }
        });
        Definition definition = now.definition().toBuilder()
                .setNames(NameHistories.moved(now.definition().getNames(), now.schema(), schema))
                .build();
        return new TableLayout(definition, schema, specs, TableLayout.measuredColumns(schema));
    }

    private static Response binary(TableId table, TableLayout layout, EncodedFilePage page, String nextToken) {
        ListedFilePage.Builder reply = ListedFilePage.newBuilder()
                .setSnapshotId(page.getSnapshotId())
                .addAllFiles(page.getFilesList())
                .setNextPageToken(nextToken)
                .setTableUuid(table.toString())
                .setSchemaJson(SchemaParser.toJson(layout.schema()))
                .setNames(layout.definition().getNames());
        layout.specs().values().forEach(spec -> reply.addSpecJson(PartitionSpecParser.toJson(spec)));
        return Response.of(200, FilePages.MEDIA_TYPE, reply.build().toByteArray());
    }

    private static Response json(TableId table, TableLayout layout, FilePage page, String nextToken) {
        return Response.streamed(json -> {
            FileJson files = new FileJson(TablePaths.uri(table, ""), layout, json);
            json.writeStartObject();
            json.writeNumberField("snapshot-id", page.getSnapshotId());
            writeLayout(layout, json);
            files.writeAll("data-files", Iterables.filter(page.getFilesList(), FilePageJson::isData));
            files.writeAll("delete-files", Iterables.filter(page.getFilesList(), file -> !isData(file)));
            if (!nextToken.isEmpty()) {
                json.writeStringField("next-page-token", nextToken);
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

    private static boolean isData(FileEntry file) {
        return file.getKind() == FileKind.DATA;
    }
}
