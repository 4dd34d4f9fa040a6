package io.tallyhouse.runtime;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The age of one disk's oldest unfinished I/O, which shows a disk that hangs and one that fails alike. Work that has
 * failed and will be tried again stays unfinished until a try succeeds. Any thread may use it, and it never blocks.
 */
public final class DiskHealth {
    public static final Duration BAD_AFTER = Duration.ofSeconds(2);

    /** Unfinished until it is closed. */
    public final class Io implements AutoCloseable {
        private final long beganNanos = nanoTime.getAsLong();

        private Io() {}

        @Override
        public void close() {
            unfinished.remove(this);
        }
    }

    private final LongSupplier nanoTime;
    private final Set<Io> unfinished = ConcurrentHashMap.newKeySet();

    public DiskHealth(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    public Io begin() {
        Io io = new Io();
        unfinished.add(io);
        return io;
    }

    public Duration oldestUnfinished() {
        long nowNanos = nanoTime.getAsLong();
        return Duration.ofNanos(
                unfinished.stream().mapToLong(io -> nowNanos - io.beganNanos).reduce(0, Math::max));
    }

    public boolean isBad() {
        return oldestUnfinished().compareTo(BAD_AFTER) >= 0;
    }
}
