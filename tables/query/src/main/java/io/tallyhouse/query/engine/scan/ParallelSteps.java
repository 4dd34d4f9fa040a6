package io.tallyhouse.query.engine.scan;

import com.google.common.base.Throwables;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking steps side by side. The first failure, or an interrupt, stops the rest, and none outlives the call. */
public final class ParallelSteps {
    public interface Step<T, R> {
        R apply(T item) throws IOException, InterruptedException;
    }

    private ParallelSteps() {}

    public static <T, R> List<R> map(List<T> items, int width, Step<T, R> step) {
        try {
            return items.size() == 1
                    ? Collections.singletonList(step.apply(items.getFirst()))
                    : sideBySide(items, width, step);
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            throw Failure.UNAVAILABLE.because("the statement was stopped");
        } catch (IOException | ExecutionException failed) {
            Throwable cause = failed instanceof IOException ? failed : Objects.requireNonNull(failed.getCause());
            Throwables.throwIfUnchecked(cause);
            throw Failure.UNAVAILABLE.because("the worker cannot use its disk: " + cause, cause);
        }
    }

    private static <T, R> List<R> sideBySide(List<T> items, int width, Step<T, R> step)
            throws InterruptedException, ExecutionException {
        ExecutorService threads =
                Executors.newFixedThreadPool(width, Thread.ofVirtual().factory());
        try {
            CompletionService<R> done = new ExecutorCompletionService<>(threads);
            List<Future<R>> results = new ArrayList<>();
            items.forEach(item -> results.add(done.submit(() -> step.apply(item))));
            for (int left = items.size(); left > 0; left--) {
                done.take().get();
            }
            return results.stream().map(Future::resultNow).toList();
        } finally {
            threads.shutdownNow();
            threads.close();
        }
    }
}
