package io.tallyhouse.replication.raft;

import io.tallyhouse.replication.ReplicationSettings;
import io.tallyhouse.replication.platform.Loop;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * When the groups that a node leads send. They do so together, in rounds, so that their messages to a peer share one
 * packet, one sync and one answer. A round starts at once, unless the last is recent and still unanswered. Use it on the
 * loop, except where said.
 */
public final class Rounds {
    private final Loop loop;
    private final LongSupplier nanoTime;
    private final long gapNanos;
    private final long spareGapNanos;
    /** By node, the sequence number at which it was last overtaken by another follower. */
    private final Map<String, Long> overtakenAt = new HashMap<>();

    private List<Runnable> waiting = new ArrayList<>();
    private long nextRoundNanos;
    private boolean answered = true;

    private List<Runnable> waitingForSpares = new ArrayList<>();
    private long nextSpareRoundNanos;
    private long sequence;
    private long firstOfRound;
    private long followedNanos;
    private long answerNanos;

    public Rounds(Settings settings, Loop loop, LongSupplier nanoTime) {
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
            waiting.add(work);
            if (waiting.size() > 1) {
                return;
            }
            waitNanos = nanosUntilDue();
        }
        runAfter(waitNanos, this::startIfDue);
    }

    /** Runs {@code work} in the next of the rarer rounds for followers that no majority needs. */
    void joinSpares(Runnable work) {
        waitingForSpares.add(work);
        if (waitingForSpares.size() == 1) {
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
        loop.execute(this::startIfDue);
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
    }

    void entriesAnsweredAfter(long nanos) {
        answerNanos = nanos;
    }

    /** Whether this node is likely to sync as a follower before an entry that it sends now is answered. */
    boolean expectsSync() {
        return nanoTime.getAsLong() - followedNanos < answerNanos / 2;
    }

    private synchronized long nanosUntilDue() {
        return answered ? 0 : nextRoundNanos - nanoTime.getAsLong();
    }

    private void startIfDue() {
        List<Runnable> due;
        synchronized (this) {
            if (waiting.isEmpty() || nanosUntilDue() > 0) {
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
