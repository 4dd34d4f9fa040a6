package io.tallyhouse.runtime;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;

/** A JVM with this one's classes, for work on tenants' input. It talks over its standard input and output. */
public final class ChildJvm {
    private static final List<String> OPTIONS = List.of(
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            // See journal/design/jit-fault.md.
            "-XX:EliminateAllocationArraySizeLimit=0",
            // The JVM itself must keep off standard output.
            "-Xlog:disable",
            "-XX:+DisplayVMOutputToStderr",
            "-XX:+SuppressFatalErrorMessage",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow");

    private ChildJvm() {}

    public static List<String> command(List<String> options, Class<?> main) {
        List<String> command = new ArrayList<>(OPTIONS);
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(options);
        command.add(main.getName());
        return command;
    }

    /** The child gets none of the node's environment, which may hold secrets. */
    public static ProcessBuilder builder(List<String> command) {
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().clear();
        builder.environment()
                .put(
                        "CLASSPATH",
                        classPath().stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator)));
        return builder;
    }

    /** The child does not inherit the caller's priority, which may be low. */
    public static Process start(ProcessBuilder builder) throws IOException {
        FutureTask<Process> starting = new FutureTask<>(builder::start);
        ThreadStarts.starter().execute(starting);
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(starting));
        } catch (ExecutionException failed) {
            throw failed.getCause() instanceof IOException problem ? problem : new IOException(failed.getCause());
        }
    }

    public static List<Path> classPath() {
        return Splitter.on(File.pathSeparator)
                .omitEmptyStrings()
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toAbsolutePath())
                .toList();
    }
}
