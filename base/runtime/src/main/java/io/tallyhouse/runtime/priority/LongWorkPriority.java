package io.tallyhouse.runtime.priority;

import com.sun.management.OperatingSystemMXBean;
import io.tallyhouse.runtime.AllowedCores;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.ThreadStarts;
import io.tallyhouse.runtime.ThreadTimes;
import io.tallyhouse.runtime.priority.StarvationGuard.CoreUse;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Has this process's long work yield its cores to short work, for as long as that does not starve it. Without privilege
 * a thread's priority can only fall, so long work has two sets of threads, and this says which set gets the next task.
 * See journal/design/priorities.md.
 */
public final class LongWorkPriority {
    private static final ThreadTimes TIMES = new ThreadTimes();

    private static volatile boolean isWatched;
    private static volatile boolean yields;

    private LongWorkPriority() {}

    /** Until this is called, long work never yields. Call it before there is any. */
    public static void watch(Consumer<Boolean> onChange) {
        isWatched = true;
        Thread.ofPlatform().name("priority-guard").daemon().start(() -> guard(onChange));
    }

    public static boolean yields() {
        return yields;
    }

    /** A thread of either set begins with this. */
    public static void enlist(boolean isYielding) {
        (isYielding ? Scheduling.BACKGROUND : Scheduling.PATIENT).applyToThisThread();
        if (isWatched) {
            TIMES.addThisThread();
        }
    }

    static ThreadFactory threads(String name, boolean isYielding) {
        ThreadFactory named = Thread.ofPlatform().name(name, 0).daemon().factory();
        return task -> named.newThread(() -> {
            enlist(isYielding);
            task.run();
        });
    }

    private static void guard(Consumer<Boolean> onChange) {
        // Its own waits show a full machine even to a node that has no long work.
        Scheduling.PATIENT.applyToThisThread();
        if (!TIMES.addThisThread()) {
            isWatched = false;
            return;
        }
        StarvationGuard guard = new StarvationGuard(Runtime.getRuntime().availableProcessors());
        CoreUse use = coreUse();
        while (true) {
            LockSupport.parkNanos(StarvationGuard.PERIOD.toNanos());
            CoreUse before = use;
            use = coreUse();
            boolean next = guard.after(TIMES.take(), use.since(before)) && ThreadStarts.startAllCarriers();
            if (next != yields) {
                yields = next;
                onChange.accept(next);
            }
        }
    }

    /** Where the kernel does not tell, the cores never seem idle. */
    private static CoreUse coreUse() {
        long ownNanos =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
        try {
            return new CoreUse(AllowedCores.read().idleTime().toNanos(), ownNanos);
        } catch (IOException hidden) {
            return new CoreUse(0, ownNanos);
        }
    }
}
