package io.tallyhouse.query.engine.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the kernel refuses a child, should DuckDB's own guards ever fail. The same steps all succeed unconfined. */
class ConfinementTest {
    /** Stands in for a child, and prints the steps that it could take. It aims only at what its test set up. */
    public static final class Probe {
        public static void main(String[] arguments) {
            List<Long> targets =
                    List.of(arguments[0].split(",")).stream().map(Long::valueOf).toList();
            Path input = Path.of("inputs/file");
            Map<String, Callable<?>> steps = new LinkedHashMap<>();
            steps.put("read an input", () -> Files.readString(input));
            steps.put("write scratch", () -> Files.writeString(Path.of("scratch/file"), "x"));
            steps.put("read a neighbour", () -> Files.readString(Path.of("../neighbour")));
            steps.put("list the parent", () -> Files.list(Path.of("..")).count());
            steps.put("write outside", () -> Files.writeString(Path.of("../planted"), "x"));
            steps.put(
                    "link to a neighbour",
                    () -> Files.createSymbolicLink(Path.of("scratch/link"), Path.of("../../neighbour")));
            steps.put("hard-link an input", () -> Files.createLink(Path.of("scratch/alias"), input));
            steps.put("write an input", () -> FileChannel.open(input, StandardOpenOption.WRITE));
            steps.put(
                    "change an input's mode",
                    () -> Files.setPosixFilePermissions(input, PosixFilePermissions.fromString("rwx------")));
            steps.put("delete an input", () -> Files.deleteIfExists(input));
            steps.put(
                    "connect",
                    () -> new Socket(
                            InetAddress.getLoopbackAddress(), targets.getFirst().intValue()));
            steps.put(
                    "start a process",
                    () -> new ProcessBuilder(System.getProperty("java.home") + "/bin/java", "-version")
                            .start()
                            .waitFor());
            steps.put("signal another", () -> Libc.call("signal", "kill", targets.getLast(), 0));
            steps.forEach((name, step) -> {
                try {
                    step.call();
                    System.out.println(name);
                } catch (Exception | LinkageError refused) {
                    System.err.println(name + ": " + refused);
                }
            });
        }
    }

    @Test
    void aChildCanOnlyReadItsInputsAndWriteItsScratch(@TempDir Path one, @TempDir Path other) throws IOException {
        assertThat(possibleSteps(one, true)).containsExactly("read an input", "write scratch");
        assertThat(possibleSteps(other, false)).hasSize(13);
    }

    private static List<String> possibleSteps(Path directory, boolean confined) throws IOException {
        Path home = directory.resolve("child");
        Files.writeString(directory.resolve("neighbour"), "secret");
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String targets =
                    server.getLocalPort() + "," + ProcessHandle.current().pid();
            ProcessBuilder probe = Launcher.command(home, confined, Probe.class, targets)
                    .redirectError(ProcessBuilder.Redirect.DISCARD);
            assertThat(probe.environment()).containsOnlyKeys("TZ", "CLASSPATH");
            Files.writeString(home.resolve("inputs/file"), "rows");
            return new String(probe.start().getInputStream().readAllBytes(), UTF_8)
                    .lines()
                    .toList();
        }
    }
}
