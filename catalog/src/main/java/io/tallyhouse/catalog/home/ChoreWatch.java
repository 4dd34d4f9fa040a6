package io.tallyhouse.catalog.home;

import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import java.time.Duration;

/**
 * Says each second whether a home shard has a chore due. Every chore that DDL took back has left a tombstone, which an idle
 * shard never compacts away, so a look starts near where the last one found nothing. Only queries use it, so it cannot make
 * replicas differ.
 */
final class ChoreWatch {
    /** Covers commands that got their time before a look, and were applied after it. */
    private static final long OVERLAP_MS = Duration.ofSeconds(30).toMillis();

    /** Whatever the overlap has missed waits no longer than this. */
    private static final long WHOLE_LOOK_MS = Duration.ofMinutes(5).toMillis();

    private long noneByMs;
    private long lookedWholeAtMs;

    synchronized HomeReply anyDue(LogPosition position, Rows rows) {
        long nowMs = position.logTimeMs();
        if (nowMs < noneByMs - OVERLAP_MS || nowMs - lookedWholeAtMs > WHOLE_LOOK_MS) {
            noneByMs = 0;
            lookedWholeAtMs = nowMs;
        }
        boolean isDue = !ChoreRows.due(Math.max(0, noneByMs - OVERLAP_MS), 1, position, rows)
                .isEmpty();
        if (!isDue) {
            noneByMs = nowMs;
        }
        return HomeReply.newBuilder().setMore(isDue).build();
    }

    /** The rows have been replaced by others. */
    synchronized void reset() {
        noneByMs = 0;
    }
}
