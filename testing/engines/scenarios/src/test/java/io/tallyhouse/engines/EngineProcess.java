package io.tallyhouse.engines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tallyhouse.model.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An engine's JVM. Its files and its log are in a directory under {@code target/engines}. */
final class EngineProcess {
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xmx2g",
            "-XX:TieredStopAtLevel=1",
            "-XX:ReservedCodeCacheSize=256m",
            "-XX:ActiveProcessorCount=2",
            "-Djava.net.preferIPv4Stack=true",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "--add-opens=java.base/java.lang.invoke=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--add-opens=java.base/java.util=ALL-UNNAMED",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED");

    private final Process process;
    private final Path log;

    EngineProcess(Lake lake, Path directory, String classPath, String mainClass, Map<String, String> properties)
            throws IOException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(JVM_OPTIONS);
        command.add("-Djava.io.tmpdir=" + directory);
        properties.forEach((name, value) -> command.add("-D" + name + "=" + value));
        command.add(mainClass);
        log = directory.resolve("engine.log");
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(directory.toFile()).redirectError(log.toFile());
        builder.environment().put("CLASSPATH", classPath);
        builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        // The server hands out endpoint, region and keys. Should it not, the SDK still looks nowhere else.
        builder.environment()
                .putAll(Map.of(
                        "AWS_EC2_METADATA_DISABLED", "true",
                        "AWS_ENDPOINT_URL", lake.node().s3Url().toString(),
                        "AWS_REGION", "us-east-1",
                        "AWS_ACCESS_KEY_ID", "none",
                        "AWS_SECRET_ACCESS_KEY", "none"));
        process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    }

    static Path newDirectory(String engine) throws IOException {
        return Files.createTempDirectory(Files.createDirectories(Path.of("target", "engines")), engine + "-")
                .toAbsolutePath();
    }

    /** The shell in a sibling module, and the engine that Maven resolved for it. */
    static String classPathOf(String module) throws IOException {
        Path target = Path.of("..", module, "target").toRealPath();
        return target.resolve("classes") + ":" + Files.readString(target.resolve("classpath"));
    }

    /** Sends a statement to the process's shell. */
    List<String> run(String statement) {
        new PrintWriter(process.outputWriter(UTF_8), true).println(statement.replace('\n', ' '));
        // A read from a pipe cannot be interrupted, so a hung engine would outlast the test's own time limit.
        return Futures.await(CompletableFuture.supplyAsync(() -> reply(statement), Thread::startVirtualThread)
                .orTimeout(Engine.PATIENCE.toSeconds(), SECONDS));
    }

    void requireAlive() {
        if (!process.isAlive()) {
            throw ended();
        }
    }

    /** {@code kill -9}, returning once the process is gone. */
    void kill() {
        process.destroyForcibly().onExit().join();
    }

    private List<String> reply(String statement) {
        List<String> rows = new ArrayList<>();
        for (String line = readLine(); !line.equals("done"); line = readLine()) {
            if (!line.startsWith("row ")) {
                throw new Engine.StatementFailed(statement, line);
            }
            rows.add(line.substring("row ".length()));
        }
        return rows;
    }

    private String readLine() {
        try {
            String line = process.inputReader(UTF_8).readLine();
            if (line == null) {
                throw ended();
            }
            return line;
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private IllegalStateException ended() {
        return new IllegalStateException("the engine has ended; see " + log);
    }
}
