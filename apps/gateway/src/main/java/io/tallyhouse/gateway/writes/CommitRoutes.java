package io.tallyhouse.gateway.writes;

import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.NodeView;
import io.tallyhouse.gateway.http.Handler;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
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
        implements RouteSet, Handler.NonBlocking {
    private static final int MAX_LAYOUT_CHANGES = 8;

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

    public static Response landed(CommitResult result) {
        return Response.json(("{\"snapshot-id\":" + result.getSnapshotId() + "}").getBytes(US_ASCII));
    }

    @Override
    public CompletableFuture<Response> start(Request request, Steps steps) {
        Posted posted = Posted.of(request);
        TableId id = posted.table().id();
        return tables().cachedLayout(id)
                .map(layout -> land(posted, layout, MAX_LAYOUT_CHANGES, steps))
                .orElseGet(() -> steps.begin(() -> land(posted, tables().layout(id, 0), MAX_LAYOUT_CHANGES, steps)))
                .exceptionallyCompose(problem -> steps.run(true, () -> settle(posted, Steps.refusal(problem))))
                .handle((result, problem) -> node.namingLeader(
                        id, problem == null ? landed(result) : Response.error(Steps.refusal(problem))));
    }

    private CommitResult settle(Posted posted, RequestException refusal) {
        Commits commits = backend.catalog().commits();
        try {
            // Receipts are not in the fingerprint, so keeping this refusal would shut out the corrected commit too.
            return CommitJson.isOfReceipt(refusal)
                    ? commits.firstAnswer(posted.table().id(), posted.keys()).orElseThrow(() -> refusal)
                    : commits.firstAnswerOrRefuse(posted.table(), posted.keys(), refusal);
        } catch (RequestException settled) {
            // Whatever the refusal was, a key from before the upgrade looks like that of a different request.
            if (settled.failure() != Failure.INVALID) {
                throw settled;
            }
            return answerBeforeUpgrade(posted).orElseThrow(() -> settled);
        }
    }

    private Optional<CommitResult> answerBeforeUpgrade(Posted posted) {
        List<RequestKey> keys = posted.keys().stream()
                .map(key -> key.toBuilder()
                        .setFingerprint(CommitFingerprint.former(posted.body()))
                        .build())
                .toList();
        try {
            return backend.catalog().commits().firstAnswer(posted.table().id(), keys);
        } catch (RequestException failed) {
            if (!failed.failure().settlesKey()) {
                throw failed;
            }
            return Optional.empty();
        }
    }

    /** The shard refuses files that were read with an old schema, so a stale layout costs only another attempt. */
    private CompletableFuture<CommitResult> land(Posted posted, TableLayout layout, int attemptsLeft, Steps steps) {
        TableId id = posted.table().id();
        return Steps.now(() -> backend.catalog()
                        .commits()
                        .commit(
                                posted.table(),
                                CommitJson.read(posted.body(), id, layout, posted.keys(), receipts),
                                steps))
                .exceptionallyCompose(problem -> steps.begin(() -> {
                    TableLayout newer = newerLayout(id, layout, Steps.refusal(problem));
                    if (attemptsLeft == 1) {
                        throw Failure.UNAVAILABLE.because("the table's definition keeps changing");
                    }
                    return land(posted, newer, attemptsLeft - 1, steps);
                }));
    }

    /** Throws the refusal, unless the layout has changed and so may have caused it. */
    private TableLayout newerLayout(TableId table, TableLayout used, RequestException refusal) {
        boolean mayBeStale = refusal.failure() == Failure.INVALID || refusal.failure() == Failure.CONFLICT;
        long version = mayBeStale ? tables().head(TableRef.byId(table)).getDefinitionVersion() : 0;
        if (version <= used.definition().getVersion()) {
            throw refusal;
        }
        return tables().layout(table, version);
    }

    private Tables tables() {
        return backend.catalog().tables();
    }
}
