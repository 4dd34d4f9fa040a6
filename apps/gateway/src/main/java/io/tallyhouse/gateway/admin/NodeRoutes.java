package io.tallyhouse.gateway.admin;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.tallyhouse.gateway.NodeView;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.ClusterReport;
import io.tallyhouse.membership.ClusterReport.GroupStatus;
import io.tallyhouse.membership.ClusterReport.NodeStatus;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ShardSplit;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;

/** Health, metrics and the state of the cluster. */
public record NodeRoutes(NodeView node) implements RouteSet {
    /** Why {@code /health} refuses on a node that is whole, for a caller that waits for just that. */
    public static final String ONLY_SLOW = "this node is ready, but far slower than its peers";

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
        List<String> stopped = node.stopped().get();
        if (!stopped.isEmpty()) {
            throw Failure.UNAVAILABLE.because(String.join("\n", stopped));
        }
        if (!node.ready().getAsBoolean()) {
            throw Failure.UNAVAILABLE.because("this node is not ready");
        }
        if (node.slow().getAsBoolean()) {
            throw Failure.UNAVAILABLE.because(ONLY_SLOW);
        }
        return Response.json(Json.object().put("status", "ready"));
    }

    private Response cluster() {
        ClusterReport status = node.clusterStatus().get();
        ObjectNode reply = Json.object()
                .put("map-version", status.mapVersion())
                .put("settled", status.settled())
                .put("moving-placement-groups", status.movingPlacementGroups());
        reply.set("stopped", Json.tree(status.stopped()));
        reply.putArray("nodes").addAll(Lists.transform(status.nodes(), NodeRoutes::describe));
        reply.set("root", describe(status.root()));
        reply.putArray("shards").addAll(Lists.transform(status.shards(), this::describeShard));
        return Response.json(reply);
    }

    private static ObjectNode describe(NodeStatus status) {
        ClusterNode member = status.node();
        List<String> roles = member.roles().stream()
                .sorted()
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .toList();
        boolean drained = status.drained() && member.state() == ClusterNode.State.DRAINING;
        ObjectNode described = Json.object()
                .put("id", member.id())
                .put("url", member.url().toString())
                .put("s3-url", member.s3Url().toString())
                .put("zone", Strings.emptyToNull(member.zone()))
                .put("pool", Strings.emptyToNull(member.pool()))
                .put("state", drained ? "drained" : member.state().name().toLowerCase(Locale.ROOT))
                .put("reachable", status.reachable())
                .put("silent-seconds", status.silence().toSeconds())
                .put("awaited", status.awaited())
                .put("last-copies", status.lastCopies())
                .put("placement-groups", status.placementGroups())
                .put("queries", status.queries());
        described.set("roles", Json.tree(roles));
        return described.set("figures", Json.tree(new TreeMap<>(status.figures())));
    }

    private ObjectNode describeShard(GroupStatus shard) {
        ObjectNode described = describe(shard);
        node.cluster()
                .splits()
                .originOf(shard.id())
                .ifPresent(split -> described
                        .put("split-from", split.getParent())
                        .put("filling", split.getStage() == ShardSplit.Stage.COPYING));
        return described;
    }

    private static ObjectNode describe(GroupStatus group) {
        Assignment replicas = group.replicas();
        ObjectNode described = Json.object()
                .put("id", group.id())
                .put("leader", group.leader().orElse(null))
                .put("healthy", group.healthy())
                .put("commands-per-second", Math.round(group.commandsPerSecond()));
        described.set("replicas", Json.tree(replicas.members()));
        described.set("out", Json.tree(group.out()));
        described.set("moving-to", Json.tree(replicas.isMoving() ? replicas.target() : List.of()));
        return described.set("lag-entries", Json.tree(new TreeMap<>(group.lagEntries())));
    }
}
