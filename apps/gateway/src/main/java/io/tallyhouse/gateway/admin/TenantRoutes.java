package io.tallyhouse.gateway.admin;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import io.tallyhouse.catalog.client.tenants.Reach;
import io.tallyhouse.catalog.client.tenants.TenantPermits;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.gateway.auth.ClientSecrets;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.gateway.routes.Paging;
import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.Retention;
import java.util.Set;
import java.util.function.Supplier;

/** The operator's routes for tenants. */
public record TenantRoutes(Tenants tenants, ClientSecrets secrets, TenantPermits permits, Paging paging)
        implements RouteSet {
    private static final String TENANTS = "/admin/v1/tenants";
    static final String TENANT = TENANTS + "/{tenant}";
    private static final String MAX_AGE = "max-snapshot-age-ms";
    private static final String MIN_SNAPSHOTS = "min-snapshots-to-keep";
    private static final String MAX_SNAPSHOTS = "max-snapshots-to-keep";
    private static final Set<String> LIMITS = Set.of(MAX_AGE, MIN_SNAPSHOTS, MAX_SNAPSHOTS);
    private static final long UNCHANGED = -1;

    @Override
    public void addTo(Routes routes) {
        routes.operator(POST, TENANTS, this::create);
        routes.operator(
                        GET,
                        TENANTS,
                        request -> paging.byPrefix(request, "tenants", Tenants.Status::name, tenants::list)
                                .respond("tenants", Json::tree))
                .taking(Paging.PREFIX_OPTIONS);
        routes.operator(GET, TENANT, request -> Response.json(Json.tree(tenants.status(request.path("tenant")))));
        routes.operator(DELETE, TENANT, this::delete);
        routes.operator(POST, TENANT + "/suspend", request -> setSuspended(request, true));
        routes.operator(POST, TENANT + "/resume", request -> setSuspended(request, false));
        routes.operator(POST, TENANT + "/secret", this::replaceSecret);
        routes.operator(GET, TENANT + "/retention", request -> described(tenants.retention(request.path("tenant"))));
        routes.operator(PUT, TENANT + "/retention", this::setRetention);
    }

    private Response create(Request request) {
        String name = new Fields(request.json()).allowing(Set.of("name")).text("name");
        String secret = secrets.make("create " + name, request.requestKey().map(RequestKey::getKey));
        return enrolled(tenants.create(name, secret, request.requestKey()), secret);
    }

    private Response replaceSecret(Request request) {
        String name = request.path("tenant");
        String secret = secrets.make("replace " + name, request.requestKey().map(RequestKey::getKey));
        return enrolled(
                changing(
                        name,
                        Reach.ofCredential(Client.FIRST),
                        () -> tenants.replaceSecret(name, secret, request.requestKey())),
                secret);
    }

    private Response setSuspended(Request request, boolean suspended) {
        String name = request.path("tenant");
        Reach reach = suspended ? Reach.TENANT : Reach.NOTHING;
        return Response.json(
                Json.tree(changing(name, reach, () -> tenants.setSuspended(name, suspended, request.requestKey()))));
    }

    private Response delete(Request request) {
        String name = request.path("tenant");
        return changing(name, Reach.TENANT, () -> {
            tenants.delete(name, request.requestKey());
            return Response.json(Json.tree(new Tenants.Status(name, "deleting")))
                    .status(202);
        });
    }

    /** The registry answers for a name that nobody has, too: it may know the request's key, and must keep its refusal. */
    private <T> T changing(String name, Reach reach, Supplier<T> change) {
        TenantAccount tenant;
        try {
            tenant = tenants.named(name);
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.NOT_FOUND) {
                throw refusal;
            }
            return change.get();
        }
        return permits.changing(tenant, reach, change);
    }

    private Response setRetention(Request request) {
        Fields body = new Fields(request.json()).allowing(LIMITS);
        String name = request.path("tenant");
        if (LIMITS.stream().noneMatch(body::has)) {
            return described(tenants.retention(name));
        }
        tenants.setRetention(
                name,
                Retention.newBuilder()
                        .setMaxAgeMs(body.optionalCount(MAX_AGE).orElse(UNCHANGED))
                        .setMinSnapshots(body.optionalCount(MIN_SNAPSHOTS).orElse(UNCHANGED))
                        .setMaxSnapshots(body.optionalCount(MAX_SNAPSHOTS).orElse(UNCHANGED))
                        .build(),
                request.requestKey());
        return described(IcebergRefusals.afterChange(() -> tenants.retention(name)));
    }

    private static Response described(Retention retention) {
        return Response.json(Json.object()
                .put(MAX_AGE, retention.getMaxAgeMs())
                .put(MIN_SNAPSHOTS, retention.getMinSnapshots())
                .put(MAX_SNAPSHOTS, retention.getMaxSnapshots()));
    }

    private static Response enrolled(Client client, String secret) {
        return Response.json(Json.object()
                        .put("name", client.tenant().name())
                        .put("client-id", client.id())
                        .put("client-secret", secret))
                .header("Cache-Control", "no-store");
    }
}
