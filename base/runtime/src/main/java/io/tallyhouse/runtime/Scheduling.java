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
import java.util.Optional;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

    private static final @Nullable Long SET_HERE =
            SET_ATTRIBUTES.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

    private static final long THIS_THREAD = 0;
    private static final Supplier<MethodHandle> SYSCALL = Suppliers.memoize(Scheduling::linkSyscall);
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int NICE_OFFSET = 16;
    private static final int SLICE_OFFSET = 24;

    private final long sliceNanos;
    /** A thread is never made less nice than it is, so -20 leaves it alone. */
    private final int leastNiceness;

    Scheduling(long sliceNanos, int leastNiceness) {
        this.sliceNanos = sliceNanos;
        this.leastNiceness = leastNiceness;
    }

    /** Only for a platform thread. It is a hint: false means that the system did not take it. */
    public boolean applyToThisThread() {
        return withAttributes(THIS_THREAD, attributes -> {
                    attributes.set(
                            JAVA_INT, NICE_OFFSET, Math.max(leastNiceness, attributes.get(JAVA_INT, NICE_OFFSET)));
                    attributes.set(JAVA_LONG, SLICE_OFFSET, sliceNanos);
                    return setAttributes(THIS_THREAD, attributes);
                })
                .orElse(false);
    }

    /** @param threadId the kernel's */
    public static Optional<Integer> nicenessOf(long threadId) {
        return withAttributes(threadId, attributes -> attributes.get(JAVA_INT, NICE_OFFSET));
    }

    /** A hint. Without privilege, the system refuses to make a thread less nice. */
    public static void setNiceness(long threadId, int niceness) {
        var _ = withAttributes(threadId, attributes -> {
            boolean differs = attributes.get(JAVA_INT, NICE_OFFSET) != niceness;
            attributes.set(JAVA_INT, NICE_OFFSET, niceness);
            return differs && setAttributes(threadId, attributes);
        });
    }

    public ThreadFactory threads(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            applyToThisThread();
            task.run();
        });
    }

    /** Empty if the system does not tell them. */
    private static <T> Optional<T> withAttributes(long threadId, Function<MemorySegment, T> use) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            return SET_HERE != null && call(SET_HERE + 1, threadId, attributes, ATTRIBUTES_BYTES) == 0
                    ? Optional.of(use.apply(attributes))
                    : Optional.empty();
        }
    }

    private static boolean setAttributes(long threadId, MemorySegment attributes) {
        return SET_HERE != null && call(SET_HERE, threadId, attributes, 0) == 0;
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkSyscall() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    }

    private static long call(long number, long threadId, MemorySegment attributes, long argument) {
        try {
            return (long) SYSCALL.get().invokeExact(number, threadId, attributes, argument, 0L);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
