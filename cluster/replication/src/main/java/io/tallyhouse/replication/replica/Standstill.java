package io.tallyhouse.replication.replica;

import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.raft.GroupContext;
import io.tallyhouse.runtime.WakingTime;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reports a stoppage once it has outlasted an ordinary start. Use it on the group's loop, except where said. */
final class Standstill {
    private static final Duration GRACE = Duration.ofSeconds(3);
    /** A round in which nobody answers takes this long. More is this node's own stall. */
    private static final Duration LONGEST_ROUND = Probes.TIMEOUT.plus(ReplicaSession.RUNNING_ROUND);

    private final GroupContext context;
    private final WakingTime waking;
    private @Nullable Stoppage found;
    private long sinceNanos;
    private volatile @Nullable Stoppage reported;

    Standstill(GroupContext context) {
        this.context = context;
        this.waking = new WakingTime(LONGEST_ROUND, context.platform().nanoTime());
    }

    /** From any thread. */
    Optional<Stoppage> reported() {
        return Optional.ofNullable(reported);
    }

    void found(Stoppage stoppage) {
        long nowNanos = waking.tick(context.platform().nanoTime());
        if (found == null) {
            sinceNanos = nowNanos;
        }
        found = stoppage;
        if (nowNanos - sinceNanos >= GRACE.toNanos()) {
            reported = stoppage;
        }
    }

    void end() {
        found = null;
        reported = null;
    }
}
