package io.tallyhouse.membership.root;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.ClusterIdentity;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import io.tallyhouse.membership.wire.StoredAssignment;
import io.tallyhouse.membership.wire.StoredMap;
import io.tallyhouse.membership.wire.StoredNode;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.model.upgrade.Level;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Converts between the root group's state and its stored form. */
public final class StoredMaps {
    private static final int FORMAT_VERSION = 1;

    private StoredMaps() {}

    public static Topology parse(ByteString bytes) {
        StoredMap map = parse(StoredMap.parser(), bytes);
        if (map.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalArgumentException("the cluster map has format %d; this release reads format %d"
                    .formatted(map.getFormatVersion(), FORMAT_VERSION));
        }
        return new Topology(
                new ClusterIdentity(map.getClusterId(), map.getFoundedWithId()),
                Level.of(map.getLevel()),
                map.getEstablished(),
                map.getStoreHasRun(),
                map.getVersion(),
                Lists.transform(map.getNodesList(), StoredMaps::toNode),
                Lists.transform(map.getGroupsList(), StoredMaps::toAssignment),
                map.getOpenShards(),
                Lists.transform(map.getPlacementGroupsList(), StoredMaps::toAssignment),
                removed(map),
                ImmutableSet.copyOf(map.getUnconfirmedNodesList()),
                new ShardSplits(map.getSplitsList()));
    }

    private static Map<String, String> removed(StoredMap map) {
        Map<String, String> addresses = new LinkedHashMap<>();
        for (int at = 0; at < map.getRemovedNodesCount(); at++) {
            addresses.put(map.getRemovedNodes(at), Iterables.get(map.getRemovedAddressesList(), at, ""));
        }
        return addresses;
    }

    /** Only members write and send these bytes, so a failure means damage. */
    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException damaged) {
            throw new UncheckedIOException(damaged);
        }
    }

    public static StoredMap toStored(Topology topology) {
        return StoredMap.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setClusterId(topology.identity().id())
                .setFoundedWithId(topology.identity().sinceFounding())
                .setLevel(
                        topology.level() == Level.OLDEST ? 0 : topology.level().number())
                .setEstablished(topology.established())
                .setStoreHasRun(topology.storeHasRun())
                .setVersion(topology.version())
                .addAllNodes(Lists.transform(topology.nodes(), StoredMaps::toStored))
                .addAllGroups(Lists.transform(topology.groups(), StoredMaps::toStored))
                .setOpenShards(topology.openShards())
                .addAllPlacementGroups(Lists.transform(topology.placementGroups(), StoredMaps::toStored))
                .addAllRemovedNodes(topology.removed().keySet())
                .addAllRemovedAddresses(topology.removed().values())
                .addAllUnconfirmedNodes(topology.unconfirmed())
                .addAllSplits(topology.splits().all())
                .build();
    }

    private static StoredNode toStored(ClusterNode node) {
        return StoredNode.newBuilder()
                .setId(node.id())
                .addAllRoles(node.roles().stream().sorted().map(Role::name).toList())
                .setPeerAddress(node.peerAddress())
                .setUrl(node.url().toString())
                .setS3Url(node.s3Url().toString())
                .setZone(node.zone())
                .setState(node.state().name())
                .setPool(node.pool())
                .build();
    }

    private static ClusterNode toNode(StoredNode node) {
        return new ClusterNode(
                node.getId(),
                node.getRolesList().stream().map(Role::valueOf).collect(Collectors.toSet()),
                node.getPeerAddress(),
                URI.create(node.getUrl()),
                URI.create(node.getS3Url()),
                node.getZone(),
                ClusterNode.State.valueOf(node.getState()),
                node.getPool());
    }

    private static StoredAssignment toStored(Assignment group) {
        return StoredAssignment.newBuilder()
                .addAllMembers(group.members())
                .addAllTarget(group.isMoving() ? group.target() : List.of())
                .setEpoch(group.epoch())
                .setIdentity(group.identity())
                .addAllJoinedIn(Lists.transform(
                        group.everyone(),
                        node -> requireNonNull(group.joinedIn().get(node))))
                .build();
    }

    private static Assignment toAssignment(StoredAssignment group) {
        List<String> members = group.getMembersList();
        List<String> target = group.getTargetCount() == 0 ? members : group.getTargetList();
        Iterator<Long> versions = group.getJoinedInList().iterator();
        Set<String> everyone = ImmutableSet.copyOf(Iterables.concat(members, target));
        return new Assignment(
                members, target, group.getEpoch(), Maps.toMap(everyone, _ -> versions.next()), group.getIdentity());
    }
}
