package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.tallyhouse.cluster.ClusterNode;
import io.tallyhouse.cluster.ClusterStatus;
import io.tallyhouse.cluster.ClusterStatus.GroupStatus;
import io.tallyhouse.cluster.ClusterStatus.NodeStatus;
import io.tallyhouse.gateway.NodeView;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.Locale;

/** Health, metrics and the state of the cluster. */
public record NodeRoutes(NodeView node) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.anyone(GET, "/health", _ -> health());
        routes.operator(
                GET,
                "/metrics",
                _ -> Response.of(
                        200,
                        "text/plain; version=0.0.4; charset=utf-8",
                        node.prometheusText().get().getBytes(UTF_8)));
        routes.operator(GET, "/admin/v1/cluster", _ -> cluster());
    }

    private Response health() {
        if (!node.ready().getAsBoolean()) {
            throw Failure.UNAVAILABLE.because("this node is not ready");
        }
        return Response.json(Json.object().put("status", "ready"));
    }

    private Response cluster() {
        ClusterStatus status = node.clusterStatus().get();
        ObjectNode reply = Json.object().put("map-version", status.mapVersion());
        reply.putArray("nodes").addAll(Lists.transform(status.nodes(), NodeRoutes::describe));
        reply.set("root", describe(status.root()));
        reply.putArray("shards").addAll(Lists.transform(status.shards(), NodeRoutes::describe));
        return Response.json(reply);
    }

    private static ObjectNode describe(NodeStatus status) {
        ClusterNode member = status.node();
        List<String> roles = member.roles().stream()
                .sorted()
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .toList();
        return Json.object()
                .put("id", member.id())
                .put("url", member.url().toString())
                .put("s3-url", member.s3Url().toString())
                .put("reachable", status.reachable())
                .set("roles", Json.tree(roles));
    }

    private static ObjectNode describe(GroupStatus group) {
        return Json.object()
                .put("id", group.id())
                .put("leader", group.leader().orElse(null))
                .put("healthy", group.healthy())
                .set("replicas", Json.tree(group.replicas()));
    }
}
