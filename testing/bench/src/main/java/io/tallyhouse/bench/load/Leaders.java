package io.tallyhouse.bench.load;

import io.tallyhouse.bench.http.Reply;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Where each shard's commits go: to the leader that the last reply named, or on to the next node after a failure. */
public final class Leaders {
    private final List<URI> nodes;
    private final Map<String, URI> nodesByUrl;
    private final Map<Integer, URI> byShard = new ConcurrentHashMap<>();

    public Leaders(List<URI> nodes) {
        this.nodes = nodes;
        this.nodesByUrl = nodes.stream().collect(Collectors.toMap(URI::toString, node -> node, (first, _) -> first));
    }

    public URI of(int shard) {
        return byShard.getOrDefault(shard, nodes.get(shard % nodes.size()));
    }

    public URI any() {
        return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    }

    public void learn(int shard, URI asked, Reply reply) {
        URI named = reply.leader() == null ? asked : nodesByUrl.getOrDefault(reply.leader(), asked);
        URI next = reply.isFromServer() ? named : nodes.get((nodes.indexOf(asked) + 1) % nodes.size());
        if (!next.equals(asked)) {
            byShard.put(shard, next);
        }
    }
}
