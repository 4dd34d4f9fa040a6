package io.tallyhouse.gateway.admin;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.gateway.http.Handler;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.membership.ClusterAdmin;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.model.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * An operator's changes to the nodes and shards.
 *
 * @param parser makes a node of its id and its other fields, by the rules of a node's configuration
 */
public record MembershipRoutes(ClusterAdmin admin, BiFunction<String, Map<String, String>, ClusterNode> parser)
        implements RouteSet {
    private static final String NODE = "/admin/v1/nodes/{node}";

    @Override
    public void addTo(Routes routes) {
        routes.operator(POST, "/admin/v1/nodes", done(this::add));
        routes.operator(POST, NODE + "/drain", setting(ClusterNode.State.DRAINING));
        routes.operator(POST, NODE + "/hold", setting(ClusterNode.State.HELD));
        routes.operator(POST, NODE + "/resume", setting(ClusterNode.State.ACTIVE));
        routes.operator(PUT, NODE + "/pool", done(this::reserve));
        routes.operator(
                DELETE,
                NODE + "/pool",
                done(request -> once(request, "release", request.path("node")).setPool(request.path("node"), "")));
        routes.operator(DELETE, NODE, setting(ClusterNode.State.LEAVING));
        routes.operator(POST, NODE + "/vouch", done(request -> admin.vouch(request.path("node"))));
        routes.operator(
                PUT,
                "/admin/v1/shards",
                done(request -> once(request, "count", "")
                        .setShardCount(new Fields(request.json())
                                .allowing(Set.of("count"))
                                .id("count"))));
        routes.operator(POST, "/admin/v1/shards/{shard}/split", this::split);
    }

    private void reserve(Request request) {
        String pool = new Fields(request.json()).allowing(Set.of("pool")).text("pool");
        NameRules.checkShortName("a pool's", pool);
        once(request, "reserve", request.path("node")).setPool(request.path("node"), pool);
    }

    private Response split(Request request) {
        Integer shard = Ints.tryParse(request.path("shard"));
        if (shard == null) {
            throw Failure.INVALID.because("a shard is given by its number");
        }
        return Response.json(
                Json.object().put("new-shard", once(request, "split", shard).splitShard(shard)));
    }

    private void add(Request request) {
        Fields body = new Fields(request.json())
                .allowing(Set.of("id", "url", "s3-url", "peer-address", "roles", "zone", "replaces"));
        Map<String, String> fields = new HashMap<>(Maps.toMap(List.of("url", "s3-url", "peer-address"), body::text));
        body.optionalText("zone").ifPresent(zone -> fields.put("zone", zone));
        if (body.has("roles")) {
            fields.put("roles", String.join(",", body.texts("roles")));
        }
        String id = body.text("id");
        once(request, "add", id)
                .add(Request.validated("node", () -> parser.apply(id, fields)), body.optionalText("replaces"));
    }

    private Handler setting(ClusterNode.State state) {
        return done(request -> once(request, state, request.path("node")).setState(request.path("node"), state));
    }

    /** A key's own fingerprint covers only the body, which most of these requests lack. */
    private ClusterAdmin once(Request request, Object change, Object subject) {
        return admin.keyedBy(request.requestKey()
                .map(key -> key.toBuilder()
                        .setFingerprint(Hashing.farmHashFingerprint64()
                                .hashUnencodedChars(key.getFingerprint() + " " + change + " " + subject)
                                .asLong())
                        .build()));
    }

    private static Handler done(Consumer<Request> change) {
        return request -> {
            change.accept(request);
            return Response.noContent();
        };
    }
}
