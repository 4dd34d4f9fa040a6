package io.tallyhouse.query.engine;

import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.Scans;
import java.time.Duration;
import java.util.function.DoubleConsumer;

/** Holds a running statement's child to its limits from outside, and passes its progress on. */
final class Watch implements AutoCloseable {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

    private final Ticker limits;
    private final Ticker deadline;
    private final Ticker progress;

    Watch(Sandbox sandbox, Scans scans, Duration maxTime, DoubleConsumer listener) {
        limits = new Ticker(CHECK_INTERVAL, CHECK_INTERVAL, sandbox::enforceLimits);
        deadline = new Ticker(
                maxTime,
                maxTime,
                () -> sandbox.kill(Failure.TOO_LARGE.because(
                        "the statement ran for longer than sql.max-seconds, which is " + maxTime.toSeconds())));
        progress = new Ticker(
                PROGRESS_INTERVAL,
                PROGRESS_INTERVAL,
                () -> sandbox.askProgress(reported -> {
                    double fraction = scans.progress() >= 0 ? scans.progress() : reported;
                    if (fraction >= 0 && fraction <= 1) {
                        listener.accept(fraction);
                    }
                }));
    }

    @Override
    public void close() {
        limits.close();
        deadline.close();
        progress.close();
    }
}
