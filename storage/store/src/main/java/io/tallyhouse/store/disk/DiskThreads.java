package io.tallyhouse.store.disk;

import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.Scheduling;
import java.io.Closeable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/** Platform threads for work that may wait on the disk, which would pin a virtual thread's carrier. */
public final class DiskThreads implements Closeable {
    private final ByteBudget budget = new ByteBudget();
    private final ExecutorService threads;
    private final DiskHealth health;

    public DiskThreads(String name, int count, Scheduling scheduling, DiskHealth health) {
        this.health = health;
        threads = Executors.newFixedThreadPool(
                count,
                scheduling.threads(
                        Thread.ofPlatform().name(name + "-", 0).daemon().factory()));
    }

    public <T> CompletableFuture<T> run(int requestBytes, Supplier<T> task) {
        return budget.admit(requestBytes, () -> {
            try {
                return CompletableFuture.supplyAsync(() -> watched(task), threads);
            } catch (RejectedExecutionException closed) {
                return CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("the store is stopping"));
            }
        });
    }

    @Override
    public void close() {
        threads.close();
    }

    private <T> T watched(Supplier<T> task) {
        try (DiskHealth.Io _ = health.begin()) {
            return task.get();
        }
    }
}
