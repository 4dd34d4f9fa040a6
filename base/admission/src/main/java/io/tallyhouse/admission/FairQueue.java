package io.tallyhouse.admission;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Shares one resource. A turn starts at once while common slots are free, or else in slots of its caller's own, and
 * otherwise waits in fair order. So the turns that wait too long, and are refused, are those of the callers who use
 * most. It holds no request's memory: each port bounds that.
 */
final class FairQueue {
    /** Some stock clients never resend, so they wait where a hurried turn would be refused. */
    private static final long PATIENCE_NANOS = 5_000_000_000L;
    /** How long a hurried turn may wait, and how long such turns may go on waiting before that counts as overload. */
    private static final long BURST_NANOS = 1_000_000_000;

    /** How long a hurried turn may wait in overload, and how long a caller's short turns may wait and count as a burst. */
    private static final long BRIEF_NANOS = 100_000_000;

    private static final int OWN_SLOTS_IN_A_BURST = 4;

    private final IntSupplier capacity;
    private final int ownSlots;
    private final LongSupplier nanoTime;
    private final RequestException overloaded;
    private final Waiters waiters = new Waiters();
    private final Slots slots;
    private long formedAtNanos;
    private long refusedAtNanos;
    private long fullAtNanos;

    /**
     * @param ownSlots what each caller may hold besides the common slots, and several times as many in a burst: for short
     *     turns always, and for long ones until it has used more than the callers who wait
     */
    FairQueue(String resource, IntSupplier capacity, int ownSlots, Duration longestLease, LongSupplier nanoTime) {
        this.capacity = capacity;
        this.ownSlots = ownSlots;
        this.nanoTime = nanoTime;
        this.overloaded = Failure.UNAVAILABLE.because(resource + " is overloaded, and this tenant has had its share");
        this.refusedAtNanos = nanoTime.getAsLong() - BURST_NANOS;
        this.fullAtNanos = refusedAtNanos;
        this.slots = new Slots(longestLease.toNanos());
    }

    /** @param mayRefuse whether to refuse at once a turn that would wait in vain, to judge by its caller's earlier ones */
    void enter(Turn turn, boolean mayRefuse) {
        long nowNanos = nanoTime.getAsLong();
        synchronized (this) {
            if (waiters.size() == 0 && slots.common() < capacity.getAsInt()) {
                slots.take(turn, nowNanos);
            } else {
                fullAtNanos = nowNanos;
                if (!fitsOwn(turn, nowNanos)) {
                    queue(turn, mayRefuse, nowNanos);
                    return;
                }
                start(turn, true, nowNanos);
            }
        }
        turn.granted.complete(null);
    }

    /** Call once for each turn that was granted. One that the cluster failed is not charged for its time. */
    void leave(Turn turn, Pass.Outcome outcome) {
        leave(turn, outcome, turn.sinceNanos);
    }

    /** For a turn that waited in another queue too, and really began to run only at that time. */
    void leave(Turn turn, Pass.Outcome outcome, long beganNanos) {
        long nowNanos = nanoTime.getAsLong();
        List<Turn> started;
        synchronized (this) {
            turn.sinceNanos = beganNanos;
            slots.giveBack(turn, outcome == Pass.Outcome.DONE, nowNanos);
            if (turn.paid > 0 && outcome != Pass.Outcome.FAILED) {
                waiters.charge(turn.caller, Math.max(0, slots.use(turn, nowNanos) - turn.paid));
            }
            if (waiters.size() == 0) {
                return;
            }
            started = startWaiters(List.of(turn), nowNanos);
        }
        started.forEach(next -> next.granted.complete(null));
    }

    /** Does what time alone brings about. */
    void tick() {
        long nowNanos = nanoTime.getAsLong();
        List<Turn> started;
        List<Turn> overdue;
        synchronized (this) {
            started = startWaiters(slots.lapse(nowNanos), nowNanos);
            overdue = takeOverdue(true, isOverloaded(nowNanos) ? BRIEF_NANOS : BURST_NANOS, nowNanos);
            refusedAtNanos = overdue.isEmpty() ? refusedAtNanos : nowNanos;
            for (Turn late : takeOverdue(false, PATIENCE_NANOS, nowNanos)) {
                // Whatever it has used, a caller that sends one request at a time is slowed and not refused.
                if (slots.own(late.caller) + late.slots() <= ownSlots) {
                    start(late, true, nowNanos);
                    started.add(late);
                } else {
                    overdue.add(late);
                }
            }
            if (waiters.size() == 0 && nowNanos - fullAtNanos > BURST_NANOS) {
                waiters.forgiveAll();
            } else {
                waiters.tidy();
            }
        }
        started.forEach(next -> next.granted.complete(null));
        overdue.forEach(late -> late.granted.completeExceptionally(overloaded));
    }

    /** Whether the caller asks for more than its share, and not just in a burst. */
    synchronized boolean holdsBack(int caller) {
        return waiters.waitedNanos(caller, nanoTime.getAsLong()) > BURST_NANOS;
    }

    synchronized int heldSlots() {
        return slots.common();
    }

    synchronized int waiting() {
        return waiters.size();
    }

    private boolean fitsOwn(Turn turn, long nowNanos) {
        int allowed =
                waiters.isFlooding(turn.caller, nowNanos - BRIEF_NANOS) ? ownSlots : OWN_SLOTS_IN_A_BURST * ownSlots;
        return slots.own(turn.caller) + turn.slots() <= allowed && (!turn.isLong() || waiters.hasCredit(turn.caller));
    }

    private void start(Turn turn, boolean isOwn, long nowNanos) {
        turn.isOwn = isOwn;
        slots.take(turn, nowNanos);
        // A caller whose short turns all fit its own slots is within its share, so those do not set its other turns
        // back.
        if (!isOwn || turn.isLong() || waiters.firstShort(turn.caller) != null) {
            turn.paid = slots.expectedUse(turn);
            waiters.charge(turn.caller, turn.paid);
        }
    }

    private void queue(Turn turn, boolean mayRefuse, long nowNanos) {
        if (turn.hurried && waiters.oldest(true) == null) {
            // Refusals can empty the queue for a moment, which is no end to the overload.
            formedAtNanos = nowNanos - refusedAtNanos < BURST_NANOS ? formedAtNanos : nowNanos;
        } else if (turn.hurried && mayRefuse && isOverloaded(nowNanos)) {
            Turn first = waiters.firstShort(turn.caller);
            if (first != null && nowNanos - first.sinceNanos > BRIEF_NANOS / 2) {
                refusedAtNanos = nowNanos;
                throw overloaded;
            }
        }
        turn.sinceNanos = nowNanos;
        waiters.add(turn);
    }

    private boolean isOverloaded(long nowNanos) {
        return nowNanos - formedAtNanos > BURST_NANOS;
    }

    private List<Turn> startWaiters(List<Turn> ended, long nowNanos) {
        List<Turn> started = new ArrayList<>(1);
        for (Turn turn : ended) {
            for (Turn next = waiters.firstShort(turn.caller);
                    next != null && fitsOwn(next, nowNanos);
                    next = waiters.firstShort(turn.caller)) {
                waiters.remove(next);
                start(next, true, nowNanos);
                started.add(next);
            }
        }
        while (waiters.size() > 0 && slots.common() < capacity.getAsInt()) {
            started.add(waiters.takeFairest());
            start(started.getLast(), false, nowNanos);
        }
        return started;
    }

    private List<Turn> takeOverdue(boolean hurried, long patienceNanos, long nowNanos) {
        List<Turn> overdue = new ArrayList<>();
        for (Turn oldest = waiters.oldest(hurried);
                oldest != null && nowNanos - oldest.sinceNanos > patienceNanos;
                oldest = waiters.oldest(hurried)) {
            waiters.remove(oldest);
            overdue.add(oldest);
        }
        return overdue;
    }
}
