package io.tallyhouse.model.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Holds a table's writers back for a change of all its files that they keep overtaking. The pause is a short lease
 * that this node renews, so it ends soon after the node does.
 */
public final class WriterPause implements AutoCloseable {
    public static final Duration LONGEST = Duration.ofSeconds(30);

    private static final int ATTEMPTS_BEFORE_PAUSING = 2;
    private static final Duration LEASE = Duration.ofMillis(1_500);
    private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(400);

    private final Function<Duration, Head> pauseWriters;
    private final Stopwatch lastAttempt = Stopwatch.createUnstarted();
    private int attempts;
    private Runnable stopRenewing = () -> {};

    /** @param pauseWriters as {@link Commits#pauseWriters} */
    public WriterPause(Function<Duration, Head> pauseWriters) {
        this.pauseWriters = pauseWriters;
    }

    /** The head that stays, if the writers are paused for this attempt. */
    public Optional<Head> beforeAttempt() {
        stopRenewing.run();
        Duration pause =
                Comparators.min(LONGEST, lastAttempt.elapsed().multipliedBy(2).plusSeconds(1));
        lastAttempt.reset().start();
        if (++attempts <= ATTEMPTS_BEFORE_PAUSING) {
            return Optional.empty();
        }
        stopRenewing = renew(pauseWriters, pause, () -> {});
        return Optional.of(pauseWriters.apply(lease(pause)));
    }

    @Override
    public void close() {
        stopRenewing.run();
        if (attempts > ATTEMPTS_BEFORE_PAUSING) {
            tryToPause(pauseWriters, Duration.ZERO);
        }
    }

    /** As much of a pause as to ask for at once. */
    public static Duration lease(Duration pause) {
        return Comparators.min(pause, LEASE);
    }

    /**
     * Keeps up a pause whose first lease the caller takes. No renewal waits for the answer to another, so a slow shard
     * needs no longer lease.
     *
     * @return stops it, and waits for the renewals that are under way, since none may follow the pause's end
     */
    public static Runnable renew(Function<Duration, Head> pauseWriters, Duration pause, Runnable whenOver) {
        Stopwatch paused = Stopwatch.createStarted();
        CountDownLatch stopped = new CountDownLatch(1);
        Thread renewer = Thread.startVirtualThread(() -> {
            try (ExecutorService renewals = Executors.newVirtualThreadPerTaskExecutor()) {
                Duration left = pause;
                while (left.compareTo(LEASE) > 0 && !Uninterruptibles.awaitUninterruptibly(stopped, RENEWAL_INTERVAL)) {
                    left = pause.minus(paused.elapsed());
                    Duration lease = lease(left);
                    if (lease.toMillis() > 0) {
                        renewals.execute(() -> tryToPause(pauseWriters, lease));
                    }
                }
            } finally {
                whenOver.run();
            }
        });
        return () -> {
            stopped.countDown();
            Uninterruptibles.joinUninterruptibly(renewer);
        };
    }

    public static void tryToPause(Function<Duration, Head> pauseWriters, Duration duration) {
        try {
            Head _ = pauseWriters.apply(duration);
        } catch (RequestException _) {
            // A pause may lapse, and ends by itself. This must not hide the commit's outcome.
        }
    }
}
