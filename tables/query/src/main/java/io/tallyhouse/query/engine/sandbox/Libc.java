package io.tallyhouse.query.engine.sandbox;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/** Calls into the C library with up to six whole numbers or addresses, which Linux passes alike. */
@SuppressWarnings("restricted")
final class Libc {
    private static final int ARGUMENTS = 6;
    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.captureCallState("errno"));

    private Libc() {}

    /** @param purpose names the call in its failure */
    static int call(String purpose, String function, long... arguments) {
        long[] all = Arrays.copyOf(arguments, ARGUMENTS);
        MemorySegment errno = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
        MemorySegment symbol = Linker.nativeLinker().defaultLookup().findOrThrow(function);
        int result;
        try {
            result = (int) CALL.invokeExact(symbol, errno, all[0], all[1], all[2], all[3], all[4], all[5]);
        } catch (Throwable misuse) {
            throw new IllegalStateException("cannot call " + function, misuse);
        }
        if (result < 0) {
            throw new IllegalStateException("cannot %s (errno %d)".formatted(purpose, errno.get(JAVA_INT, 0)));
        }
        return result;
    }

    static long address(String text) {
        return Arena.global().allocateFrom(text).address();
    }

    static long address(long... words) {
        return Arena.global().allocateFrom(JAVA_LONG, words).address();
    }
}
