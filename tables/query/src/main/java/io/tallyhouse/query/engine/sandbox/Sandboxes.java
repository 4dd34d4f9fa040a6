package io.tallyhouse.query.engine.sandbox;

import com.sun.management.OperatingSystemMXBean;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A worker's children. A new one takes about a second, so an audience gets back the one that it last used, and from the
 * first statement on there are spares that have served nobody: more of them while many are taken.
 */
public final class Sandboxes implements AutoCloseable {
    private record Idle(Audience audience, Sandbox sandbox, Instant since) {}

    private static final Duration LONGEST_BLOAT = Duration.ofSeconds(10);

    private static final int MAX_SPARES = 8;
    private static final Duration LATELY = Duration.ofSeconds(10);
    private static final long IDLE_MEMORY_BYTES =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 8;

    private final Launcher launcher;
    private final InstantSource clock;
    private final int maxIdle;
    private final Duration longestLife;
    private final Deque<Idle> idleNewestFirst = new ArrayDeque<>();
    private final Set<Sandbox> all = new HashSet<>();
    private final Deque<Sandbox> spares = new ArrayDeque<>();
    private final Deque<Instant> sparesTaken = new ArrayDeque<>();
    private boolean closed;

    public Sandboxes(Path directory, Limits limits, int maxIdle, Duration longestLife, InstantSource clock) {
        this.launcher = new Launcher(directory, limits);
        this.clock = clock;
        this.maxIdle = maxIdle;
        this.longestLife = longestLife;
    }

    public Sandbox borrow(Audience audience) {
        Optional<Sandbox> used = takeIdle(audience);
        Sandbox sandbox = used.orElseGet(this::takeFresh);
        try {
            sandbox.begin();
            return sandbox;
        } catch (RequestException unfit) {
            discard(sandbox);
            if (used.isPresent() && !Thread.currentThread().isInterrupted()) {
                return borrow(audience);
            }
            // This is no fault of the statement's.
            throw Failure.UNAVAILABLE.because("the worker cannot run SQL: " + unfit.getMessage(), unfit);
        }
    }

    public void giveBack(Audience audience, Sandbox sandbox) {
        if (!sandbox.isUsableAt(clock.instant())) {
            discard(sandbox);
            return;
        }
        sandbox.reset();
        Idle surplus;
        synchronized (this) {
            idleNewestFirst.addFirst(new Idle(audience, sandbox, clock.instant()));
            surplus = idleNewestFirst.size() > maxIdle ? idleNewestFirst.removeLast() : null;
        }
        if (surplus != null) {
            discard(surplus.sandbox());
        }
    }

    /** Ends the idle ones whose time is up, or that have kept the memory that a large statement took, and the oldest of too many. */
    public void sweep() {
        Instant now = clock.instant();
        long keptBytes = 0;
        for (Idle each : idle()) {
            long bytes = each.sandbox().residentBytes();
            boolean isBloated = now.isAfter(each.since().plus(LONGEST_BLOAT)) && bytes > 2 * Limits.HEAP_BYTES;
            if (each.sandbox().isUsableAt(now) && !isBloated && keptBytes < IDLE_MEMORY_BYTES) {
                keptBytes += Math.min(bytes, 2 * Limits.HEAP_BYTES);
            } else if (remove(each)) {
                discard(each.sandbox());
            }
        }
    }

    public synchronized int count() {
        return all.size();
    }

    @Override
    public void close() {
        List<Sandbox> left;
        synchronized (this) {
            closed = true;
            left = List.copyOf(all);
        }
        left.forEach(this::discard);
    }

    private synchronized Optional<Sandbox> takeIdle(Audience audience) {
        Optional<Idle> found = idleNewestFirst.stream()
                .filter(each ->
                        each.audience().equals(audience) && each.sandbox().isUsableAt(clock.instant()))
                .findFirst();
        found.ifPresent(idleNewestFirst::remove);
        return found.map(Idle::sandbox);
    }

    private synchronized Sandbox takeFresh() {
        if (closed) {
            throw Failure.UNAVAILABLE.because("the worker is stopping");
        }
        Sandbox fresh = spares.isEmpty() ? start() : spares.remove();
        Instant now = clock.instant();
        sparesTaken.removeIf(taken -> taken.isBefore(now.minus(LATELY)));
        sparesTaken.add(now);
        while (spares.size() < Math.clamp(sparesTaken.size() / 2, 1, Math.clamp(maxIdle, 1, MAX_SPARES))) {
            spares.add(start());
        }
        fresh.forgetBy(clock.instant().plus(longestLife));
        return fresh;
    }

    private Sandbox start() {
        Sandbox sandbox = launcher.start();
        all.add(sandbox);
        return sandbox;
    }

    private synchronized List<Idle> idle() {
        return List.copyOf(idleNewestFirst);
    }

    private synchronized boolean remove(Idle unwanted) {
        return idleNewestFirst.remove(unwanted);
    }

    private void discard(Sandbox sandbox) {
        synchronized (this) {
            if (!all.remove(sandbox)) {
                return;
            }
        }
        sandbox.discard();
    }
}
