package io.tallyhouse.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.scheduler.FairQueue;
import java.util.HashMap;
import java.util.Map;

/** Tenants that send commits at fixed rates to a node whose shard finishes ten a millisecond, by tenant in turn. */
final class LoadSimulation {
    static final int CAPACITY_PER_SECOND = 10_000;
    private static final int SHARD_PATIENCE_MS = 2000;

    static final class Tally {
        int done;
        int refused;
        long longestMs;
        long slowestRefusalMs;

        @Override
        public String toString() {
            return "%d done in up to %d ms, %d refused".formatted(done, longestMs, refused);
        }
    }

    private record Commit(int tenant, Pass pass, long sentMs, Tally tally) {}

    private final TestAdmission node = TestAdmission.with(Map.of());
    private final FairQueue<Integer, Commit> running = new FairQueue<>(20);
    private final ListMultimap<Long, Commit> answeredAtMs = ArrayListMultimap.create();
    boolean isShardFair = true;
    Work work = Work.COMMIT;
    /** Added to each request's time, but to no queue's. */
    int roundTripMs;

    private long nowMs;
    private int mostRunning;

    /** Tallies the requests that were sent in this stretch. */
    Map<Integer, Tally> run(int seconds, Map<Integer, Integer> ratesByTenant) {
        Map<Integer, Tally> tallies = new HashMap<>();
        mostRunning = 0;
        for (long endMs = nowMs + seconds * 1000L; nowMs < endMs; nowMs++) {
            ratesByTenant.forEach((tenant, rate) -> {
                long phaseMs = nowMs + tenant;
                for (long due = phaseMs * rate / 1000; due < (phaseMs + 1) * rate / 1000; due++) {
                    send(tenant, tallies.computeIfAbsent(tenant, _ -> new Tally()));
                }
            });
            mostRunning = Math.max(mostRunning, running.size());
            for (int served = 0; served < CAPACITY_PER_SECOND / 1000 && !running.isEmpty(); served++) {
                Commit next = requireNonNull(running.poll());
                running.charge(next.tenant, 1);
                answeredAtMs.put(nowMs + roundTripMs, next);
            }
            answeredAtMs.removeAll(nowMs).forEach(this::answer);
            node.nanos().addAndGet(1_000_000);
            if (nowMs % 20 == 0) {
                node.admission().tick();
                for (Commit overdue : running.removeOldest(commit -> nowMs - commit.sentMs > SHARD_PATIENCE_MS)) {
                    overdue.tally.refused++;
                    overdue.tally.slowestRefusalMs = Math.max(overdue.tally.slowestRefusalMs, nowMs - overdue.sentMs);
                    overdue.pass.finish(Pass.Outcome.FAILED, 0);
                }
            }
        }
        return tallies;
    }

    /** No time passes, and the others that are under way stay so. */
    void endOnly(int requests) {
        for (int ended = 0; ended < requests; ended++) {
            answer(requireNonNull(running.poll()));
        }
    }

    Admission admission() {
        return node.admission();
    }

    int mostRunning() {
        return mostRunning;
    }

    private void send(int tenant, Tally tally) {
        try {
            Commit commit = new Commit(tenant, node.admission().admit(tenant, work, 0), nowMs, tally);
            var _ = commit.pass.turn().thenRun(() -> running.add(isShardFair ? tenant : 0, commit));
        } catch (RequestException refusal) {
            tally.refused++;
        }
    }

    private void answer(Commit commit) {
        commit.tally.done++;
        commit.tally.longestMs = Math.max(commit.tally.longestMs, nowMs - commit.sentMs);
        commit.pass.finish(Pass.Outcome.DONE, 0);
    }
}
