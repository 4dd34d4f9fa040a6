package io.tallyhouse.model;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the steps of a request that usually needs no thread of its own. Only a step that may block goes to one, so the
 * same code serves a network thread and a caller that is free to wait.
 *
 * @param resuming goes on with the request, on its tenant's behalf, after it has waited for another thread
 */
public record Steps(Executor blocking, Executor resuming) {
    /** Waits for the work, and lends it this thread for the steps that block. */
    public static <T> T await(Function<Steps, CompletableFuture<T>> work) {
        BlockingQueue<Runnable> steps = new LinkedBlockingQueue<>();
        CompletableFuture<T> result = work.apply(new Steps(steps::add, steps::add));
        var _ = result.whenComplete((_, _) -> steps.add(() -> {}));
        while (!result.isDone()) {
            Uninterruptibles.takeUninterruptibly(steps).run();
        }
        return Futures.await(result);
    }

    /** Runs the step at once. What it throws fails the result. */
    public static <T> CompletableFuture<T> now(Supplier<CompletableFuture<T>> step) {
        try {
            return step.get();
        } catch (RuntimeException | Error problem) {
            return CompletableFuture.failedFuture(problem);
        }
    }

    /** The refusal that failed a future. Any other failure is thrown on. */
    public static RequestException refusal(Throwable problem) {
        Throwable cause = problem instanceof CompletionException ? problem.getCause() : problem;
        if (cause instanceof RequestException refusal) {
            return refusal;
        }
        throw new CompletionException(cause);
    }

    public <T> CompletableFuture<T> run(boolean mayBlock, Supplier<T> step) {
        return CompletableFuture.supplyAsync(step, mayBlock ? blocking : Runnable::run);
    }

    /** Blocks for as long as the step takes to begin its result, but not until that is complete. */
    public <T> CompletableFuture<T> begin(Supplier<CompletableFuture<T>> step) {
        return CompletableFuture.completedFuture(step).thenComposeAsync(Supplier::get, blocking);
    }
}
