package io.tallyhouse.query.engine.sandbox;

import com.google.common.base.Splitter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.child.ChildMain;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Starts children, each in a directory of its own. */
final class Launcher {
    private static final List<String> JVM = List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms16m",
            "-Xmx" + Limits.HEAP_BYTES,
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            // Standard output carries the replies, so the JVM must keep off it.
            "-Xlog:disable",
            "-XX:+DisplayVMOutputToStderr",
            "-XX:+SuppressFatalErrorMessage",
            "-Djava.io.tmpdir=" + Sandbox.SCRATCH,
            "--enable-native-access=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow");

    private final Path directory;
    private final Limits limits;

    Launcher(Path directory, Limits limits) {
        this.directory = directory.toAbsolutePath();
        this.limits = limits;
    }

    /** The command that runs a class, confined if the limits say so. */
    static ProcessBuilder command(Path home, boolean confined, Class<?> main, String argument) throws IOException {
        Files.createDirectories(home.resolve(Sandbox.INPUTS));
        Files.createDirectories(home.resolve(Sandbox.SCRATCH));
        List<String> command = new ArrayList<>();
        if (confined) {
            command.addAll(JVM);
            command.add(Confinement.class.getName());
        }
        command.addAll(JVM);
        command.addAll(List.of(main.getName(), argument));
        ProcessBuilder builder = new ProcessBuilder(command).directory(home.toFile());
        // It runs tenants' SQL, so it gets none of the node's secrets.
        builder.environment().clear();
        builder.environment().put("TZ", "UTC");
        builder.environment()
                .put(
                        "CLASSPATH",
                        Splitter.on(File.pathSeparator)
                                .omitEmptyStrings()
                                .splitToStream(System.getProperty("java.class.path"))
                                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                                .collect(Collectors.joining(File.pathSeparator)));
        return builder;
    }

    /** It returns before the child is ready. */
    Sandbox start() {
        try {
            Path home = Files.createTempDirectory(Files.createDirectories(directory), "child");
            Files.createLink(home.resolve(Sandbox.LIBRARY), library());
            Process process = command(home, limits.confined(), ChildMain.class, "./" + Sandbox.LIBRARY)
                    .start();
            return new Sandbox(process, home, limits);
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because("cannot start a process for SQL: " + problem, problem);
        }
    }

    /** Unpacked once for all children, and only on a node that runs SQL. */
    private synchronized Path library() throws IOException {
        Path library = directory.resolve(Sandbox.LIBRARY);
        if (!Files.exists(library)) {
            String platform = !System.getProperty("os.name").equals("Linux")
                    ? "osx_universal"
                    : System.getProperty("os.arch").equals("aarch64") ? "linux_arm64" : "linux_amd64";
            Path partial = directory.resolve("unpacking");
            try (InputStream packed = Launcher.class.getResourceAsStream("/libduckdb_java.so_" + platform)) {
                Files.copy(packed, partial, StandardCopyOption.REPLACE_EXISTING);
            }
            Files.move(partial, library);
        }
        return library;
    }
}
