package io.tallyhouse.replication.replica;

import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.raft.GroupContext;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports a stoppage once it has outlasted an ordinary start. Use it on the group's loop, except where said. */
final class Standstill {
    private static final Logger LOG = LoggerFactory.getLogger(Standstill.class);
    private static final Duration GRACE = Duration.ofSeconds(3);

    private final GroupContext context;
    private @Nullable Stoppage found;
    private long sinceNanos;
    private volatile @Nullable Stoppage reported;

    Standstill(GroupContext context) {
        this.context = context;
    }

    /** From any thread. */
    Optional<Stoppage> reported() {
        return Optional.ofNullable(reported);
    }

    void found(Stoppage stoppage) {
        long nowNanos = context.platform().nanoTime();
        if (found == null) {
            sinceNanos = nowNanos;
        }
        found = stoppage;
        if (nowNanos - sinceNanos >= GRACE.toNanos() && !stoppage.equals(reported)) {
            LOG.warn("{}", stoppage.explanation());
            reported = stoppage;
        }
    }

    void end() {
        if (reported != null) {
            LOG.info("{} can go on", Hearing.partName(context.group()));
        }
        found = null;
        reported = null;
    }
}
