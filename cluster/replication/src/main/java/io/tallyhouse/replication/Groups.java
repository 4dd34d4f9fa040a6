package io.tallyhouse.replication;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.upgrade.Gate;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Reaches any replicated group's leader from this node, waiting out a short election. Futures fail with a {@link
 * io.tallyhouse.model.RequestException} within a few seconds, and complete on threads that must not block.
 */
public interface Groups extends Gate {
    /** The group that holds the cluster map. Catalog shards are the groups from 1 up. */
    int ROOT = 0;

    int MAX_COMMAND_BYTES = 4 << 20;

    /** How long a query of long work may wait for its turn at the leader. Its sender then gives up, and the leader drops it. */
    Duration LONG_QUERY_PATIENCE = Duration.ofSeconds(60);

    /**
     * Completes with the state machine's reply once a majority has synced the command. After {@code UNAVAILABLE} it
     * will never be applied; after {@code UNKNOWN} it may be, at most once.
     */
    CompletableFuture<ByteString> propose(int group, ByteString command);

    /** A linearizable read; it fails with {@code UNAVAILABLE} when no leader can confirm that it leads. */
    CompletableFuture<ByteString> query(int group, ByteString query);

    /** Needs no leader, and reads the newest rows that can be reached. Those may be of any age. */
    default CompletableFuture<ByteString> queryStale(int group, ByteString query) {
        return query(group, query);
    }

    /** Blocks a caller that a group has told to ask again soon. */
    default void pause(Duration wait) {
        LockSupport.parkNanos(wait.toNanos());
    }

    /** The node last known to lead the group. A hint for routing, never for correctness. */
    Optional<String> leader(int group);

    /** The groups that this node believes it leads, whose background work it should drive. */
    Set<Integer> ledHere();
}
