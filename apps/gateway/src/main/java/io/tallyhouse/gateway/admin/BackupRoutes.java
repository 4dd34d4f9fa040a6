package io.tallyhouse.gateway.admin;

import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.gateway.http.Handler;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import java.util.function.UnaryOperator;

/**
 * The one route through which the command line makes and restores backups.
 *
 * @param steps answers an encoded request
 */
public record BackupRoutes(UnaryOperator<byte[]> steps) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        Handler.SelfAuditing step = request -> Response.of(200, "application/x-protobuf", steps.apply(request.body()));
        routes.operator(HttpMethod.POST, "/admin/v1/backup-steps", step);
    }
}
