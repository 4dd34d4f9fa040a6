package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.writes.BindingKeys;
import io.tallyhouse.gateway.writes.CommitRoutes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.EditCheck;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A table's snapshots, the files of any one of them, and going back to one. */
public record HistoryRoutes(Backend backend, Paging paging, FilePageJson files) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.tenant(
                        GET,
                        Routes.TABLE + "/snapshots",
                        request -> backend.onTable(request, table -> snapshots(request, table)))
                .taking(Paging.OPTIONS)
                .taking(Search.OPTIONS)
                .taking("after");
        routes.tenant(
                        GET,
                        Routes.TABLE + "/imports",
                        request -> backend.onTable(request, table -> imports(request, table)))
                .taking(Paging.OPTIONS)
                .taking("through");
        routes.tenant(GET, Routes.TABLE + "/files", this::files)
                .taking(FilePageJson.PAGE_OPTIONS)
                .taking("snapshot-id", "timestamp-ms", "tag");
        routes.tenant(GET, Routes.TABLE + "/edits", this::edits)
                .taking(FilePageJson.FILTER_OPTIONS)
                .taking("after");
        routes.tenant(
                POST,
                Routes.TABLE + "/restore",
                request -> backend.audited(request, "restore", "", () -> restore(request)));
    }

    private Response snapshots(Request request, TableRef table) {
        String scope = Paging.scope(request, "snapshots");
        long afterId = paging.position(request, scope)
                .map(bytes -> TablePosition.decode(bytes).within(table).snapshotId())
                .orElseGet(() -> request.queryNumber("after").orElse(0));
        long headId = tables().head(table).getSnapshotId();
        List<Snapshot> page = tables().snapshots(table, afterId, Paging.pageSize(request));
        Optional<String> next = page.isEmpty() || page.getLast().getId() >= headId
                ? Optional.empty()
                : Optional.of(paging.token(
                        scope, new TablePosition(table.id(), page.getLast().getId(), ByteString.EMPTY).encode()));
        Search search = Search.of(request);
        return new Paging.Reply<>(
                        Iterables.filter(page, each -> search.finds(each.getActor(), each.getTimestampMs())), next)
                .respond("snapshots", HistoryRoutes::describe);
    }

    private Response imports(Request request, TableRef table) {
        String scope = Paging.scope(request, "imports");
        long throughId = paging.position(request, scope)
                .map(bytes -> TablePosition.decode(bytes).within(table).snapshotId())
                .orElseGet(() -> request.queryNumber("through").orElse(Long.MAX_VALUE));
        List<Snapshot> page = tables().imports(table, throughId, Paging.pageSize(request));
        Optional<String> next = page.isEmpty()
                ? Optional.empty()
                : Optional.of(paging.token(
                        scope,
                        new TablePosition(table.id(), Summaries.builtOn(page.getLast()), ByteString.EMPTY).encode()));
        return new Paging.Reply<>(page, next).respond("snapshots", HistoryRoutes::describe);
    }

    private Response files(Request request) {
        SnapshotChoice choice = SnapshotChoice.inQuery(request);
        return backend.onTable(
                request, table -> files.page(request, "files", table, () -> choice.resolve(tables(), table)));
    }

    private Response edits(Request request) {
        FileScan read = FilePageJson.filtered(request)
                .setSnapshotId(request.queryNumber("after")
                        .orElseThrow(() -> Failure.INVALID.because("give the snapshot that was read as after")))
                .build();
        EditCheck check = backend.onTable(request, table -> tables().editsAfter(table, read));
        return Response.json(
                Json.object().put("overlaps", check.getOverlaps()).put("snapshot-id", check.getThroughSnapshot()));
    }

    private Response restore(Request request) {
        Fields body = new Fields(request.json());
        SnapshotChoice choice = SnapshotChoice.inBody(body, "base-snapshot-id");
        OptionalLong overId = body.optionalCount("base-snapshot-id");
        if (choice.isHead()) {
            throw Failure.INVALID.because("a restore needs a snapshot-id, timestamp-ms or tag");
        }
        List<RequestKey> keys = request.requestKey().stream().toList();
        Commits commits = backend.catalog().commits();
        TableName name = request.tableName();
        TableId id = request.query("table-uuid")
                .or(choice::tableUuid)
                .map(request.tenant()::tableWithUuid)
                .orElseGet(() -> tableNamed(request))
                .orElseThrow(() -> Names.Kind.TABLE.missing(name));
        TableRef table = new TableRef(id, name);
        try {
            return CommitRoutes.landed(SnapshotChoice.following(
                    () -> choice.resolve(tables(), table).orElseThrow(),
                    snapshotId -> commits.restore(table, snapshotId, overId, keys)));
        } catch (RequestException refusal) {
            // The table may have been renamed, or the tag removed, since the first attempt.
            return CommitRoutes.landed(commits.firstAnswerOrRefuse(table, keys, refusal));
        }
    }

    /** All copies of a keyed request mean the table that the first one found. */
    private Optional<TableId> tableNamed(Request request) {
        Names names = backend.home().names();
        TableName name = request.tableName();
        Optional<RequestKey> key = request.requestKey();
        Optional<TableId> bound = key.map(given -> names.bindOrRefuse(
                request.tenant(), name, BindingKeys.of(request, given, "restore"), Names.Kind.TABLE.missing(name)));
        Optional<TableId> present = names.find(request.tenant(), Names.Kind.TABLE, name);
        if (bound.isPresent() && present.isPresent() && !bound.equals(present)) {
            throw Failure.EXPIRED.because(
                    "key '%s' was used for table %s, which no longer has this name; add that table-uuid to get its answer, or use a new key to restore the present table"
                            .formatted(key.orElseThrow().getKey(), bound.get()));
        }
        return bound.or(() -> present);
    }

    private static JsonNode describe(Snapshot snapshot) {
        ObjectNode json = Json.object()
                .put("snapshot-id", snapshot.getId())
                .put("timestamp-ms", snapshot.getTimestampMs())
                .put("operation", Summaries.operation(snapshot))
                .put("schema-id", snapshot.getSchemaId())
                .set("summary", Json.tree(Summaries.of(snapshot)));
        return snapshot.getActor().isEmpty() ? json : json.put("actor", snapshot.getActor());
    }

    private Tables tables() {
        return backend.catalog().tables();
    }
}
