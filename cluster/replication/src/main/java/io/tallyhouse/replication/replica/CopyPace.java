package io.tallyhouse.replication.replica;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Spaces out the chunks of all the copies that a node makes, to leave its disk to commits. Thread-safe. */
public final class CopyPace {
    private final long bytesPerSecond;
    private final LongSupplier nanoTime;
    private long freeAtNanos;

    public CopyPace(long bytesPerSecond, LongSupplier nanoTime) {
        this.bytesPerSecond = bytesPerSecond;
        this.nanoTime = nanoTime;
        this.freeAtNanos = nanoTime.getAsLong();
    }

    /** How long to wait before fetching this many bytes. */
    synchronized Duration reserve(long bytes) {
        long nowNanos = nanoTime.getAsLong();
        long waitNanos = Math.max(0, freeAtNanos - nowNanos);
        freeAtNanos = nowNanos + waitNanos + TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
        return Duration.ofNanos(waitNanos);
    }
}
