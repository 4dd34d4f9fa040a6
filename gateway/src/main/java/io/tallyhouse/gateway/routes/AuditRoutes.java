package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.GET;

import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import java.util.function.Function;

/**
 * The online audit of the catalog against the store.
 *
 * @param audit checks the next part, given a page token that is empty at first, and returns a record of its findings
 */
public record AuditRoutes(Function<String, ?> audit) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.operator(
                GET,
                "/admin/v1/check",
                request -> Response.json(
                        Json.tree(audit.apply(request.query("pageToken").orElse("")))));
    }
}
