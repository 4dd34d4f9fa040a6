package io.tallyhouse.runtime.scheduler;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.priority.LongWorkPriority;
import io.tallyhouse.runtime.priority.LongWorkThreads;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's long work in slices of about a millisecond, on fewer cores than the node has, by tenant in turn. Each
 * job is a virtual thread, so it may block, and holds no place while it does. Its threads end when they have been idle.
 *
 * <p>No thread ever waits for it. A carrier can lose its core for a tenth of a second, so all changes to the queue are
 * posted, and whichever carrier finds the queue free makes them.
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
    private final Queue<Runnable> changes = new ConcurrentLinkedQueue<>();
    /** Whoever sets it has the queue, and the two fields below. */
    private final AtomicBoolean isTaken = new AtomicBoolean();

    private boolean watchesForOverrun;
    private long cpuNanos;

    private final AtomicBoolean isCarrierComing = new AtomicBoolean();
    /** The lines that the queue has refused since the last tick. A flood's refusals would otherwise take all the places. */
    private final Set<WorkLine> refusing = ConcurrentHashMap.newKeySet();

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

    /**
     * Lets another job begin in place of this thread's, if it is one. Call it before a long wait for work that something
     * else bounds.
     */
    public static void stepAside() {
        JobThread.stepAsideIfJob();
    }

    /** New work, which waits for its turn to begin. If that would take too long, it fails with {@code UNAVAILABLE} instead. */
    public <T> CompletableFuture<T> submit(WorkLine line, Supplier<T> work) {
        if (refusing.contains(line)) {
            return CompletableFuture.failedFuture(overloaded());
        }
        LongJob job = new LongJob(line, LongJob.State.NEW);
        Supplier<T> unlessRefused = () -> {
            if (job.state == LongJob.State.REFUSED) {
                throw overloaded();
            }
            return work.get();
        };
        return CompletableFuture.supplyAsync(
                unlessRefused, task -> new JobThread(this, job, task).thread().start());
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
        long nowNanos = nowNanos();
        changes.add(() -> {
            refusing.clear();
            queue.tick(isCrowded, LongWorkPriority.yields(), nowNanos);
            status = new Status(queue.places(), queue.waitingJobs(), queue.heldBack(nowNanos), cpuNanos);
        });
        settle().forEach(this::start);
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
        long nowNanos = nowNanos();
        post(() -> {
            if (slice.job.state != LongJob.State.NEW) {
                queue.resume(slice, inTurn);
            } else if (!queue.offer(slice, nowNanos)) {
                refusing.add(slice.job.line);
                queue.refuse(slice);
            }
        });
    }

    /** On the job's own thread, whose carrier makes the change when the job waits. */
    void uncount(LongJob job) {
        changes.add(() -> queue.uncount(job));
    }

    boolean wantsPlace() {
        return wantsPlace;
    }

    long nowNanos() {
        return nanoTime.getAsLong();
    }

    private void post(Runnable change) {
        changes.add(change);
        // The thread that has the queue looks again after it lets go.
        if (!isTaken.get() && isCarrierComing.compareAndSet(false, true)) {
            boolean yielded = LongWorkPriority.yields();
            carriers.execute(() -> {
                isCarrierComing.set(false);
                carry(keepOne(settle()), yielded);
            });
        }
    }

    /** Makes the posted changes, unless another thread is at it, and returns the slices that may run now. */
    private List<TimeSlice> settle() {
        List<TimeSlice> slices = new ArrayList<>(1);
        while (!changes.isEmpty() && isTaken.compareAndSet(false, true)) {
            try {
                for (Runnable change = changes.poll(); change != null; change = changes.poll()) {
                    change.run();
                }
                takeRunnable(slices);
            } finally {
                isTaken.set(false);
            }
        }
        return slices;
    }

    private void takeRunnable(List<TimeSlice> slices) {
        long nowNanos = nowNanos();
        for (TimeSlice slice = queue.next(nowNanos); slice != null; slice = queue.next(nowNanos)) {
            slices.add(slice);
        }
        wantsPlace = queue.wantsPlace();
        if (wantsPlace && !watchesForOverrun) {
            watchesForOverrun = true;
            afterAnOverrun.execute(() -> post(() -> watchesForOverrun = false));
        }
    }

    private void start(TimeSlice first) {
        boolean yielded = LongWorkPriority.yields();
        carriers.execute(() -> carry(first, yielded));
    }

    /** Runs slices on this carrier, for as long as there are any and its priority is the one that long work has. */
    private void carry(@Nullable TimeSlice first, boolean yielded) {
        for (TimeSlice slice = first; slice != null; slice = keepOne(settle())) {
            if (LongWorkPriority.yields() != yielded) {
                start(slice);
                return;
            }
            run(slice);
        }
    }

    private void run(TimeSlice slice) {
        long beforeNanos = CPU_CLOCK.getCurrentThreadCpuTime();
        slice.work.run();
        long usedNanos = CPU_CLOCK.getCurrentThreadCpuTime() - beforeNanos;
        changes.add(() -> {
            cpuNanos += usedNanos;
            queue.ran(slice, usedNanos, nowNanos());
        });
    }

    /** Gives the others to carriers of their own. */
    private @Nullable TimeSlice keepOne(List<TimeSlice> slices) {
        slices.stream().skip(1).forEach(this::start);
        return slices.isEmpty() ? null : slices.getFirst();
    }
}
