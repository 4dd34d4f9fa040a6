package io.tallyhouse.runtime;

import java.time.Duration;

/** Tells, from frequent looks at one database, whether its full write buffers have stopped reaching the disk. */
public final class FlushWatch {
    /** 1 while any is stuck, with the tag {@code of} for the kind of database. */
    public static final String GAUGE = "disk.flush.stuck";

    public static final Duration STUCK_AFTER = Duration.ofSeconds(30);

    private long waitingRows;
    private long movedAtNanos;

    public synchronized boolean isStuck(long rowsInFullBuffers, long nowNanos) {
        if (waitingRows == 0 || rowsInFullBuffers < waitingRows) {
            movedAtNanos = nowNanos;
        }
        waitingRows = rowsInFullBuffers;
        return nowNanos - movedAtNanos >= STUCK_AFTER.toNanos();
    }
}
