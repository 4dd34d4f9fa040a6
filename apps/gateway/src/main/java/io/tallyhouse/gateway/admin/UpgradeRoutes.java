package io.tallyhouse.gateway.admin;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.membership.ClusterUpgrade;
import io.tallyhouse.membership.UpgradeReport;
import io.tallyhouse.model.upgrade.Level;

/** The nodes' releases, and the step that ends an upgrade. */
public record UpgradeRoutes(ClusterUpgrade upgrade) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.operator(GET, "/admin/v1/upgrade", _ -> describe(upgrade.status()));
        routes.operator(POST, "/admin/v1/upgrade/finalize", _ -> describe(upgrade.finish()));
    }

    private static Response describe(UpgradeReport status) {
        ObjectNode reply =
                Json.object().put("level", status.active().number()).put("newest-level", Level.NEWEST.number());
        ArrayNode nodes = reply.putArray("nodes");
        for (UpgradeReport.Member member : status.nodes()) {
            ObjectNode node = nodes.addObject().put("id", member.id());
            member.running()
                    .ifPresent(running -> node.put("release", running.release().version())
                            .put("highest-level", running.release().highestLevel())
                            .put("directory-level", running.directoryLevel()));
        }
        reply.set("blockers", Json.tree(status.blockers()));
        return Response.json(reply);
    }
}
