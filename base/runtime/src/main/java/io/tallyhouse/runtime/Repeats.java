package io.tallyhouse.runtime;

import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Work that must go on whatever one of its steps throws. An executor would cancel it for good, and in silence. */
public final class Repeats {
    private static final Logger LOG = LoggerFactory.getLogger(Repeats.class);

    private Repeats() {}

    /** The first step comes after one pause. */
    public static void every(Duration pause, ScheduledExecutorService timer, String purpose, Runnable step) {
        from(pause, pause, timer, purpose, step);
    }

    public static void from(
            Duration first, Duration pause, ScheduledExecutorService timer, String purpose, Runnable step) {
        var _ = timer.scheduleWithFixedDelay(
                () -> attempt(purpose, step), first.toNanos(), pause.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** One step of a loop. A want of descriptors or native memory can come as an {@link Error}, and pass. */
    public static void attempt(String purpose, Runnable step) {
        try {
            step.run();
        } catch (RequestException failure) {
            LOG.debug("Cannot {} now: {}", purpose, failure.getMessage());
        } catch (RuntimeException | Error problem) {
            LOG.error("Cannot {}", purpose, problem);
        }
    }
}
