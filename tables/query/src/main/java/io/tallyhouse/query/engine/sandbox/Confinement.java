package io.tallyhouse.query.engine.sandbox;

import io.tallyhouse.runtime.ChildJvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives up all that a child does not need, then becomes the command in its arguments. Linux confines only the calling
 * thread, and a JVM already has others, so only the new program is confined as a whole.
 */
public final class Confinement {
    private static final List<String> SYSTEM_PATHS = List.of(
            "/lib",
            "/lib64",
            "/usr/lib",
            "/usr/lib64",
            "/etc/ld.so.cache",
            "/dev/random",
            "/dev/urandom",
            "/proc/self",
            "/proc/cpuinfo",
            "/proc/meminfo",
            // Without it DuckDB's allocator maps over its own reservations, which the limit on memory does not catch.
            "/proc/sys/vm/overcommit_memory",
            "/sys/devices/system/cpu",
            // DuckDB aborts if it can see its memory limit there but not read it.
            "/sys/fs/cgroup");

    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int RLIMIT_CORE = 4;
    private static final long CAPABILITY_VERSION = 0x20080522;

    private Confinement() {}

    /** Run it in the child's directory. */
    public static void main(String[] command) throws IOException {
        Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");

        Libc.call("forbid core dumps", "setrlimit", RLIMIT_CORE, Libc.address(0, 0));
        Landlock paths = new Landlock();
        SYSTEM_PATHS.forEach(path -> paths.allowReading(Path.of(path)));
        allowRuntime(paths);
        paths.allowReading(Path.of(Sandbox.INPUTS));
        paths.allowReading(Path.of(Sandbox.LIBRARY));
        paths.allowWriting(Path.of(Sandbox.SCRATCH));
        long[] arguments = Arrays.stream(command).mapToLong(Libc::address).toArray();

        Libc.call("forgo privileges", "prctl", PR_SET_NO_NEW_PRIVS, 1);
        Libc.call("drop capabilities", "capset", Libc.address(CAPABILITY_VERSION), Libc.address(0, 0, 0));
        paths.enforce();
        Seccomp.enforce();
        Libc.call("start the child", "execv", arguments[0], Libc.address(Arrays.copyOf(arguments, command.length + 1)));
    }

    private static void allowRuntime(Landlock paths) throws IOException {
        ChildJvm.classPath().forEach(paths::allowReading);
        Path jdk = Path.of(System.getProperty("java.home"));
        paths.allowReading(jdk);
        // Distributions keep the JDK's configuration in /etc.
        try (Stream<Path> files = Files.walk(jdk)) {
            files.filter(Files::isSymbolicLink).forEach(paths::allowReading);
        }
    }
}
