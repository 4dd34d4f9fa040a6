package io.tallyhouse.gateway.admin;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import io.tallyhouse.admission.Accounts;
import io.tallyhouse.admission.Limit;
import io.tallyhouse.admission.TenantUsage;
import io.tallyhouse.admission.proto.Refusal;
import io.tallyhouse.catalog.tenants.TenantAccount;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.gateway.routes.Paging;
import io.tallyhouse.model.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tenants' limits and usage. */
public record LimitRoutes(Backend backend, Paging paging, long startedAtMs) implements RouteSet {
    private static final String TENANT = TenantRoutes.TENANT;

    @Override
    public void addTo(Routes routes) {
        routes.operator(GET, TENANT + "/limits", this::read);
        routes.operator(POST, TENANT + "/limits", this::change);
        routes.operator(GET, TENANT + "/usage", request -> usage(request, named(request)));
        routes.operator(GET, "/admin/v1/usage", this::usageOfAll);
        routes.tenant(GET, Routes.PREFIX + "/usage", request -> usage(request, request.tenant()));
    }

    private Response read(Request request) {
        return described(Limit.byName(backend.home().limits().of(request.path("tenant"))));
    }

    private Response change(Request request) {
        Fields body = new Fields(request.json());
        Map<String, Long> changes = new HashMap<>();
        body.object().fieldNames().forEachRemaining(name -> changes.put(name, body.count(name)));
        var _ = Limit.byName(changes);
        Map<String, Long> set = backend.home().limits().change(request.path("tenant"), changes, request.requestKey());

        return described(Limit.byName(set));
    }

    private Response usage(Request request, TenantAccount tenant) {
        ObjectNode reply = counters(tenant);
        reply.withObjectProperty("used")
                .put(Limit.TABLES.key(), backend.home().tenants().tableCount(tenant));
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

    private Response described(Map<Limit, Long> set) {
        return Response.json(
                Json.object().<ObjectNode>set("limits", inForce(set)).<ObjectNode>set("set", json(set)));
    }

    private ObjectNode inForce(Map<Limit, Long> set) {
        return json(accounts().defaults()).setAll(json(set));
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
