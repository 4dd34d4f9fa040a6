package io.tallyhouse.worker.ingest;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.Scheduling;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * The threads that parse events and write Parquet, and the memory for their rows. They are platform threads, because a
 * virtual one that computes keeps its carrier from commits. Each has a small allowance, and one at a time a large one.
 */
final class Encoders implements AutoCloseable {
    private static final long SMALL_BYTES = 16 << 20;
    private static final long LARGE_BYTES = 256 << 20;

    private final ExecutorService threads;
    private final LoadingCache<Integer, Semaphore> tenantShares;
    private final Semaphore large = new Semaphore(1, true);

    /** Counts the memory of one task's rows. */
    final class Allowance {
        private long usedBytes;
        private long postBytes;
        private boolean isLarge;

        /** Whether the task should take no further post. */
        boolean isSpent() {
            return usedBytes > SMALL_BYTES / 2;
        }

        void beginPost() {
            postBytes = 0;
        }

        void use(long bytes) {
            usedBytes += bytes;
            postBytes += bytes;
            if (postBytes > LARGE_BYTES) {
                throw Failure.TOO_LARGE.because(
                        "as rows, the post takes over %d MiB; send fewer at once".formatted(LARGE_BYTES >> 20));
            }
            if (usedBytes > SMALL_BYTES && !isLarge) {
                large.acquireUninterruptibly();
                isLarge = true;
            }
        }
    }

    Encoders(int count) {
        threads = Executors.newFixedThreadPool(
                count,
                Scheduling.PATIENT.threads(
                        Thread.ofPlatform().name("ingest-", 0).daemon().factory()));
        tenantShares = Caffeine.newBuilder().weakValues().build(_ -> new Semaphore(Math.ceilDiv(count, 2), true));
    }

    /** The task must let go of its rows before it returns. */
    <T> T run(int tenant, Function<Allowance, T> task) {
        Semaphore share = tenantShares.get(tenant);
        share.acquireUninterruptibly();
        Allowance allowance = new Allowance();
        try {
            return Futures.await(CompletableFuture.supplyAsync(() -> task.apply(allowance), threads));
        } finally {
            large.release(allowance.isLarge ? 1 : 0);
            share.release();
        }
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
