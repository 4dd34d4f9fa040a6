package io.tallyhouse.admission;

import io.tallyhouse.model.RequestException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Tenants that send commits at fixed rates to a node that finishes ten a millisecond, in the order it began them. */
final class LoadSimulation {
    static final int CAPACITY_PER_SECOND = 10_000;

    static final class Tally {
        int done;
        int refused;
        long longestMs;
        long slowestRefusalMs;
    }

    private final TestAdmission node = TestAdmission.with(Map.of("admission.slots", "100"));
    private final Deque<Runnable> running = new ArrayDeque<>();
    private long nowMs;
    private int mostRunning;

    /** Tallies the requests that were sent in this stretch. */
    Map<Integer, Tally> run(int seconds, Map<Integer, Integer> ratesByTenant) {
        Map<Integer, Tally> tallies = new HashMap<>();
        for (long endMs = nowMs + seconds * 1000L; nowMs < endMs; nowMs++) {
            ratesByTenant.forEach((tenant, rate) -> {
                long phaseMs = nowMs + tenant;
                for (long due = phaseMs * rate / 1000; due < (phaseMs + 1) * rate / 1000; due++) {
                    send(tenant, tallies.computeIfAbsent(tenant, _ -> new Tally()));
                }
            });
            mostRunning = Math.max(mostRunning, running.size());
            for (int served = 0; served < CAPACITY_PER_SECOND / 1000 && !running.isEmpty(); served++) {
                running.remove().run();
            }
            node.nanos().addAndGet(1_000_000);
            if (nowMs % 20 == 0) {
                node.admission().tick();
            }
        }
        return tallies;
    }

    int mostRunning() {
        return mostRunning;
    }

    private void send(int tenant, Tally tally) {
        long sentMs = nowMs;
        try {
            Pass pass = node.admission().admit(tenant, Work.COMMIT, 0);
            var _ = pass.turn().whenComplete((_, refusal) -> {
                if (refusal == null) {
                    running.add(() -> {
                        tally.done++;
                        tally.longestMs = Math.max(tally.longestMs, nowMs - sentMs);
                        pass.finish(Pass.Outcome.DONE, 0);
                    });
                } else {
                    tally.refused++;
                    tally.slowestRefusalMs = Math.max(tally.slowestRefusalMs, nowMs - sentMs);
                }
            });
        } catch (RequestException refusal) {
            tally.refused++;
        }
    }
}
