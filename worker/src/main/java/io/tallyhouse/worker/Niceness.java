package io.tallyhouse.worker;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets commits go ahead of background work on a shared core. The JVM ignores thread priorities by default. */
final class Niceness {
    private static final Logger LOG = LoggerFactory.getLogger(Niceness.class);

    /** About a tenth of a contended core, so the work slows but never stops. */
    private static final int BACKGROUND = 10;

    private static final int PRIO_PROCESS = 0;
    private static final int CALLER = 0;

    private Niceness() {}

    /** For a platform thread, and the processes that it starts. Only on Linux does the call spare other threads. */
    @SuppressWarnings("restricted")
    static void lowerThisThread() {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        try {
            // It fails only if the thread is nicer already.
            int _ = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setpriority"),
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact(PRIO_PROCESS, CALLER, BACKGROUND);
        } catch (Throwable problem) {
            LOG.warn("Cannot lower the priority of {}", Thread.currentThread().getName(), problem);
        }
    }
}
