package io.tallyhouse.store;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking work on a bounded number of virtual threads. */
public final class Concurrently {
    private Concurrently() {}

    /** Starts no more items once one has failed, and throws that failure when the others have ended. */
    public static <T> void forEach(List<T> items, int limit, Consumer<T> action) {
        if (items.size() <= 1) {
            items.forEach(action);
            return;
        }
        Queue<T> waiting = new ConcurrentLinkedQueue<>(items);
        AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int thread = 0; thread < Math.min(limit, items.size()); thread++) {
                threads.execute(() -> {
                    try {
                        for (T item; failure.get() == null && (item = waiting.poll()) != null; ) {
                            action.accept(item);
                        }
                    } catch (RuntimeException | Error problem) {
                        failure.compareAndSet(
                                null, problem instanceof RuntimeException own ? own : new CompletionException(problem));
                    }
                });
            }
        }
        RuntimeException first = failure.get();
        if (first != null) {
            throw first;
        }
    }
}
