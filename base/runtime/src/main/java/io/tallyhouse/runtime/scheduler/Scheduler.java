package io.tallyhouse.runtime.scheduler;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.priority.LongWorkPriority;
import io.tallyhouse.runtime.priority.LongWorkThreads;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's long work in slices of about a millisecond, on fewer cores than the node has, by tenant in turn. Each
 * job is a virtual thread, so it may block, and holds no place while it does. Its threads end when they have been idle.
 *
 * <p>A job that was parked on this object's lock could never be run again. So jobs take the lock only within
 * {@link JobThread#execute}, during which the JDK keeps them on their carriers.
 */
public final class Scheduler {
    private static final ThreadMXBean CPU_CLOCK = ManagementFactory.getThreadMXBean();

    /**
     * How things stood at the last tick.
     *
     * @param heldBack the tenants with a job that has waited over a second to begin
     * @param cpuNanos all that long work has used
     */
    public record Status(int places, int waitingJobs, Set<Integer> heldBack, long cpuNanos) {}

    private final Executor carriers = new LongWorkThreads("long-work", LongWorkPriority::yields);
    private final Executor afterAnOverrun =
            CompletableFuture.delayedExecutor(RunQueue.OVERRUN_NANOS, TimeUnit.NANOSECONDS, Runnable::run);
    private final int cores;
    private final RunQueue queue;
    private final LongSupplier nanoTime;
    private boolean watchesForOverrun;
    private long cpuNanos;
    private volatile boolean wantsPlace;
    private volatile Status status = new Status(0, 0, Set.of(), 0);

    public Scheduler() {
        this(Runtime.getRuntime().availableProcessors(), System::nanoTime);
    }

    public Scheduler(int cores, LongSupplier nanoTime) {
        JobThread.requireJvmOption();
        this.cores = cores;
        this.queue = new RunQueue(cores);
        this.nanoTime = nanoTime;
    }

    /**
     * Lets other long work run, if this thread is a job whose slice is over. Call it in any loop that can compute for
     * over a millisecond, but not while holding a lock that short work takes.
     */
    public static void giveWay() {
        if (Thread.currentThread().isVirtual()) {
            JobThread.giveWayIfDue();
        }
    }

    /** New work, which waits for its turn to begin. If that would take too long, it fails with {@code UNAVAILABLE} instead. */
    public <T> CompletableFuture<T> submit(WorkLine line, Supplier<T> work) {
        LongJob job = new LongJob(line, LongJob.State.NEW);
        Supplier<T> unlessRefused = () -> {
            if (job.state == LongJob.State.REFUSED) {
                throw overloaded();
            }
            return work.get();
        };
        try {
            return CompletableFuture.supplyAsync(
                    unlessRefused,
                    task -> new JobThread(this, job, task).thread().start());
        } catch (RejectedExecutionException late) {
            return CompletableFuture.failedFuture(overloaded());
        }
    }

    /** A part of work that was accepted earlier. It begins at once, so the caller must bound how many there are. */
    public <T> CompletableFuture<T> proceed(WorkLine line, Supplier<T> work) {
        return CompletableFuture.supplyAsync(
                work, task -> threads(line).newThread(task).start());
    }

    /** As {@link #proceed}, for a caller that manages the threads. */
    public ThreadFactory threads(WorkLine line) {
        return task -> new JobThread(this, new LongJob(line, LongJob.State.UNCOUNTED), task).thread();
    }

    /**
     * Sizes the pool and refuses overdue jobs. Call it about 50 times a second, on a platform thread.
     *
     * @param isCrowded whether short work has had to wait for cores since the last call
     */
    public void tick(boolean isCrowded) {
        after(() -> {
                    long nowNanos = nowNanos();
                    queue.tick(isCrowded, LongWorkPriority.yields(), nowNanos);
                    status = new Status(queue.places(), queue.waitingJobs(), queue.heldBack(nowNanos), cpuNanos);
                })
                .forEach(this::start);
    }

    /** While a burst of short work lasts, long work has one place, and a backlog rests. It must be brief. This takes no lock. */
    public void standBack(boolean isBurst) {
        queue.standBack(isBurst);
    }

    public int cores() {
        return cores;
    }

    public Status status() {
        return status;
    }

    public static RequestException overloaded() {
        return Failure.UNAVAILABLE.because("this node is overloaded, and this tenant has had its share");
    }

    void enqueue(TimeSlice slice, boolean inTurn) {
        after(() -> {
                    if (slice.job.state != LongJob.State.NEW) {
                        queue.resume(slice, inTurn);
                    } else if (!queue.offer(slice, nowNanos())) {
                        throw new RejectedExecutionException();
                    }
                })
                .forEach(this::start);
    }

    boolean wantsPlace() {
        return wantsPlace;
    }

    long nowNanos() {
        return nanoTime.getAsLong();
    }

    /** Changes the queue, and returns the slices that may run now. */
    private List<TimeSlice> after(Runnable change) {
        List<TimeSlice> slices = new ArrayList<>(1);
        boolean mustWatch;
        synchronized (this) {
            change.run();
            long nowNanos = nowNanos();
            for (TimeSlice slice = queue.next(nowNanos); slice != null; slice = queue.next(nowNanos)) {
                slices.add(slice);
            }
            wantsPlace = queue.wantsPlace();
            mustWatch = wantsPlace && !watchesForOverrun;
            watchesForOverrun |= mustWatch;
        }
        if (mustWatch) {
            afterAnOverrun.execute(() -> after(() -> watchesForOverrun = false).forEach(this::start));
        }
        return slices;
    }

    private void start(TimeSlice first) {
        boolean yielded = LongWorkPriority.yields();
        carriers.execute(() -> {
            TimeSlice slice = carry(first);
            while (slice != null && LongWorkPriority.yields() == yielded) {
                slice = carry(slice);
            }
            if (slice != null) {
                start(slice);
            }
        });
    }

    /** Returns the slice for this carrier to run next. */
    private @Nullable TimeSlice carry(TimeSlice slice) {
        long beforeNanos = CPU_CLOCK.getCurrentThreadCpuTime();
        slice.work.run();
        long usedNanos = CPU_CLOCK.getCurrentThreadCpuTime() - beforeNanos;
        List<TimeSlice> next = after(() -> {
            cpuNanos += usedNanos;
            queue.ran(slice, usedNanos, nowNanos());
        });
        next.stream().skip(1).forEach(this::start);
        return next.isEmpty() ? null : next.getFirst();
    }
}
