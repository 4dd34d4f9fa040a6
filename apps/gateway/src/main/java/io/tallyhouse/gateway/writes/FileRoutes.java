package io.tallyhouse.gateway.writes;

import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.events.FileSink;
import io.tallyhouse.model.events.Receipt;
import java.util.Optional;
import java.util.function.BiFunction;

/** A whole write in one call: takes a Parquet file, and answers once it is stored and committed. */
public record FileRoutes(Backend backend, FileSink sink, BiFunction<TableId, Response, Response> namingLeader)
        implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.tenant(POST, Routes.TABLE + "/files", this::post);
    }

    private Response post(Request request) {
        Optional<RequestKey> key = request.requestKey();
        boolean trustFooter = request.query("trust-footer").equals(Optional.of("true"));
        return backend.onPostedTable(request, key, key.map(given -> BindingKeys.of(request, given, "file")), table -> {
            Receipt receipt = sink.append(table, request.body(), trustFooter, key);
            String reply = "{\"snapshot-id\":" + receipt.snapshotId() + ",\"rows\":" + receipt.rows() + "}";
            return namingLeader.apply(table.id(), Response.json(reply.getBytes(US_ASCII)));
        });
    }
}
