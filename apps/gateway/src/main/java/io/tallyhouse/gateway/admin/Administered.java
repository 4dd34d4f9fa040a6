package io.tallyhouse.gateway.admin;

import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.access.TenantRole;
import java.util.Optional;
import java.util.function.BiFunction;

/** Registers a route twice: for a tenant's admin under its own prefix, and for the operator under any tenant's name. */
record Administered(Routes routes, Tenants tenants) {
    void add(HttpMethod method, String path, BiFunction<Request, TenantAccount, Response> handler, String... options) {
        routes.tenant(
                        TenantRole.ADMIN,
                        method,
                        Routes.PREFIX + path,
                        request -> handler.apply(request, request.tenant()))
                .taking(options);
        routes.operator(
                        method,
                        TenantRoutes.TENANT + path,
                        request -> handler.apply(
                                request,
                                tenants.meant(
                                        request.path("tenant"),
                                        method.equals(HttpMethod.GET) ? Optional.empty() : request.requestKey())))
                .taking(options);
    }
}
