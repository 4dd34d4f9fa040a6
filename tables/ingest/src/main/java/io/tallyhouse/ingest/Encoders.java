package io.tallyhouse.ingest;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.FairSlots;
import io.tallyhouse.runtime.Patience;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.runtime.scheduler.WorkLine;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Bounds the memory of the tasks that parse events and write Parquet, which the node's scheduler runs. Each has a small
 * allowance, and one at a time a large one.
 */
final class Encoders implements AutoCloseable {
    private static final long SMALL_BYTES = 16 << 20;
    private static final long LARGE_BYTES = 256 << 20;

    /** A task that has had the large allowance for this long ends, if another tenant is waiting for it. */
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(30);

    /** After this long, a task that is between two lots of rows lets another tenant have the large allowance. */
    private static final Duration TURN = Duration.ofMillis(500);

    /** Each keeps at most a small allowance. */
    private static final int MAX_PAUSED = 4;

    private static final int BYTES_BETWEEN_LOOKS = 1 << 20;
    private static final long MS_BETWEEN_LOOKS = 250;

    private final Scheduler scheduler;
    private final Ticker clock;
    private final FairSlots small;
    private final FairSlots large = new FairSlots(1);
    private final Semaphore pauses = new Semaphore(MAX_PAUSED);
    private volatile boolean closed;

    /** Counts the memory of one task's rows. */
    final class Allowance {
        private final int tenant;
        private final Patience patience = Patience.current();
        private FairSlots places;
        private long usedBytes;
        private long postBytes;
        private long bytesSinceLook;
        private long heldSinceNanos;
        private boolean outgrown;

        private Allowance(int tenant, FairSlots places) {
            this.tenant = tenant;
            this.places = places;
        }

        /** Whether the task should take no further post. */
        boolean isSpent() {
            return usedBytes > SMALL_BYTES / 2;
        }

        void giveWayIfOverdue() {
            if (!patience.mayGoOn().getAsBoolean()) {
                throw stopping();
            }
            if (hasKeptOthersWaiting(LONGEST_HOLD)) {
                throw Failure.UNAVAILABLE.because(
                        "the post took over %d s while others waited for its memory; send fewer rows at once"
                                .formatted(LONGEST_HOLD.toSeconds()));
            }
        }

        void beginPost() {
            postBytes = 0;
        }

        /** Like {@link #use}, for a task that may be paused whenever it has let its rows go. */
        void useInTurns(long bytes) {
            use(bytes);
            if (bytes < 0 && usedBytes <= SMALL_BYTES && hasKeptOthersWaiting(TURN) && pauses.tryAcquire()) {
                large.giveBack(tenant);
                large.take(tenant).join();
                pauses.release();
                heldSinceNanos = clock.read();
            }
        }

        void use(long bytes) {
            Scheduler.giveWay();
            usedBytes += bytes;
            postBytes += bytes;
            bytesSinceLook += Math.max(0, bytes);
            if (bytesSinceLook > BYTES_BETWEEN_LOOKS) {
                bytesSinceLook = 0;
                giveWayIfOverdue();
            }
            if (postBytes > LARGE_BYTES) {
                throw Failure.TOO_LARGE.because(
                        "as rows, the post takes over %d MiB; send fewer at once".formatted(LARGE_BYTES >> 20));
            }
            if (usedBytes > SMALL_BYTES && places == small) {
                if (!large.tryTake(tenant)) {
                    // Waiting here would keep a place that a small task could use.
                    outgrown = true;
                    throw new CancellationException("the task must begin again in the large allowance");
                }
                small.giveBack(tenant);
                places = large;
                heldSinceNanos = clock.read();
            }
        }

        private void awaitPlace() {
            CompletableFuture<Void> place = places.take(tenant);
            while (!place.isDone()) {
                try {
                    Uninterruptibles.getUninterruptibly(place, MS_BETWEEN_LOOKS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException | ExecutionException notYet) {
                    if (!patience.mayWait().getAsBoolean() && places.withdraw(tenant, place)) {
                        throw waitedInVain();
                    }
                }
            }
            heldSinceNanos = clock.read();
        }

        private boolean hasKeptOthersWaiting(Duration hold) {
            return places == large && clock.read() - heldSinceNanos > hold.toNanos() && large.isAwaitedByOther(tenant);
        }
    }

    /** One more task than {@code count} may run, in the large allowance. */
    Encoders(int count, Scheduler scheduler) {
        this(count, scheduler, Ticker.systemTicker());
    }

    Encoders(int count, Scheduler scheduler, Ticker clock) {
        this.clock = clock;
        this.scheduler = scheduler;
        small = new FairSlots(count);
    }

    /** The task may be begun twice, so it must make all its rows before it stores any, and let go of them before it returns. */
    <T> T run(int tenant, Function<Allowance, T> task) {
        Allowance first = new Allowance(tenant, small);
        try {
            return run(first, task);
        } catch (RuntimeException failure) {
            // The task may have turned the cancellation into any other failure.
            if (!first.outgrown) {
                throw failure;
            }
            return run(new Allowance(tenant, large), task);
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    static RequestException waitedInVain() {
        return Failure.UNAVAILABLE.because("this node could not begin the post in time, since others were ahead of it");
    }

    private static RequestException stopping() {
        return Failure.UNAVAILABLE.because("this node is stopping");
    }

    private <T> T run(Allowance allowance, Function<Allowance, T> task) {
        allowance.awaitPlace();
        try {
            if (closed) {
                throw stopping();
            }
            return Futures.await(
                    scheduler.proceed(new WorkLine(allowance.tenant, "encoding"), () -> task.apply(allowance)));
        } finally {
            allowance.places.giveBack(allowance.tenant);
        }
    }
}
