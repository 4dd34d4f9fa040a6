package io.tallyhouse.query.engine.sandbox;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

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
    private final Multiset<Audience> lentBriefly = HashMultiset.create();
    private final ListMultimap<Audience, CompletableFuture<Sandbox>> waiting = LinkedListMultimap.create();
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

    /**
     * One of the audience's own, if it is idle or another brief loan ends within this time. A new process costs as much as hundreds
     * of short reads, so those wait for each other. The borrower must begin its statement.
     */
    public Optional<Sandbox> borrowBriefly(Audience audience, Duration patience) {
        CompletableFuture<Sandbox> turn = new CompletableFuture<>();
        synchronized (this) {
            Optional<Sandbox> idle = takeIdle(audience);
            if (idle.isPresent() || !lentBriefly.contains(audience)) {
                idle.ifPresent(_ -> lentBriefly.add(audience));
                return idle;
            }
            waiting.put(audience, turn);
        }
        try {
            return Optional.ofNullable(Uninterruptibles.getUninterruptibly(turn, patience));
        } catch (ExecutionException | TimeoutException _) {
            synchronized (this) {
                return waiting.remove(audience, turn) ? Optional.empty() : Optional.of(turn.join());
            }
        }
    }

    public void giveBackBriefLoan(Audience audience, Sandbox sandbox) {
        try {
            giveBack(audience, sandbox);
        } finally {
            synchronized (this) {
                lentBriefly.remove(audience);
            }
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
            if (waiting.containsKey(audience)) {
                lentBriefly.add(audience);
                waiting.get(audience).removeFirst().complete(sandbox);
                return;
            }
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
