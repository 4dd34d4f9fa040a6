package io.tallyhouse.admission;

/**
 * How many short requests a node should have under way: enough to keep it busy, and no more, since nothing can pass a
 * request that has begun. By Little's law that is a rate times the time that a request takes when it meets no queue.
 * Not thread-safe.
 */
final class IntakeWindow {
    private static final int LEAST = 48;
    private static final int LEAST_IN_A_BURST = 96;
    /** More than a core can serve. It is the guess until congestion shows the real rate. */
    private static final double PER_CORE_PER_NANO = 2500 / 1e9;

    /** Quiet times are taken with the window half full. So under two, it shrinks unless its second half adds to the rate. */
    private static final double GAIN = 1.8;
    /** Syncs and packets are shared best with this much of a congested node's work under way. */
    private static final long BATCHING_NANOS = 9_000_000;

    private static final int PROBE_REQUESTS = 16;
    private static final long BETWEEN_PROBES_NANOS = 200_000_000;
    /** Many more than begin in a burst's first moment, which would otherwise widen the window for that burst. */
    private static final int USUAL_SAMPLES = 256;

    /** Longer than a node needs for the writers that flush at the same moment. */
    private static final long BACKLOG_NANOS = 300_000_000;

    private static final long LATE_NANOS = 100_000_000;
    private static final long LEAST_STUCK_NANOS = 50_000_000;

    private final int cores;
    private int size = LEAST_IN_A_BURST;
    private double quietNanos = 4e6;
    private double recentNanos;
    private double endedPerNano;
    private boolean isCongested;
    private boolean hasBacklog;
    private int untilProbe;
    private int endedSinceTick;
    private int lateSinceTick;
    private long tickedAtNanos;

    IntakeWindow(int cores, long nowNanos) {
        this.cores = cores;
        this.tickedAtNanos = nowNanos;
    }

    /** A node with a backlog never has a quiet moment by itself, so now and then it halves the window for a few requests. */
    int size() {
        return hasBacklog && untilProbe <= 0 ? size / 2 : size;
    }

    /** Whether the node has more work than it can do, and not just a burst. */
    boolean isCongested() {
        return isCongested;
    }

    double endedIn(long nanos) {
        return endedPerNano * nanos;
    }

    /** A request that takes longer waits for something of its own, such as a leader. */
    double stuckNanos() {
        return Math.max((double) LEAST_STUCK_NANOS, 4 * recentNanos);
    }

    /** Returns whether the request meets no queue. */
    boolean began(int underWay) {
        if (hasBacklog && --untilProbe <= -PROBE_REQUESTS) {
            untilProbe = Math.max(2 * size, (int) endedIn(BETWEEN_PROBES_NANOS));
        }
        return underWay <= size / 2;
    }

    void served(long tookNanos, boolean metNoQueue) {
        endedSinceTick++;
        lateSinceTick += tookNanos > LATE_NANOS ? 1 : 0;
        // One that was stuck counts for little, or a shard's outage would soon make such a wait look usual.
        double countedNanos = Math.min((double) tookNanos, stuckNanos());
        recentNanos += (countedNanos - recentNanos) / PROBE_REQUESTS;
        if (metNoQueue) {
            quietNanos += isCongested
                    ? 2 * (countedNanos - quietNanos) / PROBE_REQUESTS
                    : Math.min(quietNanos, countedNanos - quietNanos) / USUAL_SAMPLES;
        }
    }

    /** @param queuedNanos for how long there have been requests waiting to begin */
    void tick(long queuedNanos, long nowNanos) {
        hasBacklog = queuedNanos > (isCongested ? 0 : BACKLOG_NANOS);
        isCongested = hasBacklog || 3 * lateSinceTick > endedSinceTick;
        untilProbe = hasBacklog ? untilProbe : 0;
        double change = ((double) endedSinceTick / Math.max(1, nowNanos - tickedAtNanos) - endedPerNano) / 8;
        // If a link or a disk has just turned slow, it is the window itself that lowers the rate.
        endedPerNano += queuedNanos > 0 && queuedNanos < Intake.BURST_NANOS ? Math.max(0, change) : change;
        endedSinceTick = 0;
        lateSinceTick = 0;
        tickedAtNanos = nowNanos;
        double wanted = isCongested
                ? endedPerNano * Math.max((double) BATCHING_NANOS, GAIN * quietNanos)
                : cores * PER_CORE_PER_NANO * quietNanos;
        size = Math.max(isCongested ? LEAST : LEAST_IN_A_BURST, (int) wanted);
    }
}
