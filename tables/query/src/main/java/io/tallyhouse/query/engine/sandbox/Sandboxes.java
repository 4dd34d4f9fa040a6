package io.tallyhouse.query.engine.sandbox;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A worker's children. A new one takes about a second, so a tenant gets back the one that it last used, and from the
 * first statement on there is a spare that has served nobody.
 */
public final class Sandboxes implements AutoCloseable {
    private record Idle(String tenantId, Sandbox sandbox, Instant since) {}

    private static final Duration LONGEST_BLOAT = Duration.ofSeconds(10);

    private final Launcher launcher;
    private final InstantSource clock;
    private final int maxIdle;
    private final Duration longestLife;
    private final Deque<Idle> idleNewestFirst = new ArrayDeque<>();
    private final Set<Sandbox> all = new HashSet<>();
    private @Nullable Sandbox spare;
    private boolean closed;

    public Sandboxes(Path directory, Limits limits, int maxIdle, Duration longestLife, InstantSource clock) {
        this.launcher = new Launcher(directory, limits);
        this.clock = clock;
        this.maxIdle = maxIdle;
        this.longestLife = longestLife;
    }

    public Sandbox borrow(String tenantId) {
        Optional<Sandbox> used = takeIdle(tenantId);
        Sandbox sandbox = used.orElseGet(this::takeFresh);
        try {
            sandbox.begin();
            return sandbox;
        } catch (RequestException unfit) {
            discard(sandbox);
            if (used.isPresent() && !Thread.currentThread().isInterrupted()) {
                return borrow(tenantId);
            }
            // This is no fault of the statement's.
            throw Failure.UNAVAILABLE.because("the worker cannot run SQL: " + unfit.getMessage(), unfit);
        }
    }

    public void giveBack(String tenantId, Sandbox sandbox) {
        if (!sandbox.isUsableAt(clock.instant())) {
            discard(sandbox);
            return;
        }
        sandbox.reset();
        Idle surplus;
        synchronized (this) {
            idleNewestFirst.addFirst(new Idle(tenantId, sandbox, clock.instant()));
            surplus = idleNewestFirst.size() > maxIdle ? idleNewestFirst.removeLast() : null;
        }
        if (surplus != null) {
            discard(surplus.sandbox());
        }
    }

    /** Ends the idle ones whose time is up, or that sit on much memory. */
    public void sweep() {
        Instant now = clock.instant();
        removeIdle(each -> !each.sandbox().isUsableAt(now)
                        || (now.isAfter(each.since().plus(LONGEST_BLOAT))
                                && each.sandbox().isBloated()))
                .forEach(each -> discard(each.sandbox()));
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

    private synchronized Optional<Sandbox> takeIdle(String tenantId) {
        Optional<Idle> found = idleNewestFirst.stream()
                .filter(each ->
                        each.tenantId().equals(tenantId) && each.sandbox().isUsableAt(clock.instant()))
                .findFirst();
        found.ifPresent(idleNewestFirst::remove);
        return found.map(Idle::sandbox);
    }

    private synchronized Sandbox takeFresh() {
        if (closed) {
            throw Failure.UNAVAILABLE.because("the worker is stopping");
        }
        Sandbox fresh = spare == null ? start() : spare;
        spare = start();
        fresh.forgetBy(clock.instant().plus(longestLife));
        return fresh;
    }

    private Sandbox start() {
        Sandbox sandbox = launcher.start();
        all.add(sandbox);
        return sandbox;
    }

    private synchronized List<Idle> removeIdle(Predicate<Idle> unwanted) {
        List<Idle> removed = idleNewestFirst.stream().filter(unwanted).toList();
        idleNewestFirst.removeAll(removed);
        return removed;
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
