package io.tallyhouse.model.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/** Holds a table's writers back for a change of all its files that they keep overtaking. */
public final class WriterPause implements AutoCloseable {
    private static final int ATTEMPTS_BEFORE_PAUSING = 2;
    /** Also how long writers may be kept out if this node dies. */
    private static final Duration LONGEST = Duration.ofSeconds(30);

    private final Function<Duration, Head> pauseWriters;
    private final Stopwatch lastAttempt = Stopwatch.createUnstarted();
    private int attempts;

    /** @param pauseWriters as {@link Commits#pauseWriters} */
    public WriterPause(Function<Duration, Head> pauseWriters) {
        this.pauseWriters = pauseWriters;
    }

    /** The head that stays, if the writers are paused for this attempt. */
    public Optional<Head> beforeAttempt() {
        Duration pause =
                Comparators.min(LONGEST, lastAttempt.elapsed().multipliedBy(2).plusSeconds(1));
        lastAttempt.reset().start();
        return ++attempts > ATTEMPTS_BEFORE_PAUSING ? Optional.of(pauseWriters.apply(pause)) : Optional.empty();
    }

    @Override
    public void close() {
        try {
            if (attempts > ATTEMPTS_BEFORE_PAUSING) {
                Head _ = pauseWriters.apply(Duration.ZERO);
            }
        } catch (RequestException _) {
            // The pause ends by itself, and this must not hide the commit's outcome.
        }
    }
}
