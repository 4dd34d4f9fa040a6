package io.tallyhouse.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Suppliers;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Tells Linux which threads must run as soon as they wake. Even with idle cores, it often queues a waking thread behind
 * a running one for a whole time slice; from 6.12 on, one that asks for shorter slices goes first. That needs no
 * privilege, and gains no more CPU. Threads and processes inherit the kind of the thread that starts them.
 */
public enum Scheduling {
    /** For short tasks that a request waits for. */
    PROMPT(200_000, -20),
    /** For long tasks that must keep up. */
    PATIENT(5_000_000, -20),
    /** About a tenth of a contended core, so the work slows but never stops. */
    BACKGROUND(5_000_000, 10);

    /** The number of {@code sched_setattr}, which older C libraries do not wrap. {@code sched_getattr} is the next. */
    private static final Map<String, Long> SET_ATTRIBUTES = Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

    private static final Supplier<MethodHandle> SYSCALL = Suppliers.memoize(Scheduling::linkSyscall);
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int FLAGS_OFFSET = 8;
    private static final int NICE_OFFSET = 16;
    private static final int SLICE_OFFSET = 24;
    /** {@code SCHED_FLAG_RESET_ON_FORK}. */
    private static final long NOT_INHERITED = 1;

    private static final int FIRST_NICENESS = -5;

    private final long sliceNanos;
    /** A thread is never made less nice than it is, so -20 leaves it alone. */
    private final int leastNiceness;

    Scheduling(long sliceNanos, int leastNiceness) {
        this.sliceNanos = sliceNanos;
        this.leastNiceness = leastNiceness;
    }

    /** Only for a platform thread. It is a hint: false means that the system did not take it. */
    public boolean applyToThisThread() {
        return changeThisThread(attributes -> {
            attributes.set(JAVA_INT, NICE_OFFSET, Math.max(leastNiceness, attributes.get(JAVA_INT, NICE_OFFSET)));
            attributes.set(JAVA_LONG, SLICE_OFFSET, sliceNanos);
        });
    }

    /**
     * For a platform thread that every commit passes. It is {@link #PROMPT}, and if the process is allowed that, it has
     * three times the usual share of a contended core. What it starts does not. See journal/design/commits-first.md.
     */
    public static void goFirst() {
        PROMPT.applyToThisThread();
        changeThisThread(attributes -> {
            // An operator who has given the node another priority means it.
            if (attributes.get(JAVA_INT, NICE_OFFSET) == 0) {
                attributes.set(JAVA_INT, NICE_OFFSET, FIRST_NICENESS);
                attributes.set(JAVA_LONG, FLAGS_OFFSET, NOT_INHERITED);
            }
        });
    }

    private static boolean changeThisThread(Consumer<MemorySegment> change) {
        Long set = SET_ATTRIBUTES.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (set == null) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (callForThisThread(set + 1, attributes, ATTRIBUTES_BYTES) != 0) {
                return false;
            }
            change.accept(attributes);
            return callForThisThread(set, attributes, 0) == 0;
        }
    }

    public ThreadFactory threads(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            applyToThisThread();
            task.run();
        });
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkSyscall() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    }

    private static long callForThisThread(long number, MemorySegment attributes, long argument) {
        try {
            return (long) SYSCALL.get().invokeExact(number, 0L, attributes, argument, 0L);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
