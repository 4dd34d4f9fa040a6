package io.tallyhouse.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * A thread or process inherits the priority of the thread that starts it, for good, and a pool starts its threads from
 * whichever one hands it a task. So whatever long work can reach is started beforehand, or by a thread that never yields.
 */
public final class ThreadStarts {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);
    private static final long LONGEST_SPIN_NANOS = Duration.ofMillis(10).toNanos();

    private static final Executor STARTER = Executors.newSingleThreadExecutor(Scheduling.PATIENT.threads(
            Thread.ofPlatform().name("starter").daemon().factory()));

    static {
        STARTER.execute(() -> {});
    }

    private ThreadStarts() {}

    /** Its tasks must be brief. Ask for it once before any thread yields. */
    public static Executor starter() {
        return STARTER;
    }

    /** The pool must keep its idle threads. */
    public static void startAll(ForkJoinPool pool) {
        CountDownLatch running = new CountDownLatch(pool.getParallelism());
        for (int thread = 0; thread < pool.getParallelism(); thread++) {
            pool.execute(() -> {
                running.countDown();
                var _ = Uninterruptibles.awaitUninterruptibly(running, LONGEST_WAIT);
            });
        }
    }

    /** Returns whether the JDK has all its carriers of virtual threads. It ends one only when all have long been idle. */
    public static boolean startAllCarriers() {
        VirtualThreadSchedulerMXBean carriers = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        int wanted = carriers.getParallelism();
        if (carriers.getPoolSize() >= wanted) {
            return true;
        }
        long beganNanos = System.nanoTime();
        for (int thread = 0; thread < wanted; thread++) {
            // One that waited would free its carrier for the next.
            Thread.startVirtualThread(() -> {
                while (carriers.getPoolSize() < wanted && System.nanoTime() - beganNanos < LONGEST_SPIN_NANOS) {
                    Thread.onSpinWait();
                }
            });
        }
        return false;
    }
}
