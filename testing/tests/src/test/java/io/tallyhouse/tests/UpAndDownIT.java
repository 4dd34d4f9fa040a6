package io.tallyhouse.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.runtime.PortRange;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands as a user types them, each in a process of its own. */
class UpAndDownIT {
    private record Outcome(int exitCode, String output) {}

    private static final String JIT_FLAG = "-XX:EliminateAllocationArraySizeLimit=0";
    private static final String OPENS_FLAG = "--add-opens=java.base/java.lang=ALL-UNNAMED";

    @TempDir
    Path parent;

    private Path directory;
    private PortRange ports;

    @BeforeEach
    void reserve() throws IOException {
        directory = parent.resolve("my cluster");
        ports = PortRange.reserveAny();
    }

    @AfterEach
    void leaveNothingBehind() throws IOException {
        run("down", "--dir", directory);
        ports.close();
    }

    @Test
    void upStartsThoseThatAreDownAndDownKeepsTheData() throws IOException {
        succeed("up", "--dir", directory, "--port", ports.first(), "--set", "cluster.shards=4");
        Path file = directory.resolve("cluster.json");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        JsonNode json = new ObjectMapper().readTree(file.toFile());
        assertThat(json.fieldNames()).toIterable().containsExactly("admin-token", "nodes");
        assertThat(json.get("nodes"))
                .hasSize(3)
                .allSatisfy(node -> assertThat(node.fieldNames())
                        .toIterable()
                        .containsExactlyInAnyOrder("id", "url", "s3-url", "flight-url", "postgres-url", "pid", "dir"));
        ClusterFile first = ClusterFile.read(directory);
        TenantCredentials credentials;
        Table table;
        try (Tallyhouse client = connect(first)) {
            assertThat(client.admin(first.adminToken()).cluster().shards()).hasSize(4);
            credentials = client.admin(first.adminToken()).createTenant("acme");
            Tenant tenant = client.tenant(credentials);
            tenant.createNamespace(Clicks.NAMESPACE);
            table = Clicks.create(tenant, "events");
            table.append(Clicks.rows(1));
        }

        ProcessHandle.of(first.nodes().get(1).pid()).orElseThrow().destroyForcibly();
        succeed("up", "--dir", directory);
        ClusterFile second = ClusterFile.read(directory);
        assertThat(second.nodes()).contains(first.nodes().get(0), first.nodes().get(2));
        assertThat(running(second)).hasSize(3);
        fail("has 3 nodes", "up", "--dir", directory, "--nodes", 5);
        fail("`down` must come before", "up", "--dir", directory, "--port", ports.first() + 10);
        fail("another node is running", "node", "--config", directory.resolve("node1.properties"));

        succeed("down", "--dir", directory);
        assertThat(running(second)).isEmpty();
        succeed("up", "--dir", directory, "--port", ports.first() + 10);
        try (Tallyhouse client = connect(ClusterFile.read(directory))) {
            assertThat(Clicks.readIds(client.tenant(credentials).table(table.name())))
                    .containsExactly(1L);
        }
        assertThat(new ObjectMapper()
                        .readTree(succeed("check", "--dir", directory))
                        .path("tables")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void theOnlyNodeIsReplacedAndTheCommandOutlivesIt() throws IOException {
        succeed(
                "up",
                "--dir",
                directory,
                "--port",
                ports.first(),
                "--nodes",
                1,
                "--set",
                "cluster.shards=1",
                "--set",
                "cluster.placement-groups=2");

        succeed("nodes", "replace", "node1", "--wait", "--dir", directory);
    }

    @Test
    void aCopyIsNotUpWhileTheOriginalHasItsPorts() throws IOException {
        Path copy = parent.resolve("copy");
        succeed("up", "--dir", directory, "--port", ports.first(), "--nodes", 1, "--set", "cluster.shards=1");
        Files.createDirectory(copy);
        Files.copy(directory.resolve("node1.properties"), copy.resolve("node1.properties"));

        Files.copy(directory.resolve("cluster.json"), copy.resolve("cluster.json"));
        CommandRun.of("tenant create before --dir", copy).failsWith(4, "no node is running in " + copy);

        fail("cannot listen on 127.0.0.1:" + ports.first(), "up", "--dir", copy);

        CommandRun.of("tenant create after --dir", copy).failsWith(4, "no node is running in " + copy);
        assertThat(succeed("tenant", "list", "--dir", directory)).isEmpty();
    }

    @Test
    void upLeavesAStoppedClusterRunningForItsCure() throws IOException {
        Path data = directory.resolve("node1");
        Path backup = parent.resolve("backup");
        succeed("up", "--dir", directory, "--port", ports.first(), "--nodes", 1, "--set", "cluster.shards=1");
        succeed("down", "--dir", directory);
        copy(data, backup);
        succeed("up", "--dir", directory);
        succeed("tenant", "create", "lost", "--dir", directory);
        succeed("down", "--dir", directory);
        Files.move(data, parent.resolve("newest"));
        Files.move(backup, data);

        fail("tallyhouse rebuild", "up", "--dir", directory);

        CommandRun.of("check --dir", directory).failsWith(4, "is stopped");
        succeed("rebuild", "--confirm", "--dir", directory);
        succeed("up", "--dir", directory);
    }

    @Test
    void aBackupOnRebootedMachinesIssuesNoSnapshotIdAgain() throws IOException {
        Path backup = parent.resolve("backup");
        succeed("up", "--dir", directory, "--port", ports.first(), "--set", "cluster.shards=2");
        ClusterFile cluster = ClusterFile.read(directory);
        TenantCredentials credentials;
        TableIdentifier name;
        try (Tallyhouse client = connect(cluster)) {
            credentials = client.admin(cluster.adminToken()).createTenant("acme");
            Tenant tenant = client.tenant(credentials);
            tenant.createNamespace(Clicks.NAMESPACE);
            name = Clicks.create(tenant, "events").name();
        }
        succeed("down", "--dir", directory);
        copy(directory, backup);
        long lost = appendAfterAReboot(credentials, name);
        TestNode.delete(directory);
        copy(backup, directory);

        long next = appendAfterAReboot(credentials, name);

        assertThat(lost).isOne();
        assertThat(next).isGreaterThan(lost);
        assertThat(appendAfterAReboot(credentials, name)).isEqualTo(next + 1);
    }

    @Test
    void downFindsTheNodesOfADirectoryThatWasMoved() throws IOException {
        succeed("up", "--dir", directory, "--port", ports.first(), "--nodes", 1, "--set", "cluster.shards=1");
        ClusterFile cluster = ClusterFile.read(directory);
        Path moved = Files.move(directory, parent.resolve("moved"));
        try {
            succeed("down", "--dir", moved);

            assertThat(running(cluster)).isEmpty();
        } finally {
            Files.move(moved, directory);
        }
    }

    @Test
    void downDoesNotSucceedWhileNodesRunOnADirectoryThatWasSwapped() throws IOException {
        succeed("up", "--dir", directory, "--port", ports.first(), "--nodes", 1, "--set", "cluster.shards=1");
        ClusterFile cluster = ClusterFile.read(directory);
        Path aside = Files.move(directory, parent.resolve("aside"));
        try {
            Files.createDirectory(directory);
            Files.copy(aside.resolve("node1.properties"), directory.resolve("node1.properties"));
            Files.copy(aside.resolve("cluster.json"), directory.resolve("cluster.json"));

            fail("node1 (pid " + cluster.nodes().getFirst().pid() + ")", "down", "--dir", directory);

            assertThat(running(cluster)).hasSize(1);
            succeed("down", "--dir", aside);
            assertThat(running(cluster)).isEmpty();
            succeed("down", "--dir", directory);
        } finally {
            Files.move(directory, parent.resolve("restored"));
            Files.move(aside, directory);
        }
    }

    @Test
    void norWhileOneRunsThatWasGivenARelativePath() throws IOException {
        succeed("up", "--dir", directory, "--port", ports.first(), "--nodes", 1, "--set", "cluster.shards=1");
        succeed("down", "--dir", directory);
        Process node = command(List.of(JIT_FLAG, OPENS_FLAG, "-Xmx1g"), "", "node", "--config", "node1.properties")
                .directory(directory.toFile())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            await().atMost(TestCluster.PATIENCE).ignoreExceptions().until(() -> {
                new Socket(InetAddress.getLoopbackAddress(), ports.first()).close();
                return true;
            });
            Path aside = Files.move(directory, parent.resolve("aside"));
            Files.createDirectory(directory);
            Files.copy(aside.resolve("node1.properties"), directory.resolve("node1.properties"));
            Files.copy(aside.resolve("cluster.json"), directory.resolve("cluster.json"));

            fail("node1 (pid " + node.pid() + ")", "down", "--dir", directory);
        } finally {
            node.destroyForcibly().onExit().join();
        }
    }

    @Test
    void upFailsIfOnlyTheStoreIsStopped() throws IOException {
        succeed("up", "--dir", directory, "--port", ports.first(), "--nodes", 1, "--set", "cluster.shards=1");
        succeed("down", "--dir", directory);
        TestNode.delete(directory.resolve("node1/store"));

        fail("tallyhouse rebuild", "up", "--dir", directory);
    }

    @Test
    void aBusyPortIsNamedAndNoNodeIsLeftRunning() throws IOException {
        try (ServerSocket busy = new ServerSocket(ports.first() + 4, 1, InetAddress.getLoopbackAddress())) {
            fail(
                    "cannot listen on 127.0.0.1:" + busy.getLocalPort(),
                    "up",
                    "--dir",
                    directory,
                    "--port",
                    ports.first());
        }
        assertThat(running(ClusterFile.read(directory))).isEmpty();
    }

    @Test
    void aMistypedSettingStartsNothing() throws IOException {
        fail("the nearest is 'pin.max-seconds'", "up", "--dir", directory, "--set", "pin.max-second=5");
        fail("there is no TLS", "up", "--dir", directory, "--set", "listen.host=0.0.0.0");
        fail("there is no cluster in", "down", "--dir", directory);
    }

    @Test
    void aNodeRefusesToStartWithoutTheFlagThatKeepsItsCompilerRight() throws IOException {
        Outcome overridden = runWith(
                List.of(),
                "-XX:EliminateAllocationArraySizeLimit=64",
                "up",
                "--dir",
                directory,
                "--port",
                ports.first());
        Outcome missing = runWith(List.of(), "", "node", "--config", directory.resolve("node1.properties"));
        Outcome closed = runWith(List.of(JIT_FLAG), "", "node", "--config", directory.resolve("node1.properties"));

        assertThat(closed.output()).contains(OPENS_FLAG).doesNotContain("\tat ");
        assertThat(List.of(overridden, missing)).allSatisfy(outcome -> {
            assertThat(outcome.output()).contains(JIT_FLAG).doesNotContain("\tat ");
            assertThat(outcome.exitCode()).isEqualTo(1);
        });
    }

    @Test
    void oneNodeIsACluster() throws IOException {
        succeed("up", "--nodes", 1, "--port", ports.first());
        ClusterFile cluster = ClusterFile.read(directory);
        try (Tallyhouse client = connect(cluster)) {
            Tenant tenant = client.tenant(client.admin(cluster.adminToken()).createTenant("acme"));
            tenant.createNamespace(Clicks.NAMESPACE);
            assertThat(Clicks.create(tenant, "events").append(Clicks.rows(1))).isEqualTo(1);
        }
        succeed("new-admin-token");
        succeed("down");
        assertThat(running(cluster)).isEmpty();
    }

    private static Tallyhouse connect(ClusterFile cluster) {
        return Tallyhouse.connect(
                cluster.nodes().stream().map(ClusterFile.Entry::url).toList());
    }

    /** A dead process that nobody has reaped yet has no command. */
    private static Stream<String> running(ClusterFile cluster) {
        return cluster.nodes().stream()
                .map(node -> ProcessHandle.of(node.pid())
                        .flatMap(process -> process.info().command()))
                .flatMap(Optional::stream);
    }

    private long appendAfterAReboot(TenantCredentials credentials, TableIdentifier name) throws IOException {
        for (ClusterFile.Entry node : ClusterFile.read(directory).nodes()) {
            LocalCluster.forgetMarks(node);
        }
        succeed("up", "--dir", directory);
        try (Tallyhouse client = connect(ClusterFile.read(directory))) {
            Table table = client.tenant(credentials).table(name);
            table.append(Clicks.rows(1));
            return table.files().snapshotId();
        } finally {
            succeed("down", "--dir", directory);
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        Process copying = new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start();
        assertThat(copying.onExit().join().exitValue()).isZero();
    }

    private String succeed(Object... arguments) throws IOException {
        Outcome outcome = run(arguments);
        assertThat(outcome.exitCode()).as(outcome.output()).isZero();
        return outcome.output();
    }

    private void fail(String message, Object... arguments) throws IOException {
        Outcome outcome = run(arguments);
        assertThat(outcome.output()).contains(message).doesNotContain("\tat ");
        assertThat(outcome.exitCode()).isEqualTo(1);
    }

    private Outcome run(Object... arguments) throws IOException {
        return runWith(List.of(JIT_FLAG, OPENS_FLAG), "", arguments);
    }

    private Outcome runWith(List<String> ownOptions, String nodesOptions, Object... arguments) throws IOException {
        Process process = command(ownOptions, nodesOptions, arguments).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Outcome(process.onExit().join().exitValue(), output);
    }

    private ProcessBuilder command(List<String> ownOptions, String nodesOptions, Object... arguments) {
        List<String> command = new ArrayList<>(ownOptions);
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("io.tallyhouse.cli.Main");
        Stream.of(arguments).map(Object::toString).forEach(command::add);
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("TALLYHOUSE_JAVA_OPTS", "-Xms128m -Xmx1g -XX:TieredStopAtLevel=1 " + nodesOptions);
        builder.environment().put("TALLYHOUSE_DIR", directory.toString());
        return builder;
    }
}
