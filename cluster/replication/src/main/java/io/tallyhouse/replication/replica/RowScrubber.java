package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.platform.Platform;
import java.time.Duration;
import java.util.Collection;

/**
 * Checks each replica's rows once they are open, and then daily. Idle tables' rows may not be read for months, and damage
 * that waits so long can meet the loss of another disk.
 */
record RowScrubber(Collection<Replica> replicas, Platform platform) {
    private static final Duration PERIOD = Duration.ofDays(1);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final long BYTES_PER_PAUSE = 20 << 20;

    void start() {
        scrubAfter(PAUSE);
    }

    private void scrubAfter(Duration delay) {
        platform.loop(Groups.ROOT).schedule(() -> platform.disk().execute(this::scrub), delay);
    }

    /**
     * A group is read whole, so a large one is followed by a long rest. A first check gets no rest, since the group is not
     * healthy before it, and the next node of a rolling restart waits for that.
     */
    private void scrub() {
        long bytes = 0;
        for (Replica replica : replicas) {
            bytes += replica.scrubIfDue(PERIOD);
            if (bytes >= BYTES_PER_PAUSE) {
                break;
            }
        }
        scrubAfter(PAUSE.multipliedBy(Math.max(1, bytes / BYTES_PER_PAUSE)));
    }
}
