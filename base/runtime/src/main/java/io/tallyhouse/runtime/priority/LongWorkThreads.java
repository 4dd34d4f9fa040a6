package io.tallyhouse.runtime.priority;

import io.tallyhouse.runtime.ThreadStarts;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs each task at once, on a thread of the priority that long work has now. Its threads end when they have been idle. */
public final class LongWorkThreads implements Executor {
    private final Executor starter = ThreadStarts.starter();
    private final BooleanSupplier yields;
    private final ThreadPoolExecutor yielding;
    private final ThreadPoolExecutor insistent;

    public LongWorkThreads(String name, BooleanSupplier yields) {
        this.yields = yields;
        yielding = pool(LongWorkPriority.threads("low-" + name + "-", true));
        insistent = pool(LongWorkPriority.threads(name + "-", false));
    }

    /** The caller never starts a thread, which would make it wait for that thread to get a core. */
    @Override
    public void execute(Runnable task) {
        ThreadPoolExecutor pool = yields.getAsBoolean() ? yielding : insistent;
        if (!pool.getQueue().offer(task)) {
            starter.execute(() -> pool.execute(task));
        }
    }

    private static ThreadPoolExecutor pool(ThreadFactory threads) {
        return new ThreadPoolExecutor(0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), threads);
    }
}
