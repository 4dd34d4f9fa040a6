package io.tallyhouse.tests.releases;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.cli.Main;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A local cluster whose nodes are started as an operator would, by this build's command line or the previous release's. */
final class TwoBuilds {
    enum Build {
        PREVIOUS,
        THIS
    }

    private static final String JVM_OPTIONS = "-Xms128m -Xmx1g -XX:-AlwaysPreTouch -XX:TieredStopAtLevel=1";
    private static final Duration COMMAND_LIMIT = Duration.ofMinutes(5);

    private final String previousLauncher;
    private final Path directory;

    /** The first use in a clone builds the previous release. */
    TwoBuilds() throws IOException, InterruptedException {
        Process script = new ProcessBuilder("../../scripts/previous-release")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        previousLauncher = new String(script.getInputStream().readAllBytes(), UTF_8).strip();
        assertThat(script.waitFor()).as("the build of the previous release").isZero();
        directory = Files.createTempDirectory(Files.createDirectories(Path.of("target", "clusters")), "TwoBuilds-")
                .toAbsolutePath();
    }

    Path directory() {
        return directory;
    }

    ClusterFile description() throws IOException {
        return ClusterFile.read(directory);
    }

    /** Runs a command that takes {@code --dir}, in a process of its own. */
    CommandRun run(Build build, String words, Object... more) throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(List.of(words.split(" ")));
        Stream.of(more).map(Object::toString).forEach(arguments::add);
        arguments.addAll(List.of("--dir", directory.toString()));
        Path out = directory.resolve("command.out");
        Path err = directory.resolve("command.err");
        Process process = command(build, arguments)
                .redirectOutput(out.toFile())
                .redirectError(err.toFile())
                .start();
        if (!process.waitFor(COMMAND_LIMIT)) {
            process.destroyForcibly();
        }
        return new CommandRun(process.waitFor(), Files.readString(out), Files.readString(err));
    }

    /** Starts one node, and does not wait for it. */
    Process start(Build build, String node) throws IOException {
        return command(
                        build,
                        List.of(
                                "node",
                                "--config",
                                directory.resolve(node + ".properties").toString()))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve(node + ".log").toFile()))
                .start();
    }

    void stop(String node) throws IOException {
        ProcessHandle process = process(node);
        process.destroy();
        process.onExit().join();
    }

    void kill(String node) throws IOException {
        ProcessHandle process = process(node);
        process.destroyForcibly();
        process.onExit().join();
    }

    void stopAll() throws IOException {
        LocalCluster.stopDetached(directory);
    }

    void wipe(String node) throws IOException {
        LocalCluster.forgetMarks(disk(node));
        TestNode.delete(disk(node));
    }

    Path disk(String node) throws IOException {
        return Path.of(entry(node).dir());
    }

    String log(String node) throws IOException {
        return Files.readString(directory.resolve(node + ".log"));
    }

    /** The logs stay. */
    void close() throws IOException {
        stopAll();
        for (ClusterFile.Entry node : description().nodes()) {
            wipe(node.id());
        }
    }

    private ClusterFile.Entry entry(String node) throws IOException {
        return description().nodes().stream()
                .filter(entry -> entry.id().equals(node))
                .findAny()
                .orElseThrow();
    }

    /** The one that the last {@code up} found or started. */
    private ProcessHandle process(String node) throws IOException {
        return ProcessHandle.of(entry(node).pid()).orElseThrow();
    }

    private ProcessBuilder command(Build build, List<String> arguments) {
        List<String> command = new ArrayList<>();
        if (build == Build.PREVIOUS) {
            command.add(previousLauncher);
        } else {
            command.add(ProcessHandle.current().info().command().orElseThrow());
            command.add("@../../apps/cli/src/main/resources/io/tallyhouse/cli/local/jvm.options");
            command.addAll(List.of(JVM_OPTIONS.split(" ")));
            command.add(Main.class.getName());
        }
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("TALLYHOUSE_JAVA_OPTS", JVM_OPTIONS);
        // The previous launcher sets its own.
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }
}
