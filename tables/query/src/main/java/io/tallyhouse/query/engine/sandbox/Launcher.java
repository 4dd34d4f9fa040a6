package io.tallyhouse.query.engine.sandbox;

import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.child.ChildMain;
import io.tallyhouse.runtime.ChildJvm;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/** Starts children, each in a directory of its own. */
final class Launcher {
    private static final List<String> OPTIONS = List.of(
            "-Xms16m",
            "-Xmx" + Limits.HEAP_BYTES,
            "-XX:TieredStopAtLevel=1",
            // Arrow would start the node's logging, which takes a fifth of a child's start.
            "-Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider",
            "-Dslf4j.internal.verbosity=WARN",
            "-Djava.io.tmpdir=" + Sandbox.SCRATCH,
            "--add-opens=java.base/java.nio=ALL-UNNAMED");

    /** It runs too briefly to repay a compiler. */
    private static final List<String> CONFINING_OPTIONS = List.of("-Xms16m", "-Xmx" + Limits.HEAP_BYTES, "-Xint");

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
        List<String> command =
                new ArrayList<>(confined ? ChildJvm.command(CONFINING_OPTIONS, Confinement.class) : List.of());
        command.addAll(ChildJvm.command(OPTIONS, main));
        command.add(argument);
        ProcessBuilder builder = ChildJvm.builder(command).directory(home.toFile());
        builder.environment().put("TZ", "UTC");
        return builder;
    }

    /** It returns before the child is ready. */
    Sandbox start() {
        try {
            Path home = Files.createTempDirectory(Files.createDirectories(directory), "child");
            Files.createLink(home.resolve(Sandbox.LIBRARY), library());
            Process process = ChildJvm.start(command(home, limits.confined(), ChildMain.class, "./" + Sandbox.LIBRARY));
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
                    ? "macos_arm64"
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
