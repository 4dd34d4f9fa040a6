package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Which nodes' disks are full, this one's included. A node says so again and again while it is. Thread-safe. */
public final class FullDisks {
    private static final Duration BELIEVED = Duration.ofSeconds(1);

    private final Transport transport;
    private final Platform platform;
    private final Map<String, Long> heardNanos = new ConcurrentHashMap<>();
    private volatile boolean ownIsFull;

    public FullDisks(Transport transport, Platform platform) {
        this.transport = transport;
        this.platform = platform;
    }

    public boolean ownIsFull() {
        return ownIsFull;
    }

    public void setOwnIsFull(boolean full) {
        ownIsFull = full;
    }

    public void heardFrom(String node) {
        heardNanos.put(node, platform.nanoTime());
    }

    public void forgetOldNews() {
        heardNanos.values().removeIf(nanos -> platform.nanoTime() - nanos > BELIEVED.toNanos());
    }

    boolean isFull(String node) {
        return node.equals(transport.self()) ? ownIsFull : heardNanos.containsKey(node);
    }

    /** Whether these voters can commit only with the help of a full disk. */
    boolean block(Collection<RaftEndpoint> voters, Predicate<RaftEndpoint> answers) {
        if (!ownIsFull && heardNanos.isEmpty()) {
            return false;
        }
        int full = 0;
        int roomy = 0;
        for (RaftEndpoint voter : voters) {
            String node = RaftModels.member(voter).getNode();
            if (isFull(node)) {
                full++;
            } else if (node.equals(transport.self()) || answers.test(voter)) {
                roomy++;
            }
        }
        return full > 0 && 2 * roomy <= voters.size();
    }
}
