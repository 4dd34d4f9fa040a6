package io.tallyhouse.store.disk;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.SharedBudget;
import io.tallyhouse.runtime.scheduler.FairQueue;
import io.tallyhouse.runtime.scheduler.Payer;
import java.io.Closeable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Platform threads for work that may wait on the disk, which would pin a virtual thread's carrier.
 * They serve tenants in turn, by bytes.
 */
public final class DiskThreads implements Closeable {
    private static final int TENANT_BYTES = 64 << 20;
    private static final int OVERHEAD_BYTES = 500;

    private record Task(int tenant, int bytes, Runnable work) {}

    private final SharedBudget budget = SharedBudget.withShare(TENANT_BYTES, "the store's disk is overloaded");
    private final FairQueue<Integer, Task> waiting = new FairQueue<>(Blocks.CHUNK_BYTES);
    private final ExecutorService threads;
    private final DiskHealth health;

    public DiskThreads(String name, int count, Scheduling scheduling, DiskHealth health) {
        this.health = health;
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                count,
                count,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                scheduling.threads(
                        Thread.ofPlatform().name(name + "-", 0).daemon().factory()));
        // One that long work started would inherit its low priority.
        pool.prestartAllCoreThreads();
        threads = pool;
    }

    /** For the store's own work. */
    public <T> CompletableFuture<T> run(int requestBytes, Supplier<T> task) {
        return run(Payer.NODE, requestBytes, task);
    }

    public <T> CompletableFuture<T> run(int tenant, int requestBytes, Supplier<T> task) {
        int bytes = requestBytes + OVERHEAD_BYTES;
        try {
            budget.take(tenant, bytes);
            return CompletableFuture.supplyAsync(() -> watched(task), work -> enqueue(new Task(tenant, bytes, work)))
                    .whenComplete((_, _) -> budget.giveBack(tenant, bytes));
        } catch (RequestException full) {
            return CompletableFuture.failedFuture(full);
        } catch (RejectedExecutionException closed) {
            return CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("the store is stopping"));
        }
    }

    @Override
    public void close() {
        threads.close();
    }

    private synchronized void enqueue(Task task) {
        threads.execute(() -> takeNext().work().run());
        waiting.add(task.tenant(), task);
    }

    private synchronized Task takeNext() {
        Task next = requireNonNull(waiting.poll());
        waiting.charge(next.tenant(), next.bytes());
        if (waiting.isEmpty()) {
            waiting.tidy();
        }
        return next;
    }

    private <T> T watched(Supplier<T> task) {
        try (DiskHealth.Io _ = health.begin()) {
            return task.get();
        }
    }
}
