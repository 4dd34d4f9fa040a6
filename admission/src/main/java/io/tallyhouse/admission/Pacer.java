package io.tallyhouse.admission;

import io.tallyhouse.model.RequestException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Holds one kind of bulk work to a share of the node's CPU. A request puts its tenant in debt, and the share pays all
 * debts off at an equal rate. So a crowd gets no more than one tenant would, and a tenant with no debt never waits.
 */
final class Pacer {
    /** A tenant may run this far ahead of its share. */
    private static final long CREDIT_NANOS = 1_000_000_000;

    private static final long PATIENCE_NANOS = 5_000_000_000L;

    private static final class Debtor {
        double debtNanos;
        /** A listing's cost shows only afterwards, so the last one stands in for the next. */
        long lateNanos;

        int waiting;
    }

    private final Bulk kind;
    private final LongSupplier nanoTime;
    private final Map<Integer, Debtor> debtors = new HashMap<>();
    private final Set<Turn> waiting = new LinkedHashSet<>();
    private double cores;
    private long paidAtNanos;

    Pacer(Bulk kind, double cores, LongSupplier nanoTime) {
        this.kind = kind;
        this.cores = cores;
        this.nanoTime = nanoTime;
        this.paidAtNanos = nanoTime.getAsLong();
    }

    /** Refuses a tenant whose request would wait in vain. */
    synchronized void check(int tenant) {
        Debtor debtor = debtors.get(tenant);
        if (debtor != null && waitNanos(debtor) > PATIENCE_NANOS) {
            throw refusal(waitNanos(debtor));
        }
    }

    /** Completes when the request may go on, or fails with a refusal. */
    synchronized CompletableFuture<Void> enter(int tenant, long cost) {
        check(tenant);
        Turn turn = new Turn(tenant, kind.cpuNanos(cost), nanoTime.getAsLong());
        Debtor debtor = debtor(tenant);
        if (debtor.waiting == 0 && waitNanos(debtor) <= 0) {
            debtor.debtNanos += (double) turn.weight;
            turn.granted.complete(null);
        } else {
            debtor.waiting++;
            waiting.add(turn);
        }
        return turn.granted;
    }

    synchronized void chargeLate(int tenant, long cost) {
        Debtor debtor = debtor(tenant);
        debtor.lateNanos = kind.cpuNanos(cost);
        debtor.debtNanos += (double) debtor.lateNanos;
    }

    /** Starts no more than it has just earned, or a crowd with equal debts would start all at once. */
    void tick(double shareCores) {
        long nowNanos = nanoTime.getAsLong();
        List<Turn> started = new ArrayList<>();
        List<Turn> overdue = new ArrayList<>();
        synchronized (this) {
            cores = shareCores;
            double earnedNanos = cores * (double) (nowNanos - paidAtNanos);
            paidAtNanos = nowNanos;
            pay(earnedNanos);
            for (Iterator<Turn> turns = waiting.iterator(); turns.hasNext(); ) {
                Turn turn = turns.next();
                Debtor debtor = debtor(turn.caller);
                if (earnedNanos > 0 && waitNanos(debtor) <= 0) {
                    debtor.debtNanos += (double) turn.weight;
                    earnedNanos -= (double) (turn.weight + debtor.lateNanos);
                    started.add(turn);
                } else if (nowNanos - turn.sinceNanos > PATIENCE_NANOS) {
                    overdue.add(turn);
                } else {
                    continue;
                }
                debtor.waiting--;
                turns.remove();
            }
        }
        started.forEach(turn -> turn.granted.complete(null));
        overdue.forEach(turn -> turn.granted.completeExceptionally(refusal(0)));
    }

    synchronized int waiting() {
        return waiting.size();
    }

    private void pay(double earnedNanos) {
        double eachNanos = earnedNanos / Math.max(1, debtors.size());
        debtors.values().forEach(debtor -> debtor.debtNanos = Math.max(0, debtor.debtNanos - eachNanos));
        debtors.values().removeIf(debtor -> debtor.debtNanos == 0 && debtor.waiting == 0);
    }

    private Debtor debtor(int tenant) {
        return debtors.computeIfAbsent(tenant, _ -> new Debtor());
    }

    private long waitNanos(Debtor debtor) {
        return (long) (debtor.debtNanos * debtors.size() / cores) - CREDIT_NANOS;
    }

    private RequestException refusal(long waitNanos) {
        return OverLimit.refusal(
                "this tenant has had its share of " + kind.label() + " on this node, which is busy with commits",
                waitNanos);
    }
}
