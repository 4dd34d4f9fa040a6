package io.tallyhouse.runtime.priority;

import io.tallyhouse.runtime.ThreadStarts;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs each task at once, on a thread of the priority that long work has now. Its threads end when they have been idle. */
public final class LongWorkThreads implements Executor {
    private final Executor starter = ThreadStarts.starter();
    private final BlockingQueue<Runnable> toIdleThread = new SynchronousQueue<>();
    private final BooleanSupplier yields;
    private final Executor yielding;
    private final Executor insistent;

    public LongWorkThreads(String name, BooleanSupplier yields) {
        this.yields = yields;
        yielding = Executors.newCachedThreadPool(LongWorkPriority.threads("low-" + name + "-", true));
        insistent = new ThreadPoolExecutor(
                0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, toIdleThread, LongWorkPriority.threads(name + "-", false));
    }

    @Override
    public void execute(Runnable task) {
        if (yields.getAsBoolean()) {
            yielding.execute(task);
        } else if (!toIdleThread.offer(task)) {
            starter.execute(() -> insistent.execute(task));
        }
    }
}
