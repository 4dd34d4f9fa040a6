package io.tallyhouse.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.cli.Main;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One use of the command line, in a process of its own, so that it can be watched, paused and killed. */
final class CommandProcess implements AutoCloseable {
    private final Path out;
    private final Path err;
    private final Process process;

    CommandProcess(Path scratch, Object... arguments) throws IOException {
        out = Files.createTempFile(scratch, "out", "");
        err = Files.createTempFile(scratch, "err", "");
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        Stream.of(arguments).map(Object::toString).forEach(command::add);
        process = new ProcessBuilder(command)
                .redirectOutput(out.toFile())
                .redirectError(err.toFile())
                .start();
    }

    void awaitProgress(String pattern) {
        await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(20))
                .untilAsserted(() -> assertThat(Files.readString(err)).containsPattern(pattern));
    }

    boolean isRunning() {
        return process.isAlive();
    }

    void signal(String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    CommandRun finish() throws IOException, InterruptedException {
        assertThat(process.waitFor(TestCluster.PATIENCE))
                .as(Files.readString(err))
                .isTrue();
        return new CommandRun(process.exitValue(), Files.readString(out), Files.readString(err));
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
