package io.tallyhouse.http;

import io.netty.channel.EventLoop;
import io.tallyhouse.runtime.scheduler.FairQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An event loop's work for requests that have had to wait. Left to itself a loop runs all its tasks before it reads again,
 * so everyone would wait for a flood's whole wave. This runs them by tenant in turn, and lets the loop read and reply to
 * others after each millisecond. Thread-safe.
 */
final class LoopBacklog {
    private static final long SLICE_NANOS = 1_000_000;
    private static final int CREDIT_TASKS = 4;

    private record Task(int tenant, Runnable work) {}

    private final EventLoop loop;
    private final FairQueue<Integer, Task> tasks = new FairQueue<>(CREDIT_TASKS);
    private boolean isRunning;

    LoopBacklog(EventLoop loop) {
        this.loop = loop;
    }

    void add(int tenant, Runnable work) {
        boolean mustStart;
        synchronized (this) {
            tasks.add(tenant, new Task(tenant, work));
            mustStart = !isRunning;
            isRunning = true;
        }
        if (mustStart) {
            loop.execute(this::runSlice);
        }
    }

    private void runSlice() {
        long endNanos = System.nanoTime() + SLICE_NANOS;
        boolean isEmpty = false;
        try {
            while (!isEmpty && System.nanoTime() - endNanos < 0) {
                Task task = next();
                isEmpty = task == null;
                if (task != null) {
                    task.work.run();
                }
            }
        } finally {
            if (!isEmpty) {
                // Unlike a plain task, one that is scheduled waits for the loop's next pass over its sockets.
                var _ = loop.schedule(this::runSlice, 0, TimeUnit.NANOSECONDS);
            }
        }
    }

    private synchronized @Nullable Task next() {
        Task task = tasks.poll();
        if (task == null) {
            isRunning = false;
            tasks.tidy();
        } else {
            tasks.charge(task.tenant, 1);
        }
        return task;
    }
}
