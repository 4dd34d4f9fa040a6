package io.tallyhouse.model.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;

/**
 * Holds a table's writers back for a change of all its files that they keep overtaking. The pause is a short lease
 * that this node renews, so it ends soon after the node does.
 */
public final class WriterPause implements AutoCloseable {
    public static final Duration LONGEST = Duration.ofSeconds(30);

    private static final int ATTEMPTS_BEFORE_PAUSING = 2;
    private static final Duration FIRST_LEASE = Duration.ofMillis(1_500);
    private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(400);

    private final Function<Duration, Head> pauseWriters;
    private final Stopwatch lastAttempt = Stopwatch.createUnstarted();
    private int attempts;
    private volatile Duration nextLease = FIRST_LEASE;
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
        Duration lease = Comparators.min(pause, nextLease);
        Stopwatch sinceAsked = Stopwatch.createStarted();
        Head head = pauseWriters.apply(lease);
        startRenewing(lease, pause.minus(lease), sinceAsked);
        return Optional.of(head);
    }

    @Override
    public void close() {
        stopRenewing.run();
        if (attempts > ATTEMPTS_BEFORE_PAUSING) {
            tryToPause(Duration.ZERO);
        }
    }

    private void startRenewing(Duration lease, Duration period, Stopwatch sinceAsked) {
        Stopwatch renewing = Stopwatch.createStarted();
        CountDownLatch stopped = new CountDownLatch(1);
        Thread renewer = Thread.startVirtualThread(() -> {
            Stopwatch sinceLast = sinceAsked;
            while (renewing.elapsed().compareTo(period) < 0
                    && !Uninterruptibles.awaitUninterruptibly(stopped, RENEWAL_INTERVAL)) {
                Stopwatch sinceThis = Stopwatch.createStarted();
                boolean renewed = tryToPause(lease);
                // Only a lease that may have lapsed is too short. That must not starve the change.
                if (sinceLast.elapsed().compareTo(lease) >= 0) {
                    nextLease = Comparators.min(LONGEST, lease.multipliedBy(2));
                }
                sinceLast = renewed ? sinceThis : sinceLast;
            }
        });
        stopRenewing = () -> {
            stopped.countDown();
            // A renewal that is under way must not follow the pause's end.
            Uninterruptibles.joinUninterruptibly(renewer);
        };
    }

    private boolean tryToPause(Duration duration) {
        try {
            Head _ = pauseWriters.apply(duration);
            return true;
        } catch (RequestException _) {
            // A pause may lapse, and ends by itself. This must not hide the commit's outcome.
            return false;
        }
    }
}
