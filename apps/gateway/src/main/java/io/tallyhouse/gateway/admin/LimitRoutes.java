package io.tallyhouse.gateway.admin;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.tallyhouse.admission.Accounts;
import io.tallyhouse.admission.Limit;
import io.tallyhouse.admission.TenantUsage;
import io.tallyhouse.admission.proto.Refusal;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.TenantLimits;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.gateway.routes.Paging;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.upgrade.Change;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tenants' limits and usage. */
public record LimitRoutes(Backend backend, Cluster cluster, Paging paging, long startedAtMs) implements RouteSet {
    private static final String TENANT = TenantRoutes.TENANT;
    private static final String POOL = "pool";

    @Override
    public void addTo(Routes routes) {
        routes.operator(GET, TENANT + "/limits", this::read);
        routes.operator(POST, TENANT + "/limits", this::change);
        routes.operator(GET, TENANT + "/usage", request -> usage(request, named(request)));
        routes.operator(GET, "/admin/v1/usage", this::usageOfAll).taking(Paging.PREFIX_OPTIONS);
        routes.tenant(GET, Routes.PREFIX + "/usage", request -> usage(request, request.tenant()));
    }

    private Response read(Request request) {
        return described(backend.home().limits().of(request.path("tenant")));
    }

    private Response change(Request request) {
        Fields body = new Fields(request.json());
        Map<String, Long> changes = new HashMap<>();
        body.object()
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(name -> !name.equals(POOL))
                .forEach(name -> changes.put(name, body.count(name)));
        if (Limit.byName(changes).keySet().stream().anyMatch(Limit::isQuota)) {
            backend.require(Change.QUOTAS);
        }
        TenantLimits.Builder change = TenantLimits.newBuilder().putAllLimits(changes);
        if (body.object().has(POOL)) {
            change.setPool(existingPool(body.optionalText(POOL).orElse("")));
        }
        return described(backend.home().limits().change(request.path("tenant"), change.build(), request.requestKey()));
    }

    /** A misspelt name would leave the tenant on the shared workers without a word. */
    private String existingPool(String name) {
        backend.require(Change.POOLS);
        if (!cluster.map().staffedPool(name).equals(name)) {
            throw Failure.INVALID.because(
                    "no active worker is in the pool '%s'; `tallyhouse nodes reserve` puts one there".formatted(name));
        }
        return name;
    }

    private Response usage(Request request, TenantAccount tenant) {
        ObjectNode reply = counters(tenant);
        reply.withObjectProperty("used")
                .put(Limit.TABLES.key(), backend.home().tenants().tableCount(tenant));
        for (Limit quota : List.of(Limit.STORED_BYTES, Limit.CPU_SECONDS_PER_DAY)) {
            reply.withObjectProperty("used")
                    .put(
                            quota.key(),
                            accounts()
                                    .metered(tenant.id())
                                    .of(quota, backend.clock().millis()));
        }
        ArrayNode refusals = reply.putArray("recent-refusals");
        for (Refusal refusal : backend.admission().refusals().recent(tenant.id())) {
            // Any other cause can quote what another credential sent.
            boolean isShown = request.isFromAdmin() || refusal.getStatus() == Failure.UNAVAILABLE.httpStatus();
            refusals.addObject()
                    .put("request-id", refusal.getRequestId())
                    .put("at-ms", refusal.getAtMs())
                    .put("request", refusal.getRequest())
                    .put("status", refusal.getStatus())
                    .put("cause", isShown ? refusal.getCause() : "only the tenant's admins can read this")
                    .put("count", refusal.getCount());
        }
        return Response.json(reply.set("limits", inForce(accounts().overrides(tenant.id()))));
    }

    /** One read of the registry for each page; the rest is in memory. */
    private Response usageOfAll(Request request) {
        Paging.Reply<TenantAccount> page = paging.byPrefix(
                request, "usage", TenantAccount::name, backend.home().tenants()::listWithIds);
        List<TenantAccount> heard = Streams.stream(page.items())
                .filter(tenant -> accounts().has(tenant.id()))
                .toList();
        return new Paging.Reply<>(heard, page.nextToken())
                .respond("tenants", tenant -> counters(tenant).put("name", tenant.name()));
    }

    private ObjectNode counters(TenantAccount tenant) {
        TenantUsage usage = accounts().usage(tenant.id());
        return Json.object()
                .<ObjectNode>set("used", json(usage.used()))
                .put("refused", usage.refused())
                .put("slowdown", usage.slowdown())
                .put("counted-since-ms", startedAtMs);
    }

    private Response described(TenantLimits stored) {
        Map<Limit, Long> set = Limit.byName(stored.getLimitsMap());
        ObjectNode reply = Json.object().<ObjectNode>set("limits", inForce(set)).set("set", json(set));
        return Response.json(stored.getPool().isEmpty() ? reply : reply.put(POOL, stored.getPool()));
    }

    private ObjectNode inForce(Map<Limit, Long> set) {
        return json(Maps.filterValues(accounts().defaults(), value -> value != Limit.NONE))
                .setAll(json(set));
    }

    private static ObjectNode json(Map<Limit, Long> values) {
        ObjectNode json = Json.object();
        new TreeMap<>(values).forEach((limit, value) -> json.put(limit.key(), value));
        return json;
    }

    private TenantAccount named(Request request) {
        return backend.home().tenants().named(request.path("tenant"));
    }

    private Accounts accounts() {
        return backend.admission().accounts();
    }
}
