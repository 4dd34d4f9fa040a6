package io.tallyhouse.bench.load;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/** Untimed work, such as preparing and checking, on a fixed number of virtual threads. */
public final class Parallel {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    private Parallel() {}

    /** Stops at the first failure, and throws it. */
    public static void forEach(String what, int count, int threads, PrintWriter progress, IntConsumer task) {
        AtomicInteger next = new AtomicInteger();
        AtomicReference<Throwable> failure = new AtomicReference<>();
        long startNanos = System.nanoTime();
        ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor();
        for (int worker = 0; worker < Math.min(threads, count); worker++) {
            workers.execute(() -> {
                try {
                    for (int index; failure.get() == null && (index = next.getAndIncrement()) < count; ) {
                        task.accept(index);
                    }
                } catch (RuntimeException | Error failed) {
                    failure.compareAndSet(null, failed);
                }
            });
        }
        workers.shutdown();
        while (!Uninterruptibles.awaitTerminationUninterruptibly(workers, PROGRESS_INTERVAL)) {
            progress.printf(Locale.ROOT, "%s: %,d of %,d%n", what, Math.min(next.get(), count), count);
        }
        if (failure.get() != null) {
            Throwables.throwIfUnchecked(failure.get());
        }
        progress.printf(Locale.ROOT, "%s: %,d in %.1f s%n", what, count, (System.nanoTime() - startNanos) / 1e9);
    }

    public static <T> List<T> map(String what, int count, int threads, PrintWriter progress, IntFunction<T> task) {
        Map<Integer, T> results = new ConcurrentHashMap<>();
        forEach(what, count, threads, progress, index -> results.put(index, task.apply(index)));
        return List.copyOf(new TreeMap<>(results).values());
    }

    /** Enough calls at once to keep a cluster on this machine busy, and too few to swamp a small one. */
    public static int callers() {
        return 4 * Runtime.getRuntime().availableProcessors();
    }
}
