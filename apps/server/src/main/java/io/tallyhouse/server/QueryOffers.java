package io.tallyhouse.server;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.catalog.queries.proto.Backlog;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import io.tallyhouse.query.service.Offers;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Sends each offer to two workers at random, so that its cost does not grow with the cluster and a repeated one finds room. */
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
        List<String> others = cluster.map().nodes().stream()
                .filter(node -> node.roles().contains(Role.WORKER) && node.isActive())
                .map(ClusterNode::id)
                .filter(node -> !node.equals(transport.self()) && transport.isConnected(node))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(others);
        others.stream()
                .limit(WORKERS)
                .forEach(node -> transport.send(node, Service.SQL_OFFERS, backlog.toByteString()));
        return !others.isEmpty();
    }
}
