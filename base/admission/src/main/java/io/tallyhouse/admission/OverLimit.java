package io.tallyhouse.admission;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;

/** The cause of a refusal by a tenant's own limit, which knows when to come back. */
public final class OverLimit extends RuntimeException {
    private final long waitSeconds;

    private OverLimit(long waitSeconds) {
        super(null, null, false, false);
        this.waitSeconds = waitSeconds;
    }

    static RequestException refusal(String message, long waitNanos) {
        return Failure.UNAVAILABLE.because(message, new OverLimit(Math.ceilDiv(waitNanos, 1_000_000_000L)));
    }

    /** For any refusal that is only for now. */
    public static long retryAfterSeconds(RequestException refusal) {
        return refusal.getCause() instanceof OverLimit cause ? Math.max(1, cause.waitSeconds) : 1;
    }
}
