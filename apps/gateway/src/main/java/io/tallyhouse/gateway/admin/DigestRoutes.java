package io.tallyhouse.gateway.admin;

import static io.netty.handler.codec.http.HttpMethod.GET;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.export.ReplicaDigests;
import io.tallyhouse.replication.wire.ExportedRow;
import java.util.HexFormat;
import java.util.function.BiFunction;

/** The comparison of a group's replicas. */
public record DigestRoutes(BiFunction<Integer, ExportedRow, ReplicaDigests.Range> digests) implements RouteSet {
    private static final HexFormat HEX = HexFormat.of();

    @Override
    public void addTo(Routes routes) {
        routes.operator(GET, "/admin/v1/groups/{group}/digests", this::compare).taking("pageToken");
    }

    private Response compare(Request request) {
        Integer group = Ints.tryParse(request.path("group"));
        if (group == null) {
            throw Failure.INVALID.because("a group is a shard's number, or 0 for the root group");
        }
        ReplicaDigests.Range range =
                digests.apply(group, start(request.query("pageToken").orElse("")));
        ObjectNode reply =
                Json.object().put("group", group).put("index", range.index()).put("agree", range.agrees());
        reply.set(
                "digests", Json.tree(Maps.transformValues(range.digests(), each -> HEX.formatHex(each.toByteArray()))));
        reply.set("unheard", Json.tree(range.unheard()));
        range.next().ifPresent(next -> reply.put("next-page-token", HEX.formatHex(next.toByteArray())));
        return Response.json(reply);
    }

    private static ExportedRow start(String token) {
        try {
            return ExportedRow.parseFrom(HEX.parseHex(token));
        } catch (IllegalArgumentException | InvalidProtocolBufferException malformed) {
            throw Failure.INVALID.because("the page token is not one that this route gave", malformed);
        }
    }
}
