package io.tallyhouse.gateway.admin;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;

import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The online audit of the catalog against the store.
 *
 * @param audit checks the next part, given a page token that is empty at first and whether to read rows, and returns a record of its findings
 * @param eraseLeaked deletes the files under a UUID that is no table's
 * @param stopped why parts of the cluster do not serve, if any
 */
public record AuditRoutes(
        BiFunction<String, Boolean, ?> audit, Consumer<String> eraseLeaked, Supplier<List<String>> stopped)
        implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.operator(DELETE, "/admin/v1/leaks/{table-uuid}", request -> {
            eraseLeaked.accept(request.path("table-uuid"));
            return Response.noContent();
        });
        routes.operator(
                        GET,
                        "/admin/v1/check",
                        request -> page(request.query("pageToken").orElse(""), request.queryFlag("rows", false)))
                .taking("pageToken", "rows");
    }

    private Response page(String token, boolean withRows) {
        List<String> reasons = token.isEmpty() ? stopped.get() : List.of();
        if (!reasons.isEmpty()) {
            throw Failure.UNAVAILABLE.because(String.join("\n", reasons));
        }
        return Response.json(Json.tree(audit.apply(token, withRows)));
    }
}
