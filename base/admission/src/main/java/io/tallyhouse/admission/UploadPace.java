package io.tallyhouse.admission;

/**
 * Spreads a burst of uploads over time, so that it leaves cores to the commits which follow. A burst that lasts gets ever
 * more of the window, since the next is near. See journal/design/commits-first.md. Not thread-safe.
 */
final class UploadPace {
    private static final int PARTS_OF_WINDOW = 6;
    private static final long STRICT_NANOS = 250_000_000;
    private static final long WIDENING_NANOS = 500_000_000;
    /** With no other request for this long, there is nothing to leave cores to. */
    private static final long OTHERS_LAST_NANOS = 100_000_000;

    /** Steady traffic must never queue, however fast it is. */
    private static final double TIMES_THE_USUAL = 1.5;

    private static final int USUAL_TICKS = 100;

    private double usualUploads;
    private long otherAtNanos;
    private boolean hasOthers;
    private long queuedNanos;

    /** A short request that is no upload has come. */
    void sawOther(long nowNanos) {
        otherAtNanos = nowNanos;
        hasOthers = true;
    }

    /** @param queuedNanos for how long there have been requests waiting to begin */
    void tick(int uploadsUnderWay, long queuedNanos, long nowNanos) {
        usualUploads += (uploadsUnderWay - usualUploads) / USUAL_TICKS;
        this.queuedNanos = queuedNanos;
        hasOthers &= nowNanos - otherAtNanos < OTHERS_LAST_NANOS;
    }

    /** How many uploads may be under way. */
    int room(int window) {
        if (!isHoldingBack()) {
            return window;
        }
        int least = Math.clamp((int) (TIMES_THE_USUAL * usualUploads), window / PARTS_OF_WINDOW, window);
        return least + (int) ((window - least) * Math.max(0, queuedNanos - STRICT_NANOS) / WIDENING_NANOS);
    }

    /** While it is, a queue of uploads does not show that the node is behind. */
    boolean isHoldingBack() {
        return hasOthers && queuedNanos < STRICT_NANOS + WIDENING_NANOS;
    }
}
