package io.tallyhouse.bench.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import io.tallyhouse.client.http.RestJson;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Programs that a benchmark starts, and their directory. All go when it is closed, or when the user interrupts. */
public final class Children implements AutoCloseable {
    /** Stock software runs with the JVM's default collector, which has more throughput than the nodes' one. */
    private static final List<String> JVM_OPTIONS = List.of(
            "-XX:InitialRAMPercentage=6",
            "-XX:MaxRAMPercentage=15",
            "-XX:EliminateAllocationArraySizeLimit=0",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dlogback.configurationFile=io/tallyhouse/bench/iceberg/logback.xml");

    private static final long NANOS_PER_TICK = 10_000_000;

    private final Path directory;
    private final List<Process> processes = new ArrayList<>();
    private final Thread onInterrupt = new Thread(this::discard);

    public Children(Path parent) throws IOException {
        directory = Files.createTempDirectory(Files.createDirectories(parent), "tallyhouse-peer-")
                .toAbsolutePath();
        Runtime.getRuntime().addShutdownHook(onInterrupt);
    }

    Path directory() {
        return directory;
    }

    synchronized Process start(ProcessBuilder program) throws IOException {
        processes.add(program.start());
        return processes.getLast();
    }

    /** Runs a program to its end, and returns what it printed. */
    String run(List<String> command) throws IOException, InterruptedException {
        return run(command, Map.of());
    }

    String run(List<String> command, Map<String, String> environment) throws IOException, InterruptedException {
        ProcessBuilder program =
                new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
        program.environment().putAll(environment);
        Process process = start(program);
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
        return output;
    }

    /**
     * Runs a class with the libraries that nodes do not have, and returns the line of JSON that it answers with. It gets
     * its task on standard input, since that holds secrets.
     */
    <T> T ask(String mainClass, Object task, Class<T> answer) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.add(mainClass);
        ProcessBuilder java = new ProcessBuilder(command).redirectError(Redirect.INHERIT);

        java.environment().put("CLASSPATH", libraries() + File.pathSeparator + System.getProperty("java.class.path"));
        java.environment().put("AWS_EC2_METADATA_DISABLED", "true");
        Process process = start(java);
        try (OutputStream in = process.getOutputStream()) {
            RestJson.MAPPER.writeValue(in, task);
        }
        String line = process.inputReader(UTF_8).readLine();
        if (line == null) {
            throw new IOException(mainClass + " ended without an answer");
        }
        return RestJson.MAPPER.readValue(line, answer);
    }

    /** The class path of the peers' libraries. */
    public static String libraries() throws IOException {
        return Resources.toString(Resources.getResource(Children.class, "classpath"), UTF_8);
    }

    /** Of the living programs and their living descendants. Those that have exited count only on Linux. */
    public synchronized long cpuNanos() {
        return processes.stream()
                .filter(Process::isAlive)
                .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
                .mapToLong(Children::cpuNanos)
                .sum();
    }

    private static long cpuNanos(ProcessHandle process) {
        try {
            String stat = Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"));
            // After the name come 11 other fields, then user and system time, of itself and of its exited children.
            return NANOS_PER_TICK
                    * Splitter.on(' ')
                            .splitToStream(stat.substring(stat.lastIndexOf(')') + 2))
                            .skip(11)
                            .limit(4)
                            .mapToLong(Long::parseLong)
                            .sum();
        } catch (IOException _) {
            return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
        }
    }

    /** The child's side of {@link #ask}. From then on it does not outlive its parent. */
    static <T> T task(Class<T> type) throws IOException {
        var _ = ProcessHandle.current().parent().orElseThrow().onExit().thenRun(() -> System.exit(1));
        return RestJson.MAPPER.readValue(System.in, type);
    }

    static void answer(Object answer) throws IOException {
        System.out.println(RestJson.MAPPER.writeValueAsString(answer));
    }

    @Override
    public void close() {
        discard();
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
    }

    /** Newest first, since PostgreSQL waits for its clients. */
    private synchronized void discard() {
        for (Process process : processes.reversed()) {
            process.destroy();
            process.onExit().join();
        }
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}
