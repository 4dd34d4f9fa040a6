package io.tallyhouse.gateway.writes;

import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Handler;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.events.FileSink;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** A whole write in one call: takes a Parquet file, and answers once it is stored and committed. */
public record FileRoutes(Backend backend, FileSink sink, BiFunction<TableId, Response, Response> namingLeader)
        implements RouteSet, Handler.NonBlocking {
    @Override
    public void addTo(Routes routes) {
        routes.tenant(POST, Routes.TABLE + "/files", this).taking("trust-footer");
    }

    /** Finding a table by its name may block. */
    @Override
    public CompletableFuture<Response> start(Request request, Steps steps) {
        Optional<RequestKey> key = request.requestKey();
        return Backend.tableByUuid(request)
                .map(table -> append(request, table, key, steps))
                .orElseGet(() -> steps.run(true, () -> appendByName(request, key)));
    }

    private Response appendByName(Request request, Optional<RequestKey> key) {
        return backend.onPostedTable(
                request,
                key,
                key.map(given -> BindingKeys.of(request, given, "file")),
                table -> Steps.await(steps -> append(request, table, key, steps)));
    }

    private CompletableFuture<Response> append(Request request, TableRef table, Optional<RequestKey> key, Steps steps) {
        boolean trustFooter = request.queryFlag("trust-footer", false);
        return sink.append(table.by(request.client().credential()), request.body(), trustFooter, key, steps)
                .thenApply(receipt -> {
                    String reply = "{\"snapshot-id\":" + receipt.snapshotId() + ",\"rows\":" + receipt.rows() + "}";
                    return namingLeader.apply(table.id(), Response.json(reply.getBytes(US_ASCII)));
                });
    }
}
