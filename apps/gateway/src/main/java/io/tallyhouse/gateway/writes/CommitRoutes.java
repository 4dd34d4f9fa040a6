package io.tallyhouse.gateway.writes;

import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.NodeView;
import io.tallyhouse.gateway.http.FlatJson;
import io.tallyhouse.gateway.http.Handler;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.FlatFields;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.CommitOutcome;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableAppend;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.UploadReceipts;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The main job. The body's UUID leads straight to the table's shard, which checks the name, and the layout comes from
 * a cache: a commit that lands reads nothing from the catalog first.
 */
public record CommitRoutes(Backend backend, NodeView node, UploadReceipts receipts)
        implements RouteSet, Handler.NonBlocking {

    @Override
    public void addTo(Routes routes) {
        routes.tenant(POST, Routes.TABLE + "/commits", this);
    }

    public static Response landed(CommitResult result) {
        return Response.json(("{\"snapshot-id\":" + result.getSnapshotId() + "}").getBytes(US_ASCII));
    }

    @Override
    public CompletableFuture<Response> start(Request request, Steps steps) {
        FlatFields body = new FlatFields(request.flatJson(), FlatJson.ROOT);
        TableName name = request.tableName();
        TableId id = request.tenant()
                .tableWithUuid(body.text("table-uuid"))
                .filter(named -> Backend.isMeant(request, named))
                .orElseThrow(() -> Failure.NO_SUCH_TABLE.because("no table has this name and table-uuid"));
        TableRef table = new TableRef(id, name).by(request.client().credential());
        List<RequestKey> keys = request.requestKey(() -> CommitFingerprint.of(body.json()))
                .map(List::of)
                .orElse(List.of());
        return new TableAppend(backend.catalog().tables(), table, steps)
                .land(new PostedCommit(backend.catalog().commits(), receipts, table, body, keys, steps), 0)
                .thenApply(outcome -> node.namingLeader(
                        id,
                        switch (outcome) {
                            case CommitOutcome.Landed done -> landed(done.result());
                            case CommitOutcome.Failed failed -> Response.error(failed.reason());
                        }));
    }
}
