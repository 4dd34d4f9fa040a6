package io.tallyhouse.replication.raft;

import io.tallyhouse.replication.ReplicationSettings;
import io.tallyhouse.replication.platform.Loop;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.WallTicks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * When the groups that a node leads send. They do so together, in rounds, so that their messages to a peer share one
 * packet, one sync and one answer. A round starts at once, unless the last is recent and still unanswered. While that is
 * common, rounds start on {@link WallTicks} instead, so that a node's own entries share a sync with those that it follows.
 * Use it on the loop, except where said.
 */
public final class Rounds {
    private static final int TICKS_PER_WINDOW = 32;

    /** In one window. With fewer, a tick would gather too little to be worth its wait. */
    private static final int OVERLAPS_FOR_TICKS = 20;

    private final Loop loop;
    private final LongSupplier nanoTime;
    private final LongSupplier tickClockNanos;
    private final long tickNanos;
    private final long gapNanos;
    private final long spareGapNanos;
    /** By node, the sequence number at which it was last overtaken by another follower. */
    private final Map<String, Long> overtakenAt = new HashMap<>();

    private List<Runnable> waiting = new ArrayList<>();
    private long nextRoundNanos;
    private boolean answered = true;
    private volatile boolean ticking;
    private long windowEndNanos;

    /** Work that has come in this window while other work was waiting or unanswered. */
    private int overlaps;

    private int overlapsBefore;

    /** A bit for each tick, the latest lowest, that is set if this node synced as a follower in it. */
    private int followedTicks;

    private List<Runnable> waitingForSpares = new ArrayList<>();
    private long nextSpareRoundNanos;
    private long sequence;
    private long firstOfRound;
    private long followedNanos;
    private long answerNanos;

    public Rounds(Settings settings, Loop loop, LongSupplier nanoTime, LongSupplier tickClockNanos) {
        this.tickClockNanos = tickClockNanos;
        this.tickNanos = settings.get(ReplicationSettings.ROUND_TICK).toNanos();
        this.windowEndNanos = nanoTime.getAsLong();
        this.loop = loop;
        this.nanoTime = nanoTime;
        this.gapNanos = settings.get(ReplicationSettings.ROUND_GAP).toNanos();
        this.spareGapNanos = settings.get(ReplicationSettings.SPARE_GAP).toNanos();
        this.nextSpareRoundNanos = nanoTime.getAsLong();
        this.followedNanos = nanoTime.getAsLong();
    }

    /** From any thread: runs {@code work} on the loop, in the next round. */
    void join(Runnable work) {
        long waitNanos;
        synchronized (this) {
            moveWindow();
            overlaps += answered && waiting.isEmpty() ? 0 : 1;
            waiting.add(work);
            if (waiting.size() > 1 || ticking) {
                return;
            }
            waitNanos = nanosUntilDue();
        }
        runAfter(waitNanos, this::startIfDue);
    }

    /** Runs {@code work} in the next of the rarer rounds for followers that no majority needs. */
    void joinSpares(Runnable work) {
        waitingForSpares.add(work);
        if (waitingForSpares.size() == 1 && !ticking) {
            runAfter(nextSpareRoundNanos - nanoTime.getAsLong(), this::startSpares);
        }
    }

    /** A number for an append, which its answer repeats. */
    long nextSequence() {
        return ++sequence;
    }

    void answered(long answeredSequence) {
        synchronized (this) {
            if (answered || answeredSequence < firstOfRound) {
                return;
            }
            answered = true;
        }
        if (!ticking) {
            loop.execute(this::startIfDue);
        }
    }

    /** Among followers, the one with the least goes first. All groups share it, so that they pick the same peer. */
    long lateness(String node) {
        return overtakenAt.getOrDefault(node, 0L);
    }

    void overtaken(String node) {
        overtakenAt.put(node, nextSequence());
    }

    /** This node has taken entries as a follower, and syncs them now. */
    void followed() {
        followedNanos = nanoTime.getAsLong();
        followedTicks |= 1;
    }

    void entriesAnsweredAfter(long nanos) {
        answerNanos = nanos;
    }

    /** Whether this node is likely to sync as a follower before an entry that it sends now is answered. */
    boolean expectsSync() {
        boolean followsOnMostTicks = ticking && Integer.bitCount(followedTicks & 0b1110) >= 2;
        return followsOnMostTicks || nanoTime.getAsLong() - followedNanos < answerNanos / 2;
    }

    private synchronized long nanosUntilDue() {
        return answered ? 0 : nextRoundNanos - nanoTime.getAsLong();
    }

    private synchronized void moveWindow() {
        long windowNanos = TICKS_PER_WINDOW * tickNanos;
        long pastEndNanos = nanoTime.getAsLong() - windowEndNanos;
        if (pastEndNanos >= 0) {
            overlapsBefore = pastEndNanos < windowNanos ? overlaps : 0;
            overlaps = 0;
            windowEndNanos += pastEndNanos + windowNanos;
        }
    }

    private synchronized boolean decideOnTicks() {
        moveWindow();
        ticking = Math.max(overlaps, overlapsBefore) >= OVERLAPS_FOR_TICKS;
        return ticking;
    }

    private void startIfDue() {
        if (!ticking && nanosUntilDue() <= 0) {
            startAndPlanNext();
        }
    }

    private void tick() {
        followedTicks <<= 1;
        startAndPlanNext();
        if (!ticking || nextSpareRoundNanos - nanoTime.getAsLong() < tickNanos / 2) {
            startSpares();
        }
    }

    /** In this order, since work that comes while there are ticks asks for no round. */
    private void startAndPlanNext() {
        if (decideOnTicks()) {
            runAfter(WallTicks.untilFollowing(tickClockNanos.getAsLong(), tickNanos), this::tick);
        }
        start();
    }

    private void start() {
        List<Runnable> due;
        synchronized (this) {
            if (waiting.isEmpty()) {
                return;
            }
            due = waiting;
            waiting = new ArrayList<>();
            answered = false;
            nextRoundNanos = nanoTime.getAsLong() + gapNanos;
        }
        long first = sequence + 1;
        firstOfRound = first;
        due.forEach(loop::execute);
        loop.execute(() -> {
            if (sequence < first) {
                answered(first);
            }
        });
    }

    private void startSpares() {
        List<Runnable> due = waitingForSpares;
        waitingForSpares = new ArrayList<>();
        nextSpareRoundNanos = nanoTime.getAsLong() + spareGapNanos;
        due.forEach(loop::execute);
    }

    private void runAfter(long nanos, Runnable task) {
        if (nanos > 0) {
            loop.schedule(task, Duration.ofNanos(nanos));
        } else {
            loop.execute(task);
        }
    }
}
