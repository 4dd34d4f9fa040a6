package io.tallyhouse.admission;

/**
 * Finds the credential that sends most of a burst of one tenant's loads, by a running majority vote. Its other
 * credentials are no part of that burst, even if they may write. Thread-safe.
 */
final class MainLoader {
    private static final int CLEAR_LEAD = 8;
    private static final long BURST_GAP_NANOS = 1_000_000_000;

    private long credential;
    private int lead;
    private long loadedAtNanos;

    /** Counts a load, and returns whether it comes beside another credential's burst. */
    synchronized boolean isBesideABurst(long sender, long nowNanos) {
        if (lead == 0 || nowNanos - loadedAtNanos > BURST_GAP_NANOS) {
            credential = sender;
            lead = 0;
        }
        if (sender != credential) {
            return lead-- >= CLEAR_LEAD;
        }
        lead = Math.min(lead + 1, 8 * CLEAR_LEAD);
        loadedAtNanos = nowNanos;
        return false;
    }
}
