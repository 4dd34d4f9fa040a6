package io.tallyhouse.gateway.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.tenants.AuditLog;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.Paging;
import io.tallyhouse.gateway.routes.Search;
import java.util.stream.Stream;

/** Reads the audit logs: each tenant's two, and the operator's. */
public record AuditLogRoutes(Home home, Paging paging) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        String[] options = Stream.concat(Stream.of("after", "pageToken", "pageSize"), Search.OPTIONS.stream())
                .toArray(String[]::new);
        Administered both = new Administered(routes, home.tenants());
        both.add(
                HttpMethod.GET,
                "/audit-log/admin",
                (request, tenant) -> list(request, tenant, AuditEntry.Log.ADMIN),
                options);
        both.add(
                HttpMethod.GET,
                "/audit-log/ddl",
                (request, tenant) -> list(request, tenant, AuditEntry.Log.DDL),
                options);
        routes.operator(
                        HttpMethod.GET,
                        "/admin/v1/audit-log",
                        request -> list(request, AuditLog.CLUSTER, AuditEntry.Log.ADMIN))
                .taking(options);
    }

    private Response list(Request request, TenantAccount tenant, AuditEntry.Log log) {
        long first = request.queryNumber("after").orElse(0);
        Search search = Search.of(request);
        Paging.Reply<AuditEntry> page = paging.byName(
                request,
                tenant.id() + "/audit-log/" + log,
                (after, limit) ->
                        home.auditLog().list(tenant, log, after.isEmpty() ? first : Long.parseLong(after), limit));
        return new Paging.Reply<>(
                        Iterables.filter(page.items(), entry -> search.finds(entry.getActor(), entry.getTimeMs())),
                        page.nextToken())
                .respond("entries", AuditLogRoutes::describe);
    }

    private static JsonNode describe(AuditEntry entry) {
        return Json.object()
                .put("sequence", entry.getSequence())
                .put("time-ms", entry.getTimeMs())
                .put("actor", entry.getActor())
                .put("action", entry.getAction())
                .put("subject", entry.getSubject())
                .put("detail", entry.getDetail())
                .put("outcome", entry.getOutcome());
    }
}
