package io.tallyhouse.runtime.scheduler;

import com.google.common.base.Suppliers;
import java.lang.reflect.Constructor;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The virtual thread of one long job. Whenever it can run again, the JDK hands it to {@link #execute}. So does it with
 * any virtual thread that the job has started.
 */
final class JobThread implements Executor {
    private static final ScopedValue<JobThread> CURRENT = ScopedValue.newInstance();
    /** Looked up late, since clients run some of the code that gives way, without the JVM's option for it. */
    private static final Supplier<Constructor<?>> BUILDER = Suppliers.memoize(JobThread::builderThatTakesAnExecutor);

    private final Scheduler scheduler;
    private final LongJob job;
    private final Thread thread;
    private volatile @Nullable Runnable ownContinuation;
    private volatile @Nullable TimeSlice slice;
    /** How long it has run since it last took its turn. */
    private volatile long usedNanos;

    JobThread(Scheduler scheduler, LongJob job, Runnable work) {
        this.scheduler = scheduler;
        this.job = job;
        this.thread = builder().name("long-work").unstarted(() -> {
            try {
                ScopedValue.where(CURRENT, this).run(() -> new Payer(job.line.tenant(), true).run(work));
            } finally {
                end(TimeSlice.End.FINISHED);
            }
        });
    }

    static void giveWayIfDue() {
        if (CURRENT.isBound()) {
            CURRENT.get().giveWay();
        }
    }

    static void stepAsideIfJob() {
        if (CURRENT.isBound()) {
            JobThread current = CURRENT.get();
            current.scheduler.uncount(current.job);
        }
    }

    static void requireJvmOption() {
        if (!Thread.class.getModule().isOpen("java.lang", JobThread.class.getModule())) {
            throw new IllegalArgumentException(
                    "start Java with --add-opens=java.base/java.lang=ALL-UNNAMED, as the launcher does");
        }
    }

    Thread thread() {
        return thread;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // The JDK has one such object for each thread.
    public void execute(Runnable continuation) {
        TimeSlice next = new TimeSlice(job, continuation);
        TimeSlice last = slice;
        if (last == null) {
            ownContinuation = continuation;
        } else if (continuation != ownContinuation) {
            scheduler.enqueue(next, false);
            return;
        }
        // Only a lock's first waiter is woken. If that waited for its turn, so would a network thread behind it.
        boolean inTurn =
                last == null || last.end == TimeSlice.End.GAVE_WAY || LockSupport.getBlocker(thread) instanceof Future;
        usedNanos = last == null || inTurn ? 0 : usedNanos + last.seenNanos;
        slice = next;
        scheduler.enqueue(next, inTurn);
    }

    @SuppressWarnings("ThreadPriorityCheck") // On a virtual thread it is no hint: it frees the carrier.
    private void giveWay() {
        TimeSlice present = slice;
        if (present != null && scheduler.wantsPlace()) {
            present.seenNanos = scheduler.nowNanos() - present.beganNanos;
            if (usedNanos + present.seenNanos > RunQueue.SLICE_NANOS) {
                end(TimeSlice.End.GAVE_WAY);
                Thread.yield();
            }
        }
    }

    private void end(TimeSlice.End how) {
        TimeSlice present = slice;
        if (present != null) {
            present.end = how;
        }
    }

    private Thread.Builder builder() {
        try {
            return (Thread.Builder) BUILDER.get().newInstance(this);
        } catch (ReflectiveOperationException impossible) {
            throw new LinkageError("cannot make a virtual thread", impossible);
        }
    }

    /** JDK 25 does not export it, so its package must have been opened. */
    private static Constructor<?> builderThatTakesAnExecutor() {
        try {
            Constructor<?> constructor = Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
                    .getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return constructor;
        } catch (ReflectiveOperationException missing) {
            throw new LinkageError("this JDK cannot run virtual threads on a pool of ours", missing);
        }
    }
}
