package io.tallyhouse.gateway.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.iceberg.plan.PlanPage;
import io.tallyhouse.iceberg.plan.ScanPlanner;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.catalog.TableRef;
import java.util.Optional;
import org.apache.iceberg.rest.requests.PlanTableScanRequest;
import org.apache.iceberg.rest.requests.PlanTableScanRequestParser;
import org.apache.iceberg.util.JsonUtil;

/** Server-side scan planning. A plan is complete at once, so there is none to poll or cancel. */
record PlanHandlers(Backend backend, ScanPlanner planner) {
    Response plan(Request request) {
        PlanningMode.refuseThoseItWouldMislead(request);
        ObjectNode body = request.json();
        JsonNode filter = body.hasNonNull("filter") ? body.get("filter") : BooleanNode.TRUE;
        body.remove("filter");
        PlanTableScanRequest scan = Request.validated("scan", () -> PlanTableScanRequestParser.fromJson(body));
        PlanPage page = PlanningMode.isJava(request)
                ? planner.plan(loadedTable(request), scan, filter, true)
                : backend.onTable(request, table -> planner.plan(table, scan, filter, false));
        return Response.streamed(json -> {
            json.writeStartObject();
            json.writeStringField("status", "completed");
            json.writeStringField("plan-id", "completed");
            page.writeFields(json);
            json.writeEndObject();
        });
    }

    private TableRef loadedTable(Request request) {
        TableId table = PlanCookie.of(request)
                .loadedUuid()
                .flatMap(request.tenant()::tableWithUuid)
                .orElseThrow(
                        () -> Failure.INVALID.because(
                                "this request does not show which table was loaded: pass the server's cookies on, or set scan-planning-mode=client"));
        backend.authorize(request.client(), Privilege.READ, table);
        return TableRef.byId(table);
    }

    Response tasks(Request request) {
        ObjectNode body = request.json();
        String task = Request.validated("request", () -> JsonUtil.getString("plan-task", body));
        PlanPage page = planner.more(task, uuid -> {
            Optional<TableId> table = request.tenant().tableWithUuid(uuid);
            table.ifPresent(id -> backend.authorize(request.client(), Privilege.READ, id));
            return table;
        });
        return Response.streamed(json -> {
            json.writeStartObject();
            page.writeFields(json);
            json.writeEndObject();
        });
    }
}
