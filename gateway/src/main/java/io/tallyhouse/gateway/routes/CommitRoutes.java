package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.NodeView;
import io.tallyhouse.gateway.http.Handler;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.UploadReceipts;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The main job. The body's UUID leads straight to the table's shard, which checks the name, and the layout comes from
 * a cache: a commit that lands reads nothing from the catalog first.
 */
public record CommitRoutes(Backend backend, NodeView node, UploadReceipts receipts)
        implements RouteSet, Handler.WithShortcut {
    private static final int MAX_LAYOUT_CHANGES = 8;
    private static final CompletableFuture<Optional<CommitResult>> NOT_TRIED =
            CompletableFuture.completedFuture(Optional.empty());

    private record Posted(TableRef table, Fields body, List<RequestKey> keys) {
        static Posted of(Request request) {
            Fields body = new Fields(request.json());
            TableName name = request.tableName();
            TableId id = request.tenant()
                    .tableWithUuid(body.text("table-uuid"))
                    .orElseThrow(() -> Failure.NO_SUCH_TABLE.because("no table has this name and table-uuid"));
            Optional<RequestKey> key = request.requestKey(() -> CommitFingerprint.of(body));
            return new Posted(new TableRef(id, name), body, key.map(List::of).orElse(List.of()));
        }
    }

    @Override
    public void addTo(Routes routes) {
        routes.tenant(POST, Routes.TABLE + "/commits", this);
    }

    static Response landed(CommitResult result) {
        return Response.json(("{\"snapshot-id\":" + result.getSnapshotId() + "}").getBytes(US_ASCII));
    }

    /** A request that has landed must get its first answer, whatever would be wrong with it now. */
    static CommitResult firstAnswerOr(RequestException refusal, Commits commits, TableId table, List<RequestKey> keys) {
        if (keys.isEmpty() || refusal.failure() == Failure.UNAVAILABLE || refusal.failure() == Failure.UNKNOWN) {
            throw refusal;
        }
        return commits.firstAnswer(table, keys).orElseThrow(() -> refusal);
    }

    @Override
    public Response handle(Request request) {
        Posted posted = Posted.of(request);
        Response response;
        try {
            response = landed(land(posted.table(), posted.body(), posted.keys()));
        } catch (RequestException refusal) {
            response = Response.error(refusal);
        }
        return node.namingLeader(posted.table().id(), response);
    }

    /** Whatever might be refused takes the long way, which knows when a refusal is final. */
    @Override
    public CompletableFuture<Optional<Response>> tryShortcut(Request request) {
        Posted posted = Posted.of(request);
        TableId id = posted.table().id();
        CompletableFuture<Optional<CommitResult>> result;
        try {
            result = tables().cachedLayout(id)
                    .map(layout -> CommitJson.read(posted.body(), id, layout, posted.keys(), receipts))
                    .map(commit -> backend.catalog().commits().tryCommit(posted.table(), commit))
                    .orElse(NOT_TRIED);
        } catch (RequestException doubtful) {
            result = NOT_TRIED;
        }
        return result.thenApply(landed -> landed.map(found -> node.namingLeader(id, landed(found))));
    }

    /** The shard refuses files that were read with an old schema, so a stale layout costs only another attempt. */
    private CommitResult land(TableRef table, Fields body, List<RequestKey> keys) {
        Commits commits = backend.catalog().commits();
        long minVersion = 0;
        for (int attempt = 0; attempt < MAX_LAYOUT_CHANGES; attempt++) {
            long usedVersion = Long.MAX_VALUE;
            try {
                TableLayout layout = tables().layout(table.id(), minVersion);
                usedVersion = layout.definition().getVersion();
                return commits.commit(table, CommitJson.read(body, table.id(), layout, keys, receipts));
            } catch (RequestException refusal) {
                boolean mayBeStale = refusal.failure() == Failure.INVALID || refusal.failure() == Failure.CONFLICT;
                minVersion =
                        mayBeStale ? tables().head(TableRef.byId(table.id())).getDefinitionVersion() : 0;
                if (minVersion <= usedVersion) {
                    return firstAnswerOr(refusal, commits, table.id(), keys);
                }
            }
        }
        throw Failure.UNAVAILABLE.because("the table's definition keeps changing");
    }

    private Tables tables() {
        return backend.catalog().tables();
    }
}
