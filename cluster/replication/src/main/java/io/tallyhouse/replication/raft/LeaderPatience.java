package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Stretches the leader's timeout while a group keeps losing leaders that are alive. Among starved nodes, the next one
 * would be no quicker.
 */
final class LeaderPatience {
    /** By the number of leaders lost since the last calm. One or two are ordinary failovers. */
    private static final int[] FACTORS = {1, 1, 1, 3, 5};

    private static final long CALM_TICKS = Duration.ofSeconds(10).dividedBy(RaftTimers.TICK);
    private static final long LATELY_TICKS = Duration.ofMillis(500).dividedBy(RaftTimers.TICK);

    private @Nullable RaftEndpoint leader;
    private long calmTicks = CALM_TICKS;
    private long runningTicks = CALM_TICKS;
    private int lost;

    /**
     * @param present null if there is no leader, or its connection has broken
     * @param stalled whether a living leader has been out of touch for half the timeout
     * @param stalledItself whether this replica has just stood still for that long
     */
    void tick(@Nullable RaftEndpoint present, boolean stalled, boolean stalledItself) {
        runningTicks = stalledItself ? 0 : runningTicks + 1;
        calmTicks = stalled ? 0 : calmTicks + 1;
        if (leader != null && !leader.equals(present) && calmTicks < LATELY_TICKS) {
            lost = Math.min(lost + 1, FACTORS.length - 1);
        } else if (calmTicks >= CALM_TICKS) {
            lost = 0;
        }
        leader = present;
    }

    /** A replica that runs well would make a better leader, so it does not wait. */
    int factor() {
        return runningTicks < CALM_TICKS ? FACTORS[lost] : 1;
    }
}
