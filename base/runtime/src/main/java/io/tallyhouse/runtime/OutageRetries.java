package io.tallyhouse.runtime;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Repeats a transfer through an outage that is longer than the client waits, since a rerun could cost hours. */
public final class OutageRetries {
    public interface Transfer<T> {
        T run() throws IOException, InterruptedException;
    }

    private static final int TRIES = 10;
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private OutageRetries() {}

    public static <T> T run(Transfer<T> transfer) throws IOException, InterruptedException {
        return run(transfer, () -> false);
    }

    /** @param isCheapToRerun whether the whole job had better be tried again later */
    public static <T> T run(Transfer<T> transfer, BooleanSupplier isCheapToRerun)
            throws IOException, InterruptedException {
        for (int tries = 1; ; tries++) {
            try {
                return transfer.run();
            } catch (RequestException failed) {
                if (tries == TRIES
                        || (failed.failure() != Failure.UNAVAILABLE && failed.failure() != Failure.UNKNOWN)
                        || isCheapToRerun.getAsBoolean()) {
                    throw failed;
                }
            }
            Thread.sleep(PAUSE);
        }
    }
}
