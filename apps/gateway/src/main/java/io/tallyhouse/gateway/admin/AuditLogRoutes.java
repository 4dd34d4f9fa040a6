package io.tallyhouse.gateway.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.catalog.home.Home;
import io.tallyhouse.catalog.home.proto.AuditEntry;
import io.tallyhouse.catalog.tenants.AuditLog;
import io.tallyhouse.catalog.tenants.TenantAccount;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.Paging;

/** Reads the audit logs: each tenant's two, and the operator's. */
public record AuditLogRoutes(Home home, Paging paging) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        Administered both = new Administered(routes, home.tenants());
        both.add(HttpMethod.GET, "/audit-log/admin", (request, tenant) -> list(request, tenant, AuditEntry.Log.ADMIN));
        both.add(HttpMethod.GET, "/audit-log/ddl", (request, tenant) -> list(request, tenant, AuditEntry.Log.DDL));
        routes.operator(
                HttpMethod.GET,
                "/admin/v1/audit-log",
                request -> list(request, AuditLog.CLUSTER, AuditEntry.Log.ADMIN));
    }

    private Response list(Request request, TenantAccount tenant, AuditEntry.Log log) {
        long first = request.queryNumber("after").orElse(0);
        return paging.byName(
                        request,
                        tenant.id() + "/audit-log/" + log,
                        (after, limit) -> home.auditLog()
                                .list(tenant, log, after.isEmpty() ? first : Long.parseLong(after), limit))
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
