package io.tallyhouse.cluster;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.cluster.wire.Members;
import io.tallyhouse.cluster.wire.StoredMap;
import io.tallyhouse.cluster.wire.StoredNode;
import io.tallyhouse.replication.Groups;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Converts between the cluster map and its stored form. */
final class StoredMaps {
    static final int FORMAT_VERSION = 1;

    private StoredMaps() {}

    static StoredMap parse(ByteString bytes) {
        try {
            StoredMap map = StoredMap.parseFrom(bytes);
            if (map.getFormatVersion() != FORMAT_VERSION) {
                throw new IllegalStateException("the cluster map has the unknown format " + map.getFormatVersion());
            }
            return map;
        } catch (InvalidProtocolBufferException damaged) {
            throw new UncheckedIOException(damaged);
        }
    }

    /** The members of every replicated group, the root included. */
    static SortedMap<Integer, List<String>> groups(StoredMap map) {
        SortedMap<Integer, List<String>> groups = new TreeMap<>();
        groups.put(Groups.ROOT, ids(map.getRoot()));
        map.getShardsList().forEach(members -> groups.put(groups.size(), ids(members)));
        return groups;
    }

    static ClusterMap toMap(StoredMap map) {
        return new ClusterMap(
                map.getVersion(),
                map.getNodesList().stream().map(StoredMaps::toNode).toList(),
                groups(map).tailMap(Groups.ROOT + 1),
                map.getPlacementGroupsList().stream().map(StoredMaps::ids).toList());
    }

    static StoredNode toStored(ClusterNode node) {
        return StoredNode.newBuilder()
                .setId(node.id())
                .addAllRoles(node.roles().stream().sorted().map(Role::name).toList())
                .setPeerAddress(node.peerAddress())
                .setUrl(node.url().toString())
                .setS3Url(node.s3Url().toString())
                .build();
    }

    private static ClusterNode toNode(StoredNode node) {
        return new ClusterNode(
                node.getId(),
                node.getRolesList().stream().map(Role::valueOf).collect(toSet()),
                node.getPeerAddress(),
                URI.create(node.getUrl()),
                URI.create(node.getS3Url()));
    }

    private static List<String> ids(Members members) {
        return List.copyOf(members.getNodesList());
    }
}
