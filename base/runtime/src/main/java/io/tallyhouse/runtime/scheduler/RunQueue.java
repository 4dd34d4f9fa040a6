package io.tallyhouse.runtime.scheduler;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tallyhouse.runtime.scheduler.LongJob.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which long jobs may begin, and which slice runs next. Most of a job's cost falls on other threads and nodes,
 * so the jobs that have begun are bounded as well as the slices that run. It has no threads or clock, and is not thread-safe.
 */
final class RunQueue {
    static final long SLICE_NANOS = 1_000_000;
    /** A slice that lasts longer is in code that cannot give way, or waits for a disk or a child process. */
    static final long OVERRUN_NANOS = 2 * SLICE_NANOS;

    /** Stock clients do not all resend, and a burst of scheduled jobs can take most of a minute to serve. */
    private static final long PATIENCE_NANOS = 60_000_000_000L;

    /** More of one tenant's jobs of one kind than any honest burst brings to a node. */
    private static final int FLOOD_JOBS = 2000;

    /** About as long as a burst of short work lasts. */
    private static final long LATE_NANOS = 100_000_000;
    /** A kind may always have this many open, even if a backlog of another kind holds all the width. */
    private static final int LEAST_OPEN_OF_KIND = 4;

    private static final int TRICKLE_JOBS = 16;
    private static final long HELD_BACK_NANOS = 1_000_000_000;
    private static final long STALLED_NANOS = 250_000_000;
    /** Each may hold a page of a listing. */
    private static final int MOST_STALLED = 96;

    /** A job computes for about an eighth of its time. */
    private static final int JOBS_PER_PLACE = 8;
    /** Other programs can keep the cores full for ever, so long work always has this much, or a tenth of them. */
    private static final int LEAST_WIDTH = 2 * JOBS_PER_PLACE;
    /** Where round trips are slow, even a small pool needs this many jobs to keep it busy. */
    private static final int WIDTH_FOR_SLOW_LINKS = 128;

    /** Each try at a larger width delays short work, so the width at which that happened is regained only in 0.6 s. */
    private static final double CEILING_FALL = 0.75;

    private static final double CEILING_RISE = 1.01;

    /** About what the shard or the store spends on whatever a job waits for. */
    private static final long WAIT_COST_NANOS = 250_000;
    /** Enough for a few requests in a row, such as a query's. */
    private static final long CREDIT_NANOS = 20 * SLICE_NANOS;
    /** Maintenance works for all tenants, so it has the share of this many kinds of work. */
    private static final int NODE_SHARES = 3;

    /** The first slices of the jobs that have not begun. */
    private final SliceQueue waiting = new SliceQueue(CREDIT_NANOS);

    private final SliceQueue ready = new SliceQueue(CREDIT_NANOS);
    private final Deque<TimeSlice> urgent = new ArrayDeque<>();
    /** In the order in which they began. */
    private final List<TimeSlice> running = new ArrayList<>();

    private final Set<LongJob> open = new LinkedHashSet<>();
    private final Multiset<WorkLine> openLines = HashMultiset.create();
    private final Multiset<String> openKinds = HashMultiset.create();
    private final int mostPlaces;
    private final int leastWidth;
    private final int mostWidth;
    private final int restingWidth;
    /** How many jobs may be open. */
    private int width;

    /** Whether a job has come or gone, or a tick has passed, since it last looked for jobs to begin. */
    private boolean mayBegin;

    private volatile boolean standsBack;
    private boolean stoodBackAtTick;
    private double ceiling;
    private int stalled;
    private long cpuNanosSinceTick;
    private long tickedAtNanos;

    RunQueue(int cores) {
        mostPlaces = cores;
        leastWidth = Math.max(LEAST_WIDTH, cores / 10 * JOBS_PER_PLACE);
        mostWidth = Math.max(WIDTH_FOR_SLOW_LINKS, mostPlaces * JOBS_PER_PLACE);
        restingWidth = Math.max(2 * LEAST_WIDTH, cores);
        width = restingWidth;
        ceiling = mostWidth;
    }

    /** Queues a job's first slice. Returns false if its line's delay shows that it would wait in vain. */
    boolean offer(TimeSlice first, long nowNanos) {
        TimeSlice oldest = waiting.oldestOf(first.job.line);
        boolean isFlood = waiting.sizeOf(first.job.line) >= FLOOD_JOBS;
        if (oldest != null && hasWaited(oldest, isFlood ? HELD_BACK_NANOS : PATIENCE_NANOS / 2, nowNanos)) {
            return false;
        }
        // An engine's commit passes the backlog in which its load has waited.
        first.job.beganLate =
                first.job.line.kind().equals(WorkLine.ENGINE_COMMIT) && waiting.size() >= SliceQueue.BURST_JOBS;
        if (waiting.hasBacklogFromBefore(first.job.line, nowNanos - HELD_BACK_NANOS)
                || (oldest != null && hasWaited(oldest, HELD_BACK_NANOS, nowNanos))) {
            passBurstThatHasEnded(first.job, nowNanos);
        }
        first.job.sinceNanos = nowNanos;
        waiting.add(first);
        mayBegin = true;
        return true;
    }

    /** For a job that is not in the queue. It runs next, but only to tell its caller. */
    void refuse(TimeSlice first) {
        first.job.state = State.REFUSED;
        resume(first, false);
    }

    /** @param inTurn false if others may be waiting for it, as for the next owner of a lock */
    void resume(TimeSlice slice, boolean inTurn) {
        slice.job.runnableThreads++;
        if (inTurn) {
            ready.add(slice);
        } else {
            urgent.add(slice);
        }
    }

    /** A slice to run now, if there is a place for one. Report its end to {@link #ran}. */
    @Nullable
    TimeSlice next(long nowNanos) {
        if (mayBegin) {
            mayBegin = false;
            beginJobs(nowNanos);
        }
        boolean isFull = running.size() >= places();
        if (isFull && nowNanos - running.getLast().beganNanos < OVERRUN_NANOS) {
            return null;
        }
        TimeSlice slice =
                urgent.isEmpty() ? ready.poll(false, _ -> true, line -> mayRun(line, isFull)) : urgent.remove();
        if (slice != null) {
            slice.beganNanos = nowNanos;
            running.add(slice);
        }
        return slice;
    }

    void ran(TimeSlice slice, long cpuNanos, long nowNanos) {
        LongJob job = slice.job;
        running.remove(slice);
        cpuNanosSinceTick += cpuNanos;
        job.runnableThreads--;
        job.sinceNanos = nowNanos;
        ready.charge(job.line, job.line.tenant() == Payer.NODE ? cpuNanos / NODE_SHARES : cpuNanos);
        if (job.state == State.OPEN || job.state == State.STALLED) {
            waiting.charge(job.line, cpuNanos + (slice.end == TimeSlice.End.WAITS ? WAIT_COST_NANOS : 0));
        }
        if (slice.end == TimeSlice.End.FINISHED) {
            uncount(job);
        }
    }

    /** The job has begun, and from now on keeps no other from beginning. */
    void uncount(LongJob job) {
        stalled -= job.state == State.STALLED ? 1 : 0;
        close(job, State.UNCOUNTED);
    }

    /**
     * Narrows fast and widens slowly. With nothing waiting it returns to a small width, so that a burst does not find a large one.
     *
     * @param isCrowded whether short work has had to wait for cores since the last call
     * @param yields whether long work has the low priority. It then keeps one more place, but it still narrows, since
     *     what its jobs ask of the shards, the store and the collector has the usual priority
     */
    void tick(boolean isCrowded, boolean yields, long nowNanos) {
        // If all its places together get less than a core, other programs have the rest, and shrinking only starves it.
        boolean isStarved = wantsPlace() && cpuNanosSinceTick < nowNanos - tickedAtNanos;
        // Nor is it to blame for a burst of short work, which would otherwise keep it at its smallest.
        boolean isToBlame = isCrowded && !isStarved && !standsBack && !stoodBackAtTick;
        stoodBackAtTick = standsBack;
        cpuNanosSinceTick = 0;
        tickedAtNanos = nowNanos;
        int floor = yields ? leastWidth + JOBS_PER_PLACE : leastWidth;
        ceiling = Math.clamp(isToBlame ? width * CEILING_FALL : ceiling * CEILING_RISE, floor, mostWidth);
        boolean wouldGain = wantsPlace() ? width < mostPlaces * JOBS_PER_PLACE : !waiting.isEmpty();
        int change = wouldGain ? JOBS_PER_PLACE : Integer.signum(wantsPlace() ? 0 : restingWidth - width);
        width = Math.min(width + change, (int) ceiling);
        mayBegin = true;
        for (LongJob job : List.copyOf(open)) {
            if (stalled < MOST_STALLED && job.runnableThreads == 0 && nowNanos - job.sinceNanos > STALLED_NANOS) {
                stalled++;
                close(job, State.STALLED);
            }
        }
        waiting.removeOldest(first -> hasWaited(first, PATIENCE_NANOS, nowNanos))
                .forEach(this::refuse);
        // Work that has begun is never refused, and however much it has used, it is not left to stand.
        urgent.addAll(ready.removeOldest(slice -> hasWaited(slice, PATIENCE_NANOS, nowNanos)));
    }

    /** Whether a running slice should end when its time is up. */
    boolean wantsPlace() {
        return !ready.isEmpty() || !urgent.isEmpty() || running.size() > places();
    }

    /** The tenants that ask for more than their share, and not just for a moment. */
    Set<Integer> heldBack(long nowNanos) {
        return waiting.tenantsWhoseOldest(first -> hasWaited(first, HELD_BACK_NANOS, nowNanos));
    }

    /** Any thread may call this. */
    void standBack(boolean isBurst) {
        standsBack = isBurst;
    }

    int places() {
        return standsBack ? 1 : Math.min(mostPlaces, width / JOBS_PER_PLACE);
    }

    int waitingJobs() {
        return waiting.size();
    }

    /**
     * A tenant's reader sends the same request as its thousands of scheduled engines, so only its timing tells them apart.
     * Jobs that trickle in after a burst get a line of their own.
     */
    private void passBurstThatHasEnded(LongJob job, long nowNanos) {
        WorkLine trickle = new WorkLine(job.line.tenant(), job.line.kind() + " after a burst");
        long recent = waiting.newestOf(job.line)
                .limit(TRICKLE_JOBS)
                .filter(other -> !hasWaited(other, HELD_BACK_NANOS, nowNanos))
                .count();
        if (recent + waiting.sizeOfKind(trickle) < TRICKLE_JOBS) {
            job.line = trickle;
        }
    }

    /** Light work may pass the width. So may a line with nothing open, if a few lines hold all of it. */
    private void beginJobs(long nowNanos) {
        while (!waiting.isEmpty()) {
            boolean hasRoom = openLines.elementSet().size() < width || open.size() < 2 * width;
            TimeSlice first = waiting.poll(
                    openLines.elementSet().size() >= width,
                    kind -> hasRoom || openKinds.count(kind) < LEAST_OPEN_OF_KIND,
                    line -> open.size() < width
                            || !openLines.contains(line)
                            || ((open.size() < 2 * width || openKinds.count(line.kind()) < LEAST_OPEN_OF_KIND)
                                    && waiting.isOfLightKind(line)));
            if (first == null) {
                return;
            }
            // A line that has used nothing lately does not wait for its kind's turn.
            boolean isFresh =
                    waiting.leadOf(first.job.line) == CREDIT_NANOS && ready.leadOf(first.job.line) == CREDIT_NANOS;
            first.job.state = State.OPEN;
            open.add(first.job);
            openLines.add(first.job.line);
            openKinds.add(first.job.line.kind());
            first.job.beganLate |= hasWaited(first, LATE_NANOS, nowNanos);
            // Otherwise the line would stay first until its job had run, and take every opening meanwhile.
            waiting.charge(first.job.line, WAIT_COST_NANOS);
            // A member of a crowd begins a job so seldom that it would otherwise look light among those that run.
            ready.limitLead(first.job.line, waiting.leadOf(first.job.line));
            resume(first, !isFresh);
        }
    }

    private void close(LongJob job, State next) {
        if (open.remove(job)) {
            openLines.remove(job.line);
            openKinds.remove(job.line.kind());
            mayBegin = true;
        }
        job.state = next;
    }

    /** A backlog hardly notices a short rest, and its work in the shards and the store would crowd a burst of commits. */
    private boolean mayRun(WorkLine line, boolean isFull) {
        boolean rests = standsBack && requireNonNull(ready.oldestOf(line)).job.beganLate;
        return !rests && !(isFull && isRunning(line));
    }

    private boolean isRunning(WorkLine line) {
        return running.stream().anyMatch(slice -> slice.job.line.equals(line));
    }

    private static boolean hasWaited(TimeSlice slice, long nanos, long nowNanos) {
        return nowNanos - slice.job.sinceNanos > nanos;
    }
}
