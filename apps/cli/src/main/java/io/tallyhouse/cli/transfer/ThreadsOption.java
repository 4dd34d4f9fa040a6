package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** How many files are worked on at once. */
final class ThreadsOption {
    private static final long HEAP_BYTES_PER_THREAD = 512 << 20;
    private static final int MAX_THREADS = 256;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "How many files to work on at once (default: one for each core, if memory allows).")
    int threads = Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
            1,
            Runtime.getRuntime().availableProcessors());

    int count() {
        checkArgument(threads > 0 && threads <= MAX_THREADS, "--threads must be from 1 to %s", MAX_THREADS);
        return threads;
    }

    /** After a failure, no more work begins. Virtual threads would keep a pin from being renewed while they decode. */
    <T> void forEach(List<T> items, Consumer<T> work) {
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(count())) {
            items.forEach(item -> pool.execute(() -> {
                try {
                    if (!failure.isDone()) {
                        work.accept(item);
                    }
                } catch (RuntimeException | Error problem) {
                    failure.complete(problem);
                }
            }));
        }
        if (failure.isDone()) {
            Throwables.throwIfUnchecked(failure.join());
        }
    }
}
