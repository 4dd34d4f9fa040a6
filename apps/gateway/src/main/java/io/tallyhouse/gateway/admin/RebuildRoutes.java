package io.tallyhouse.gateway.admin;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.membership.ClusterAdmin;
import io.tallyhouse.model.RebuildPlan;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** Going on from the best copies left. The operator confirms a plan by sending back its parts and their last writes. */
public record RebuildRoutes(ClusterAdmin admin) implements RouteSet {
    private static final String REBUILD = "/admin/v1/rebuild";
    private static final String CONFIRMED = "confirmed-last-write-ms";
    private static final String RESUME = "resume";

    @Override
    public void addTo(Routes routes) {
        routes.operator(GET, REBUILD, _ -> describe(admin.planRebuild()));
        routes.operator(POST, REBUILD, this::rebuild);
    }

    private Response rebuild(Request request) {
        Fields body = new Fields(request.json()).allowing(Set.of(CONFIRMED, RESUME));
        Fields parts = body.nested(CONFIRMED);
        return describe(admin.rebuild(
                Maps.toMap(parts.object().fieldNames(), part -> Instant.ofEpochMilli(parts.count(part))),
                body.flag(RESUME)));
    }

    private static Response describe(List<RebuildPlan> plans) {
        ObjectNode reply = Json.object();
        ArrayNode parts = reply.putArray("parts");
        for (RebuildPlan plan : plans) {
            ObjectNode part = parts.addObject()
                    .put("part", plan.part())
                    .put("last-write-ms", plan.lastWrite().toEpochMilli());
            part.set("sources", Json.tree(plan.sources()));
            part.set("unheard", Json.tree(plan.unheard()));
        }
        return Response.json(reply);
    }
}
