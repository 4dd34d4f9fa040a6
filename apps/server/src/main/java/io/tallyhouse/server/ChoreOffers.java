package io.tallyhouse.server;

import com.google.protobuf.ByteString;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;

/**
 * Tells workers which shards have chores due, so that none of them polls. A shard's work goes to one worker, on its
 * leader's node if there is one, and to a few more when it has waited. A lost offer is made again by the next survey.
 */
final class ChoreOffers implements Upkeep.DueListener {
    /** For each such wait, another worker is asked to help. */
    private static final Duration WAIT_PER_HELPER = Duration.ofSeconds(2);

    private static final int MAX_HELPERS = 3;

    private final Transport transport;
    private final Cluster cluster;

    ChoreOffers(Transport transport, Cluster cluster) {
        this.transport = transport;
        this.cluster = cluster;
    }

    /** @param worker takes a chore and a shard, and must not block */
    void deliverTo(ObjIntConsumer<Chore> worker) {
        transport.onMessage(Service.CLUSTER, (_, message) -> {
            String offer = message.toStringUtf8();
            int gap = offer.indexOf(' ');
            worker.accept(Chore.valueOf(offer.substring(0, gap)), Integer.parseInt(offer.substring(gap + 1)));
        });
    }

    @Override
    public void due(Chore chore, int shard, Duration waited) {
        List<String> workers = cluster.map().nodes().stream()
                .filter(node -> node.roles().contains(Role.WORKER))
                .map(ClusterNode::id)
                .filter(node -> node.equals(transport.self()) || transport.isConnected(node))
                .collect(Collectors.toCollection(ArrayList::new));
        if (workers.isEmpty()) {
            return;
        }
        // Always the same one, which then has the tables' layouts at hand.
        String first = workers.contains(transport.self()) ? transport.self() : workers.get(shard % workers.size());
        ByteString offer = ByteString.copyFromUtf8(chore.name() + " " + shard);
        transport.send(first, Service.CLUSTER, offer);

        workers.remove(first);
        Collections.shuffle(workers);
        workers.stream()
                .limit(Math.clamp(waited.dividedBy(WAIT_PER_HELPER), 0, MAX_HELPERS))
                .forEach(helper -> transport.send(helper, Service.CLUSTER, offer));
    }
}
