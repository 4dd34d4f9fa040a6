package io.tallyhouse.admission;

import java.util.IntSummaryStatistics;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Notices that a node is given more short work than it can do, and then bounds what each tenant has under way, so that
 * only the heaviest are turned away. At other times it only counts.
 */
final class Overload {
    private static final long LATE_NANOS = 100_000_000;
    /** Lateness that ends sooner is a burst or an election. The overload ends when nobody has been over for as long. */
    private static final long LASTING_NANOS = 1_000_000_000;

    /** The bound aims at having this much of the node's work under way. */
    private static final long AIMED_NANOS = 50_000_000;
    /** With so few under way, the cause of lateness is not their number. */
    private static final int LEAST_ON_NODE = 256;

    private static final int LEAST_PER_TENANT = 8;
    private static final double MOST_CHANGE = 1.25;

    private final LongAdder onTime = new LongAdder();
    private final LongAdder late = new LongAdder();
    private final Supplier<IntSummaryStatistics> underWayByTenant;
    private volatile double mostPerTenant = Double.POSITIVE_INFINITY;
    private volatile boolean anyWasOver;
    private long tickedAtNanos;
    private long timelyAtNanos;
    private long overAtNanos;

    Overload(Supplier<IntSummaryStatistics> underWayByTenant, long nowNanos) {
        this.underWayByTenant = underWayByTenant;
        this.tickedAtNanos = nowNanos;
        this.timelyAtNanos = nowNanos;
    }

    /** @param endsAWrite such a request has more room, since refusing it would waste the upload before it */
    boolean turnsAway(int underWay, boolean endsAWrite) {
        boolean isOver = underWay >= (endsAWrite ? 2 : 1) * mostPerTenant;
        if (isOver && !anyWasOver) {
            anyWasOver = true;
        }
        return isOver;
    }

    boolean holdsBack(int underWay) {
        return underWay >= mostPerTenant;
    }

    boolean isOn() {
        return Double.isFinite(mostPerTenant);
    }

    void served(long tookNanos) {
        (tookNanos > LATE_NANOS ? late : onTime).increment();
    }

    /** One thread at a time calls it. */
    void tick(long nowNanos) {
        long lateCount = late.sumThenReset();
        long served = lateCount + onTime.sumThenReset();
        long elapsedNanos = Math.max(1, nowNanos - tickedAtNanos);
        double aim = Math.max(LEAST_ON_NODE, (double) served * AIMED_NANOS / elapsedNanos);
        tickedAtNanos = nowNanos;
        if (isOn()) {
            timelyAtNanos = nowNanos;
            steer(aim, nowNanos);
        } else if (2 * lateCount < served) {
            timelyAtNanos = nowNanos;
        } else if (served == 0) {
            // Time in which nothing ends says nothing either way.
            timelyAtNanos += elapsedNanos;
        } else if (nowNanos - timelyAtNanos > LASTING_NANOS) {
            IntSummaryStatistics underWay = underWayByTenant.get();
            if (underWay.getSum() > aim) {
                overAtNanos = nowNanos;
                mostPerTenant = Math.max(LEAST_PER_TENANT, underWay.getMax());
            }
        }
    }

    private void steer(double aim, long nowNanos) {
        if (anyWasOver) {
            anyWasOver = false;
            overAtNanos = nowNanos;
        }
        double change = Math.clamp(aim / Math.max(1, underWayByTenant.get().getSum()), 1 / MOST_CHANGE, MOST_CHANGE);
        double next = Math.max(LEAST_PER_TENANT, mostPerTenant * change);
        mostPerTenant = nowNanos - overAtNanos > LASTING_NANOS ? Double.POSITIVE_INFINITY : next;
    }
}
