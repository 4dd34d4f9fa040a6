package io.tallyhouse.runtime.scheduler;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.runtime.Patience;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** A request's wait for work that may take minutes, and that goes on without it. */
public final class LongWait {
    public static final Duration LONGEST = Duration.ofMinutes(10);

    private static final Duration STEP = Duration.ofMillis(250);

    private LongWait() {}

    /**
     * After a moment it lets another job begin in its place. It is refused once its {@link Patience} ends.
     *
     * @param refusal says what is still under way
     */
    public static <T> T on(CompletableFuture<T> work, String refusal) {
        for (long stepsLeft = LONGEST.dividedBy(STEP); !endsWithinStep(work); stepsLeft--) {
            if (stepsLeft == 0 || !Patience.current().mayWait().getAsBoolean()) {
                throw Failure.UNAVAILABLE.because(refusal);
            }
            Scheduler.stepAside();
        }
        return Futures.await(work);
    }

    private static boolean endsWithinStep(CompletableFuture<?> work) {
        try {
            Uninterruptibles.getUninterruptibly(work, STEP);
            return true;
        } catch (ExecutionException | TimeoutException _) {
            return work.isDone();
        }
    }
}
