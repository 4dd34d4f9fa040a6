package io.tallyhouse.membership;

import java.net.URI;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

final class TestMembers {
    private TestMembers() {}

    static ClusterNode node(String id, int port, Set<Role> roles) {
        return new ClusterNode(
                id,
                roles,
                id + ":" + port,
                URI.create("http://" + id + ":" + (port + 1)),
                URI.create("http://" + id + ":" + (port + 2)));
    }

    static List<ClusterNode> numbered(int count, int port) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> node("n" + number, port, EnumSet.allOf(Role.class)))
                .toList();
    }
}
