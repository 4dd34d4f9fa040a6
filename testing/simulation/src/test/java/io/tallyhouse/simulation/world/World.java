package io.tallyhouse.simulation.world;

import com.google.common.base.Throwables;
import io.tallyhouse.model.Futures;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Simulated time, and everything that is due in it. One thing runs at a time, in an order that the seed alone decides.
 * Blocking code runs in fibers: threads that take turns with the events, and so never run beside anything.
 */
public final class World {
    private static final long START_WALL_MS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    /** Far more than a sound run needs, so that only a loop that never lets time pass gets there. */
    private static final long MAX_EVENTS = 20_000_000;

    private record Event(long atNanos, long order, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNanos == other.atNanos ? Long.compare(order, other.order) : Long.compare(atNanos, other.atNanos);
        }
    }

    private final Queue<Event> events = new PriorityQueue<>();
    private final Set<Semaphore> fibers = new LinkedHashSet<>();
    private final Semaphore eventsTurn = new Semaphore(0);
    private final Map<String, Long> counts = new TreeMap<>();
    private final Chance chance;
    private final Consumer<String> trace;
    private final Set<Thread> fiberThreads = ConcurrentHashMap.newKeySet();
    private Semaphore runningFiber;
    private long nowNanos;
    private long scheduled;
    private long digest;
    private boolean ended;
    private String violation;

    public World(long seed, Consumer<String> trace) {
        this.chance = new Chance(seed);
        this.trace = trace;
    }

    public Chance chance() {
        return chance;
    }

    public long nowNanos() {
        return nowNanos;
    }

    public long wallTimeMs() {
        return START_WALL_MS + nowNanos / 1_000_000;
    }

    public void after(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), scheduled++, task));
    }

    public void note(String text) {
        trace.accept(nowNanos / 1000 / 1000.0 + " ms  " + text);
    }

    /** Counts something that happened, so that a test can tell that the runs do reach it. */
    public void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    /** Ends the run. It does not throw, because the code under test might catch that. */
    public void violated(String promise) {
        if (!ended) {
            note("VIOLATION " + promise);
            violation = promise;
            ended = true;
        }
    }

    public void require(boolean kept, Supplier<String> promise) {
        if (!kept) {
            violated(promise.get());
        }
    }

    /** Completes when the fiber has ended. */
    public CompletableFuture<Void> spawn(Runnable body) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Semaphore turn = new Semaphore(0);
        fibers.add(turn);
        Thread.startVirtualThread(() -> {
            fiberThreads.add(Thread.currentThread());
            turn.acquireUninterruptibly();
            guarded(() -> {
                requireRunning();
                body.run();
                done.complete(null);
            });
            fibers.remove(turn);
            fiberThreads.remove(Thread.currentThread());
            eventsTurn.release();
        });
        after(0, () -> resume(turn));
        return done;
    }

    /** False on a thread that the code under test has started, which must not wait for the world. */
    public boolean isOnFiber() {
        return fiberThreads.contains(Thread.currentThread());
    }

    /** Blocks the calling fiber while the world goes on. */
    public <T> T await(CompletableFuture<T> future) {
        Semaphore turn = runningFiber;
        future.whenComplete((_, _) -> after(0, () -> resume(turn)));
        yieldTurn(turn);
        return Futures.await(future);
    }

    public void sleep(long nanos) {
        Semaphore turn = runningFiber;
        after(nanos, () -> resume(turn));
        yieldTurn(turn);
    }

    /** Runs until {@code scenario} returns or a promise is broken. */
    public RunOutcome run(Runnable scenario) {
        spawn(scenario).thenRun(() -> ended = true);
        while (!ended) {
            Event event = events.remove();
            nowNanos = event.atNanos();
            digest = digest * 31 + nowNanos + event.order();
            guarded(event.task());
            require(scheduled < MAX_EVENTS, () -> "the run spins without end");
        }
        List.copyOf(fibers).forEach(this::resume);
        counts.put("events", scheduled);
        counts.put("simulated ms", nowNanos / 1_000_000);
        return new RunOutcome(Optional.ofNullable(violation), digest, counts);
    }

    private void guarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error problem) {
            if (!ended) {
                violated("a task failed: " + Throwables.getStackTraceAsString(problem));
            }
        }
    }

    private void resume(Semaphore fiber) {
        runningFiber = fiber;
        fiber.release();
        eventsTurn.acquireUninterruptibly();
    }

    private void yieldTurn(Semaphore turn) {
        requireRunning();
        eventsTurn.release();
        turn.acquireUninterruptibly();
        requireRunning();
    }

    private void requireRunning() {
        if (ended) {
            throw new IllegalStateException("the run has ended");
        }
    }
}
