package io.tallyhouse.query.engine.sandbox;

import java.io.File;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the worker has the kernel do to a child that is running. */
final class Restraints {
    private static final Logger LOG = LoggerFactory.getLogger(Restraints.class);

    /** About a tenth of a contended core, so that commits on the same machine go first. */
    private static final int NICENESS = 10;

    private static final int PRIO_PROCESS = 0;
    private static final int RLIMIT_FSIZE = 1;
    private static final int RLIMIT_DATA = 2;

    private Restraints() {}

    /** Linux keeps a priority for each thread, and only a privileged process could raise it again. */
    static void lowerPriority(Process child) {
        String[] threads = new File("/proc/" + child.pid() + "/task").list();
        for (String thread : Objects.requireNonNullElse(threads, new String[0])) {
            attempt("lower a priority", "setpriority", PRIO_PROCESS, Long.parseLong(thread), NICENESS);
        }
    }

    /** It counts what is mapped for writing, whether it has been touched or not, but not the JVM's reservations. */
    static void capMemory(Process child, long bytes) {
        attempt("cap the memory", "prlimit", child.pid(), RLIMIT_DATA, Libc.address(bytes, bytes));
    }

    /** The kernel has no limit on all of a process's files together. */
    static void capEachFile(Process child, long bytes) {
        attempt("cap the files", "prlimit", child.pid(), RLIMIT_FSIZE, Libc.address(bytes, bytes));
    }

    /** The thread may have ended, or be under a stricter limit already. */
    private static void attempt(String purpose, String function, long... arguments) {
        try {
            Libc.call(purpose, function, arguments);
        } catch (IllegalStateException refused) {
            LOG.debug("{}", refused.getMessage());
        }
    }
}
