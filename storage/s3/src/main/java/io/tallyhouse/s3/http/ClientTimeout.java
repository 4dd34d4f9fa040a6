package io.tallyhouse.s3.http;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How much longer we wait for a client. Waiting uses it up and bytes earn it back, so that a trickle ends as surely as
 * silence does, while time that the store takes is not held against the client.
 */
final class ClientTimeout {
    private static final long NANOS_EARNED_PER_BYTE = TimeUnit.SECONDS.toNanos(1) / 1024;

    private final long maxNanos;
    private long remainingNanos;

    ClientTimeout(Duration max) {
        this.maxNanos = max.toNanos();
        this.remainingNanos = maxNanos;
    }

    long remainingNanos() {
        return remainingNanos;
    }

    void waited(long nanos, int bytesMoved) {
        remainingNanos = Math.min(maxNanos, remainingNanos - nanos + bytesMoved * NANOS_EARNED_PER_BYTE);
    }
}
