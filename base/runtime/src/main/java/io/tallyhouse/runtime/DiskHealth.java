package io.tallyhouse.runtime;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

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
            if (equals(probe)) {
                lastProbeTook = age();
            }
            unfinished.remove(this);
        }

        private Duration age() {
            return Duration.ofNanos(nanoTime.getAsLong() - beganNanos);
        }
    }

    private final LongSupplier nanoTime;
    private final Set<Io> unfinished = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Io probe;
    private volatile Duration lastProbeTook = Duration.ZERO;

    public DiskHealth(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    public Io begin() {
        Io io = new Io();
        unfinished.add(io);
        return io;
    }

    /** For a {@link DiskProbe}, whose work is the same on every disk, so that their times can be compared. */
    Io beginProbe() {
        Io io = begin();
        probe = io;
        return io;
    }

    /** How long the last probe took, or the present one if that has taken longer. */
    public Duration lateness() {
        Io latest = probe;
        return latest != null && unfinished.contains(latest)
                ? Comparators.max(latest.age(), lastProbeTook)
                : lastProbeTook;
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
