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

    /** A busy node takes longer over a request than a quiet one, even if nothing queues. */
    private static final double GAIN = 1.8;
    /** Syncs and packets are shared best with this much of a congested node's work under way. */
    private static final long BATCHING_NANOS = 9_000_000;

    /** The dearer a sync or a round trip is, the more must share it. This much more leaves a light tenant under 100 ms. */
    private static final double MOST_SHARING_NANOS = 40e6;

    private static final int CALM_TIMES_OF_SHARING = 20;

    private static final int RECENT_REQUESTS = 16;
    /** So few are no queue on any node. A part of the window would not do, since the window would then feed its own growth. */
    private static final int QUIET_REQUESTS = 32;

    private static final int QUIET_TIMES_BEFORE_SECOND_PROBE = 4;
    private static final long LEAST_BETWEEN_PROBES_NANOS = 2_000_000_000;
    private static final long MOST_BETWEEN_PROBES_NANOS = 4_000_000_000L;
    /** A probe leaves the node idle for about two quiet times. */
    private static final int QUIET_TIMES_BETWEEN_PROBES = 30;

    /** Many more than begin in a burst's first moment, which would otherwise widen the window for that burst. */
    private static final int USUAL_SAMPLES = 256;

    /** Longer than a node needs for the writers that flush at the same moment. */
    private static final long BACKLOG_NANOS = 300_000_000;

    private static final long LATE_NANOS = 100_000_000;
    /** A pause makes the requests under way late, and they end within a tick or two. */
    private static final int LATE_TICKS = 3;

    private static final long LEAST_STUCK_NANOS = 50_000_000;

    private final int cores;
    private int size = LEAST_IN_A_BURST;
    /** A request's time with few under way. */
    private double quietNanos = 4e6;
    /** Its time between bursts, however many are then under way. */
    private double usualNanos = quietNanos;

    /** Its time with few under way, before the congestion began. */
    private double calmNanos;

    private double quietBeforeProbeNanos = quietNanos;
    private double recentNanos;
    private double endedPerNano;
    private boolean isCongested;
    private long behindAtNanos;
    private long probedAtNanos;
    private int leftInProbe;
    private int endedSinceTick;
    private int lateSinceTick;
    private int lateTicks;
    private long tickedAtNanos;

    IntakeWindow(int cores, long nowNanos) {
        this.cores = cores;
        this.tickedAtNanos = nowNanos;
        this.probedAtNanos = nowNanos;
    }

    /** A node with a backlog never has a quiet moment by itself, so now and then it makes one, which is a probe. */
    int size() {
        return leftInProbe > 0 ? QUIET_REQUESTS : size;
    }

    /** Whether the node has more work than it can do, and not just a burst. */
    boolean isCongested() {
        return isCongested;
    }

    /** Whether no request has ended since the last tick, or the latest took twice the usual time. */
    boolean isSlowing() {
        return endedSinceTick == 0 || recentNanos > 2 * usualNanos;
    }

    double endedIn(long nanos) {
        return endedPerNano * nanos;
    }

    /** A request that takes longer waits for something of its own, such as a leader. */
    double stuckNanos() {
        return Math.max((double) LEAST_STUCK_NANOS, 4 * recentNanos);
    }

    /** @param beside how many were under way when it began or when it ended, whichever is more */
    void served(long tookNanos, int beside, boolean wasStuck) {
        endedSinceTick++;
        lateSinceTick += tookNanos > LATE_NANOS ? 1 : 0;
        // One that was stuck counts for little, or a shard's outage would soon make such a wait look usual.
        double countedNanos = Math.min((double) tookNanos, stuckNanos());
        recentNanos += (countedNanos - recentNanos) / RECENT_REQUESTS;
        if (beside <= QUIET_REQUESTS && !wasStuck) {
            leftInProbe = Math.max(0, leftInProbe - 1);
            calmNanos += isCongested ? 0 : (countedNanos - calmNanos) / USUAL_SAMPLES;
            quietNanos += isCongested
                    ? 2 * (countedNanos - quietNanos) / RECENT_REQUESTS
                    : slowStep(quietNanos, countedNanos);
        }
        if (isCongested) {
            usualNanos = quietNanos;
        } else if (beside <= size / 2) {
            usualNanos += slowStep(usualNanos, countedNanos);
        }
    }

    /**
     * @param queuedNanos for how long there have been requests waiting to begin
     * @param isPaced whether they wait only because uploads are held to a part of the window
     */
    void tick(long queuedNanos, boolean isPaced, long nowNanos) {
        boolean hasBacklog = isCongested ? queuedNanos > 0 : queuedNanos > BACKLOG_NANOS && !isPaced;
        boolean isLate = 3 * lateSinceTick > endedSinceTick;
        if (endedSinceTick > 0) {
            lateTicks = isLate ? lateTicks + 1 : 0;
        }
        boolean isBehind = hasBacklog || (isLate && (isCongested || lateTicks >= LATE_TICKS));
        behindAtNanos = isBehind ? nowNanos : behindAtNanos;
        // Busy event loops pass requests on in waves, and the lull between two is no end to the congestion.
        isCongested = isBehind || (isCongested && nowNanos - behindAtNanos < BACKLOG_NANOS);
        probeIfDue(hasBacklog, nowNanos);
        double change = ((double) endedSinceTick / Math.max(1, nowNanos - tickedAtNanos) - endedPerNano) / 8;
        // If a link or a disk has just turned slow, it is the window itself that lowers the rate. So does a probe.
        boolean isHeldDown = (queuedNanos > 0 && queuedNanos < Intake.BURST_NANOS)
                || (hasBacklog && nowNanos - probedAtNanos < GAIN * quietNanos);
        endedPerNano += isHeldDown ? Math.max(0, change) : change;
        endedSinceTick = 0;
        lateSinceTick = 0;
        tickedAtNanos = nowNanos;
        double sharingNanos = Math.min(MOST_SHARING_NANOS, CALM_TIMES_OF_SHARING * calmNanos);
        double wanted = isCongested
                ? endedPerNano * Math.max((double) BATCHING_NANOS, GAIN * quietNanos + sharingNanos)
                : cores * PER_CORE_PER_NANO * usualNanos;
        size = Math.max(isCongested ? LEAST : LEAST_IN_A_BURST, (int) wanted);
    }

    private void probeIfDue(boolean hasBacklog, long nowNanos) {
        // A probe may meet a pause, and then make the window too large for any backlog to show.
        boolean isInDoubt = isCongested && quietNanos > 2 * quietBeforeProbeNanos;
        long gapNanos = isInDoubt
                ? (long) (QUIET_TIMES_BEFORE_SECOND_PROBE * quietNanos)
                : Math.clamp(
                        (long) (QUIET_TIMES_BETWEEN_PROBES * quietNanos),
                        LEAST_BETWEEN_PROBES_NANOS,
                        MOST_BETWEEN_PROBES_NANOS);
        if (!isCongested) {
            leftInProbe = 0;
        } else if (leftInProbe > 0) {
            probedAtNanos = nowNanos;
        } else if ((hasBacklog || isInDoubt) && nowNanos - probedAtNanos > gapNanos) {
            leftInProbe = QUIET_REQUESTS;
            probedAtNanos = nowNanos;
            quietBeforeProbeNanos = quietNanos;
        }
    }

    private static double slowStep(double estimateNanos, double sampleNanos) {
        return Math.min(estimateNanos, sampleNanos - estimateNanos) / USUAL_SAMPLES;
    }
}
