package io.tallyhouse.server;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.catalog.protocol.queries.Backlog;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterMap;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.query.service.Offers;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Sends each offer to two of its pool's workers at random, so that its cost does not grow with the cluster and a repeated one finds room. */
record QueryOffers(Transport transport, Cluster cluster) implements Offers {
    private static final int WORKERS = 2;

    /** @param worker must not block */
    void deliverTo(Consumer<Backlog> worker) {
        transport.onMessage(Service.SQL_OFFERS, (_, offer) -> {
            try {
                worker.accept(Backlog.parseFrom(offer));
            } catch (InvalidProtocolBufferException malformed) {
                throw new UncheckedIOException(malformed);
            }
        });
    }

    @Override
    public boolean send(Backlog backlog) {
        ClusterMap map = cluster.map();
        String pool = map.staffedPool(backlog.getPool());
        List<String> others = map.nodes().stream()
                .filter(node -> node.worksFor(pool))
                .map(ClusterNode::id)
                .filter(node -> !node.equals(transport.self()) && transport.isConnected(node))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(others);
        others.stream()
                .limit(WORKERS)
                .forEach(node -> transport.send(node, Service.SQL_OFFERS, backlog.toByteString()));
        return !others.isEmpty();
    }

    @Override
    public boolean isForThisNode(String pool) {
        ClusterMap map = cluster.map();
        return map.node(transport.self())
                .filter(self -> self.pool().equals(map.staffedPool(pool)))
                .isPresent();
    }
}
