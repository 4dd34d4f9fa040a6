package io.tallyhouse.admission;

import io.tallyhouse.model.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A node of eight cores, which its running requests share equally, in steps of a millisecond. Each also waits for a disk. */
final class ModelledNode {
    static final int CORES = 8;
    private static final int DISK_MS = 3;

    /** One tenant's requests of one kind, and what came of them since the last {@link #run} began. */
    static final class Sender {
        private final int tenant;
        private final Work work;
        private final long bytes;
        private final double cpuMs;
        private int perSecond;
        private int callers;
        private int underWay;
        int done;
        int refused;
        long longestWaitMs;

        Sender(int tenant, Work work, long bytes, double cpuMs) {
            this.tenant = tenant;
            this.work = work;
            this.bytes = bytes;
            this.cpuMs = cpuMs;
        }

        Sender at(int rate) {
            perSecond = rate;
            return this;
        }

        /** Each sends again as soon as it has its answer. */
        Sender from(int count) {
            callers = count;
            return this;
        }

        @Override
        public String toString() {
            return "tenant %d, %s: %d done, %d refused, waited up to %d ms"
                    .formatted(tenant, work, done, refused, longestWaitMs);
        }

        double cores(int seconds) {
            return done * cpuMs / 1000 / seconds;
        }
    }

    private static final class Job {
        final Sender sender;
        final Pass pass;
        double cpuLeftMs;
        int diskLeftMs = DISK_MS;

        Job(Sender sender, Pass pass) {
            this.sender = sender;
            this.pass = pass;
            this.cpuLeftMs = sender.cpuMs;
        }
    }

    final TestAdmission node = TestAdmission.with(Map.of());
    private final List<Job> jobs = new ArrayList<>();
    private long nowMs;
    private double unmeasuredMs;
    /** What the meter shows at least, as when another program uses the cores. */
    double neighbour;

    /** Lets it settle first, and returns the share of the cores that was used afterwards. */
    double run(int seconds, List<Sender> senders) {
        step(3000, senders);
        senders.forEach(sender -> {
            sender.done = 0;
            sender.refused = 0;
            sender.longestWaitMs = 0;
        });
        return step(seconds * 1000, senders) / seconds / 1000 / CORES;
    }

    private double step(int ms, List<Sender> senders) {
        double usedMs = 0;
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs++) {
            for (Sender sender : senders) {
                long phaseMs = nowMs + 37L * sender.tenant;
                long due = (phaseMs + 1) * sender.perSecond / 1000 - phaseMs * sender.perSecond / 1000;
                for (long left = Math.max(due, sender.callers - sender.underWay); left > 0; left--) {
                    send(sender);
                }
            }
            double workedMs = work();
            usedMs += workedMs;
            unmeasuredMs += workedMs;
            node.nanos().addAndGet(1_000_000);
            if (nowMs % 20 == 0) {
                node.admission().tick();
            }
            if (nowMs % 100 == 99) {
                node.admission().measured(Math.max(neighbour, unmeasuredMs / 100 / CORES));
                unmeasuredMs = 0;
            }
        }
        return usedMs;
    }

    private double work() {
        List<Job> ended = new ArrayList<>();
        jobs.stream().filter(job -> job.cpuLeftMs <= 0 && --job.diskLeftMs == 0).forEach(ended::add);
        List<Job> computing = jobs.stream()
                .filter(job -> job.cpuLeftMs > 0)
                .sorted((one, other) -> Double.compare(one.cpuLeftMs, other.cpuLeftMs))
                .toList();
        double leftMs = CORES;
        for (int index = 0; index < computing.size(); index++) {
            Job job = computing.get(index);
            double gotMs = Math.min(Math.min(1, job.cpuLeftMs), leftMs / (computing.size() - index));
            job.cpuLeftMs -= gotMs;
            leftMs -= gotMs;
        }
        jobs.removeIf(job -> job.diskLeftMs == 0);
        for (Job job : ended) {
            job.sender.done++;
            job.sender.underWay--;
            job.pass.finish(Pass.Outcome.DONE, 0);
        }
        return CORES - leftMs;
    }

    private void send(Sender sender) {
        long sentMs = nowMs;
        try {
            Pass pass = node.admission().admit(sender.tenant, sender.work, sender.bytes);
            sender.underWay++;
            var _ = pass.turn().whenComplete((_, refusal) -> {
                if (refusal == null) {
                    sender.longestWaitMs = Math.max(sender.longestWaitMs, nowMs - sentMs);
                    jobs.add(new Job(sender, pass));
                } else {
                    sender.underWay--;
                    sender.refused++;
                }
            });
        } catch (RequestException refusal) {
            sender.refused++;
        }
    }
}
