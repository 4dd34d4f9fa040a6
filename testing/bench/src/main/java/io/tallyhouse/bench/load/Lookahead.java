package io.tallyhouse.bench.load;

import com.google.common.util.concurrent.Futures;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Makes what each commit needs shortly before it is due, on one thread. Made only when due, a tick's files would take
 * all the generator's cores at once, and delay every request of that moment.
 */
final class Lookahead<T> implements AutoCloseable {
    private static final long LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Plan plan;
    private final IntFunction<T> maker;
    private final Map<Integer, FutureTask<T>> ordered = new ConcurrentHashMap<>();
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("lookahead").daemon().factory());
    private int next;

    Lookahead(Plan plan, IntFunction<T> maker) {
        this.plan = plan;
        this.maker = maker;
        this.next = plan.history();
    }

    /** Call from one thread, before it waits for that moment of the run. It returns when that is near. */
    void approach(RunClock clock, long runNanos) throws InterruptedException {
        // The run may start minutes from now, and a signature does not keep.
        clock.awaitUnlessPast(runNanos - LEAD_NANOS);
        for (; next < plan.commits() && plan.commit(next).dueNanos() <= runNanos + LEAD_NANOS; next++) {
            int index = next;
            FutureTask<T> task = new FutureTask<>(() -> maker.apply(index));
            ordered.put(index, task);
            thread.execute(task);
        }
    }

    boolean isReady(int index) {
        FutureTask<T> task = ordered.get(index);
        return task != null && task.isDone();
    }

    /** The caller makes it itself if the thread has fallen behind. */
    T take(int index) {
        FutureTask<T> task = Objects.requireNonNull(ordered.remove(index));
        task.run();
        return Objects.requireNonNull(Futures.getUnchecked(task));
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
