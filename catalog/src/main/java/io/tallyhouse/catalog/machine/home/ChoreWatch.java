package io.tallyhouse.catalog.machine.home;

import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import java.time.Duration;
import java.util.List;

/**
 * Says each second whether a home shard has a chore due. Every chore that DDL took back has left a tombstone, which an idle
 * shard never compacts away, so a look starts near where the last one ended. Only queries use it, so it cannot make
 * replicas differ.
 */
public final class ChoreWatch {
    /** Covers commands that got their time before a look, and were applied after it. */
    private static final long OVERLAP_MS = Duration.ofSeconds(30).toMillis();

    /** Whatever the overlap has missed waits no longer than this. */
    private static final long WHOLE_LOOK_MS = Duration.ofMinutes(5).toMillis();

    private long noneByMs;
    private long lookedWholeAtMs;

    public synchronized HomeReply anyDue(LogPosition position, Rows rows) {
        long nowMs = position.logTimeMs();
        if (nowMs < noneByMs - OVERLAP_MS || nowMs - lookedWholeAtMs > WHOLE_LOOK_MS) {
            noneByMs = 0;
            lookedWholeAtMs = nowMs;
        }
        List<Chore> first = ChoreRows.due(Math.max(0, noneByMs - OVERLAP_MS), 1, position, rows);
        noneByMs = first.isEmpty() ? nowMs : first.getFirst().getId().getDueMs();
        return HomeReply.newBuilder()
                .setMore(!first.isEmpty())
                .setChoresFromMs(noneByMs)
                .build();
    }

    /** The rows have been replaced by others. */
    synchronized void reset() {
        noneByMs = 0;
    }
}
