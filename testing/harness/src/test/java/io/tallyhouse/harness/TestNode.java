package io.tallyhouse.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.server.config.ConfigFile;
import io.tallyhouse.server.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One node of a {@link TestCluster}, and the faults that can strike it. */
public final class TestNode {
    private final LocalCluster cluster;
    private final ClusterFile.Entry entry;

    TestNode(LocalCluster cluster, ClusterFile.Entry entry) {
        this.cluster = cluster;
        this.entry = entry;
    }

    public String id() {
        return entry.id();
    }

    public URI url() {
        return entry.url();
    }

    public URI s3Url() {
        return entry.s3Url();
    }

    public int peerPort() throws IOException {
        return NodeConfig.read(beside(".properties")).peerListenAddress().getPort();
    }

    public Path disk() {
        return Path.of(entry.dir());
    }

    /** As its data directory records it; empty if that has none yet. */
    public String clusterId() throws IOException {
        return Files.readAllLines(disk().resolve("identity")).stream()
                .skip(2)
                .findAny()
                .orElse("");
    }

    public boolean isRunning() {
        return cluster.process(id()).isPresent();
    }

    /** {@code kill -9}, returning once the process is gone. */
    public void kill() {
        cluster.process(id()).ifPresent(process -> {
            process.destroyForcibly();
            process.onExit().join();
        });
    }

    /** SIGTERM, returning once the process is gone. */
    public void stop() {
        ProcessHandle process = cluster.process(id()).orElseThrow();
        process.destroy();
        process.onExit().join();
    }

    /** Does not wait for it to serve; {@link TestCluster#restartAndSettle} does. */
    public void start(String... options) throws IOException {
        cluster.start(id(), options);
    }

    /** From its next start. */
    public void set(String setting, Object value) throws IOException {
        Map<String, String> lines = new HashMap<>(ConfigFile.read(beside(".properties")));
        lines.put(setting, value.toString());
        ConfigFile.write(beside(".properties"), lines);
    }

    /** Waits until it answers HTTP, whether or not it is ready. */
    public void awaitListening() {
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> RawHttp.send("GET", url().resolve("/health"), "", ""));
    }

    public void pause() throws IOException {
        signal("STOP");
    }

    public void resume() throws IOException {
        signal("CONT");
    }

    /** Stops the processes that run its SQL, so that its queries stay running, and returns them to be killed. */
    public List<ProcessHandle> freezeSandboxes() throws IOException {
        List<ProcessHandle> sandboxes = cluster.process(id())
                .orElseThrow()
                .descendants()
                .filter(child -> child.info().commandLine().orElse("").contains("ChildMain"))
                .toList();
        assertThat(sandboxes).isNotEmpty();
        for (ProcessHandle sandbox : sandboxes) {
            run("sh", "-c", "kill -STOP " + sandbox.pid());
        }
        return sandboxes;
    }

    /** Kills it and clears the machine's memory, so that it cannot prove its disk current when it is next started. */
    public void powerOff() throws IOException {
        kill();
        LocalCluster.forgetMarks(entry);
    }

    public void wipeDisk() throws IOException {
        assertDown();
        delete(disk());
    }

    /** Copies the disk, for {@link #rollBackDisk}. */
    public void saveDisk() throws IOException {
        assertDown();
        delete(beside(".saved"));
        copy(disk(), beside(".saved"));
    }

    public void rollBackDisk() throws IOException {
        wipeDisk();
        Files.move(beside(".saved"), disk());
    }

    public List<String> log() throws IOException {
        return Files.readAllLines(beside(".log"));
    }

    @Override
    public String toString() {
        return id();
    }

    public static void copy(Path tree, Path to) throws IOException {
        run("cp", "-Rp", "--sparse=always", tree.toString(), to.toString());
    }

    public static void delete(Path tree) throws IOException {
        if (Files.exists(tree)) {
            MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private Path beside(String suffix) {
        return disk().resolveSibling(id() + suffix);
    }

    private void assertDown() {
        assertThat(cluster.process(id())).as("the process of %s", id()).isEmpty();
    }

    private void signal(String name) throws IOException {
        run(
                "sh",
                "-c",
                "kill -" + name + " " + cluster.process(id()).orElseThrow().pid());
    }

    private static void run(String... command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes());
        assertThat(process.onExit().join().exitValue()).as(output).isZero();
    }
}
