package io.tallyhouse.runtime.scheduler;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tallyhouse.runtime.scheduler.LongJob.State;
import java.util.ArrayList;
import java.util.List;

/** A node of eight cores with a real {@link RunQueue}, in steps of a millisecond. Each job computes, and then waits for a disk. */
final class ModelledNode {
    static final int CORES = 8;
    private static final int DISK_MS = 3;

    /** One tenant's requests of one kind, and what came of them since the last {@link #run} began. */
    static final class Sender {
        private final WorkLine line;
        private final int cpuMs;
        private int diskMs = DISK_MS;
        private int perSecond;
        private int callers;
        private int underWay;
        private final List<Sender> followUps = new ArrayList<>();
        int done;
        int refused;
        /** Before a job began and between its slices, in all. */
        long longestWaitMs;

        long longestWaitToBeginMs;

        Sender(int tenant, String kind, int cpuMs) {
            this.line = new WorkLine(tenant, kind);
            this.cpuMs = cpuMs;
        }

        Sender waitingMs(int ms) {
            diskMs = ms;
            return this;
        }

        Sender at(int rate) {
            perSecond = rate;
            return this;
        }

        /** Each answer leads to one request of the other's. */
        Sender then(Sender next) {
            followUps.add(next);
            return this;
        }

        /** Each sends again as soon as it has its answer. */
        Sender from(int count) {
            callers = count;
            return this;
        }

        @Override
        public String toString() {
            return "%s: %d done, %d refused, waited up to %d ms".formatted(line, done, refused, longestWaitMs);
        }

        double cores(int seconds) {
            return done * cpuMs / 1000.0 / seconds;
        }
    }

    private final class Job implements Runnable {
        final Sender sender;
        final LongJob queued;
        final long sentMs = nowMs;
        double cpuLeftMs;

        Job(Sender sender) {
            this.sender = sender;
            this.queued = new LongJob(sender.line, sender.line.tenant() == Payer.NODE ? State.UNCOUNTED : State.NEW);
            this.cpuLeftMs = sender.cpuMs;
        }

        @Override
        public void run() {
            if (cpuLeftMs == sender.cpuMs) {
                sender.longestWaitToBeginMs = Math.max(sender.longestWaitToBeginMs, nowMs - sentMs);
            }
            cpuLeftMs -= coresPerThread;
        }

        TimeSlice slice() {
            return new TimeSlice(queued, this);
        }
    }

    final RunQueue queue = new RunQueue(CORES);
    private final ListMultimap<Long, Job> wakingAtMs = ArrayListMultimap.create();
    private long nowMs;
    private int crowdedMs;
    /** The kernel shares the cores equally among the running slices and the flooded threads. */
    private double coresPerThread = 1;
    /** How many threads a flood of short commits keeps busy. They never enter the queue. */
    int floodedThreads;
    /** The CPU time that short commits got, since the last {@link #run} settled. */
    double shortCommitsCpuMs;
    /** The cores that steady short work and other programs use. They crowd the node, but slow no slice. */
    int otherCores;
    /** For how long there was more work than cores, since the last {@link #run} settled. */
    int totalCrowdedMs;

    /** Lets it settle first, and returns the share of the cores that was used afterwards. */
    double run(int seconds, List<Sender> senders) {
        step(3000, senders);
        senders.forEach(sender -> {
            sender.done = 0;
            sender.refused = 0;
            sender.longestWaitMs = 0;
            sender.longestWaitToBeginMs = 0;
        });
        shortCommitsCpuMs = 0;
        totalCrowdedMs = 0;
        return step(seconds * 1000, senders) / seconds / 1000 / CORES;
    }

    /** As {@link #run}, with no time to settle. */
    double step(int ms, List<Sender> senders) {
        double usedMs = 0;
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs++) {
            for (Sender sender : senders) {
                long phaseMs = nowMs + 37L * sender.line.tenant();
                long due = (phaseMs + 1) * sender.perSecond / 1000 - phaseMs * sender.perSecond / 1000;
                for (long left = Math.max(due, sender.callers - sender.underWay); left > 0; left--) {
                    send(sender);
                }
            }
            int busyCores = work() + otherCores;
            usedMs += Math.min(CORES, busyCores);
            crowdedMs += busyCores > CORES ? 1 : 0;
            if (nowMs % 20 == 0) {
                // As on a real node, a tenant that is alone has nobody to give way to.
                queue.tick(crowdedMs > 2 && (senders.size() > 1 || floodedThreads > 0), false, nowNanos());
                totalCrowdedMs += crowdedMs;
                crowdedMs = 0;
            }
        }
        return usedMs;
    }

    /** Returns how many cores the slices and the short commits wanted. */
    private int work() {
        wakingAtMs.removeAll(nowMs).forEach(job -> queue.resume(job.slice(), true));
        List<TimeSlice> running = new ArrayList<>();
        for (TimeSlice slice = queue.next(nowNanos()); slice != null; slice = queue.next(nowNanos())) {
            Job job = (Job) slice.work;
            if (job.cpuLeftMs > 0 && job.queued.state != State.REFUSED) {
                running.add(slice);
            } else {
                end(job, slice);
            }
        }
        coresPerThread = Math.min(1, (double) CORES / (floodedThreads + running.size()));
        shortCommitsCpuMs += floodedThreads * coresPerThread;
        for (TimeSlice slice : running) {
            Job job = (Job) slice.work;
            job.run();
            if (job.cpuLeftMs > 0) {
                slice.end = TimeSlice.End.GAVE_WAY;
                queue.resume(job.slice(), true);
            } else {
                wakingAtMs.put(nowMs + 1 + job.sender.diskMs, job);
            }
            queue.ran(slice, Math.round(RunQueue.SLICE_NANOS * coresPerThread), nowNanos());
        }
        return floodedThreads + running.size();
    }

    private void end(Job job, TimeSlice slice) {
        Sender sender = job.sender;
        sender.underWay--;
        if (job.queued.state == State.REFUSED) {
            sender.refused++;
        } else {
            sender.done++;
            sender.followUps.forEach(this::send);
            sender.longestWaitMs = Math.max(sender.longestWaitMs, nowMs - job.sentMs - sender.cpuMs - sender.diskMs);
        }
        slice.end = TimeSlice.End.FINISHED;
        queue.ran(slice, 0, nowNanos());
    }

    private void send(Sender sender) {
        Job job = new Job(sender);
        if (job.queued.state == State.UNCOUNTED) {
            queue.resume(job.slice(), true);
        } else if (!queue.offer(job.slice(), nowNanos())) {
            sender.refused++;
            return;
        }
        sender.underWay++;
    }

    private long nowNanos() {
        return nowMs * 1_000_000;
    }
}
