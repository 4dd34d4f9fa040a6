package io.tallyhouse.admission;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Shares one resource. A turn starts at once while slots are free, and otherwise waits in fair order. So under overload
 * the turns that wait too long, and are refused, are those of the callers who ask most. It holds no request's memory:
 * each port bounds that.
 */
final class FairQueue {
    /**
     * @param inBurst how long a turn may wait, and how long a queue may last before it counts as overload
     * @param inOverload how long a turn may wait from then on
     */
    record Patience(Duration inBurst, Duration inOverload, Duration longestLease) {}

    private final IntSupplier capacity;
    private final long burstNanos;
    private final long overloadNanos;
    private final LongSupplier nanoTime;
    private final RequestException overloaded;
    private final Waiters waiters = new Waiters();
    private final Slots slots;
    private long formedAtNanos;
    private long refusedAtNanos;

    FairQueue(String resource, IntSupplier capacity, Patience patience, LongSupplier nanoTime) {
        this.capacity = capacity;
        this.burstNanos = patience.inBurst().toNanos();
        this.overloadNanos = patience.inOverload().toNanos();
        this.nanoTime = nanoTime;
        this.overloaded = Failure.UNAVAILABLE.because(resource + " is overloaded, and this tenant has had its share");
        this.refusedAtNanos = nanoTime.getAsLong() - burstNanos;
        this.slots = new Slots(patience.longestLease().toNanos());
    }

    /** Refuses at once a caller whose earlier turns show that this one would wait in vain. */
    Turn enter(int caller, long weight) {
        long nowNanos = nanoTime.getAsLong();
        Turn turn = new Turn(caller, weight, nowNanos);
        synchronized (this) {
            if (waiters.size() > 0 || slots.held() >= capacity.getAsInt()) {
                queue(turn, nowNanos);
                return turn;
            }
            slots.take(turn, nowNanos);
        }
        turn.granted.complete(null);
        return turn;
    }

    /** Call once for each turn that was granted. */
    void leave(Turn turn, boolean succeeded, long lateWeight) {
        long nowNanos = nanoTime.getAsLong();
        List<Turn> started;
        synchronized (this) {
            slots.giveBack(turn, succeeded, nowNanos);
            if (waiters.size() == 0) {
                return;
            }
            waiters.chargeLate(turn.caller, lateWeight);
            started = startWaiters(nowNanos);
        }
        started.forEach(next -> next.granted.complete(null));
    }

    /** Does what time alone brings about. */
    void tick() {
        long nowNanos = nanoTime.getAsLong();
        List<Turn> started;
        List<Turn> overdue = new ArrayList<>();
        synchronized (this) {
            slots.lapse(nowNanos);
            started = startWaiters(nowNanos);
            while (waiters.longestWaitNanos(nowNanos) > (isOverloaded(nowNanos) ? overloadNanos : burstNanos)) {
                overdue.add(waiters.takeOldest());
                refusedAtNanos = nowNanos;
            }
        }
        started.forEach(next -> next.granted.complete(null));
        overdue.forEach(late -> late.granted.completeExceptionally(overloaded));
    }

    synchronized int heldSlots() {
        return slots.held();
    }

    synchronized int waiting() {
        return waiters.size();
    }

    private void queue(Turn turn, long nowNanos) {
        if (waiters.size() == 0) {
            // Refusals can empty the queue for a moment, which is no end to the overload.
            formedAtNanos = nowNanos - refusedAtNanos < burstNanos ? formedAtNanos : nowNanos;
        } else if (isOverloaded(nowNanos) && waiters.longestWaitNanos(turn.caller, nowNanos) > overloadNanos / 2) {
            refusedAtNanos = nowNanos;
            throw overloaded;
        }
        waiters.add(turn);
    }

    private boolean isOverloaded(long nowNanos) {
        return nowNanos - formedAtNanos > burstNanos;
    }

    private List<Turn> startWaiters(long nowNanos) {
        List<Turn> started = new ArrayList<>(1);
        while (waiters.size() > 0 && slots.held() < capacity.getAsInt()) {
            started.add(waiters.takeFairest());
            slots.take(started.getLast(), nowNanos);
        }
        return started;
    }
}
