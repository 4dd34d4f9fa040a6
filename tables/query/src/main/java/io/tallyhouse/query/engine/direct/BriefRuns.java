package io.tallyhouse.query.engine.direct;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.sandbox.Audience;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.sandbox.Sandboxes;
import io.tallyhouse.runtime.FairSlots;
import io.tallyhouse.runtime.Scheduling;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs work in a warm process, for tenants in turn, and stops it unless it is brief. */
final class BriefRuns implements AutoCloseable {
    private static final Duration MOST_CPU = Duration.ofMillis(250);
    private static final Duration LONGEST = Duration.ofMillis(1500);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    /** After this, the queue gives the audience another process. */
    private static final Duration PROCESS_PATIENCE = Duration.ofMillis(250);

    /** How long work has to heed a stop, before its process is ended. */
    private static final Duration STOP_PATIENCE = Duration.ofMillis(500);

    private static final int MAX_AT_ONCE = 32;

    private final Sandboxes sandboxes;
    private final FairSlots slots =
            new FairSlots(Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 4, MAX_AT_ONCE));

    /** Analysis would hold a virtual thread's carrier, which commits need. */
    private final ExecutorService threads = Executors.newCachedThreadPool(Scheduling.PATIENT.threads(
            Thread.ofPlatform().name("direct-read").daemon().factory()));

    BriefRuns(Sandboxes sandboxes) {
        this.sandboxes = sandboxes;
    }

    /** Empty if the audience has no process to spare. */
    <T> Optional<T> run(int tenant, Audience audience, Function<Sandbox, T> work) {
        try {
            Optional<Sandbox> lent = sandboxes.borrowBriefly(audience, PROCESS_PATIENCE);
            return lent.isEmpty() ? Optional.empty() : new Run<>(tenant, audience, lent.get(), work).toEnd();
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private final class Run<T> {
        private final int tenant;
        private final Audience audience;
        private final Sandbox sandbox;
        private final Function<Sandbox, T> work;
        private final CompletableFuture<T> outcome = new CompletableFuture<>();

        /** Set while the process is this run's. Later it may be another's, which must not be stopped. */
        private @Nullable Thread holder;

        private boolean isStopped;

        Run(int tenant, Audience audience, Sandbox sandbox, Function<Sandbox, T> work) {
            this.tenant = tenant;
            this.audience = audience;
            this.sandbox = sandbox;
            this.work = work;
        }

        Optional<T> toEnd() throws InterruptedException {
            CompletableFuture<Void> slot = slots.take(tenant);
            var _ = slot.thenRunAsync(this::perform, threads);
            Stopwatch waited = Stopwatch.createStarted();
            try {
                while (!endsWithin(outcome, CHECK_INTERVAL)) {
                    if (hasHadItsTime() || waited.elapsed().compareTo(LONGEST) > 0) {
                        throw new NotShort("it takes long");
                    }
                }
                return Optional.of(outcome.get());
            } catch (ExecutionException failed) {
                Throwables.throwIfUnchecked(Objects.requireNonNull(failed.getCause()));
                throw new IllegalStateException(failed);
            } finally {
                if (!outcome.isDone()) {
                    giveUp(slot);
                }
            }
        }

        private void giveUp(CompletableFuture<Void> slot) throws InterruptedException {
            if (slots.withdraw(tenant, slot)) {
                sandboxes.giveBackBriefLoan(audience, sandbox);
                return;
            }
            stop();
            // The queued statement is then likely to get the same process.
            if (!endsWithin(outcome, STOP_PATIENCE)) {
                end();
            }
        }

        private void perform() {
            try {
                T result;
                try {
                    sandbox.begin();
                    hold();
                    result = work.apply(sandbox);
                } finally {
                    release();
                }
                outcome.complete(result);
            } catch (RuntimeException | Error failed) {
                outcome.completeExceptionally(failed);
            }
        }

        private synchronized void hold() {
            if (isStopped) {
                throw Failure.UNAVAILABLE.because("the statement was stopped");
            }
            holder = Thread.currentThread();
        }

        private void release() {
            synchronized (this) {
                holder = null;
                var _ = Thread.interrupted();
            }
            slots.giveBack(tenant);
            sandboxes.giveBackBriefLoan(audience, sandbox);
        }

        private synchronized boolean hasHadItsTime() {
            if (holder == null) {
                return false;
            }
            sandbox.enforceLimits();
            return sandbox.statementCpu().compareTo(MOST_CPU) > 0;
        }

        private synchronized void stop() {
            isStopped = true;
            if (holder != null) {
                sandbox.interrupt();
            }
        }

        private synchronized void end() {
            if (holder != null) {
                holder.interrupt();
            }
        }
    }

    private static boolean endsWithin(Future<?> work, Duration time) throws InterruptedException {
        try {
            work.get(time.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException _) {
            // The future tells which.
        }
        return work.isDone();
    }
}
