package io.tallyhouse.harness;

import static org.awaitility.Awaitility.await;

import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.server.config.Members;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Real node processes for a test. Put it in a {@code @RegisterExtension} field: a static one gives a cluster for the
 * class, and an instance one a cluster for each test. After a failure, the logs stay under {@code target/clusters}.
 */
public final class TestCluster implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    public static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final int LOG_LINES = 20;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    // Where there are cores to spare, the nodes run the optimizing compiler as they do in production: it has had bugs.
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xms128m",
            "-Xmx1g",
            "-XX:TieredStopAtLevel=" + (CORES < 8 ? 1 : 4),
            "-XX:ActiveProcessorCount=" + Math.min(4, CORES));

    private record ClientTerms(List<TestNode> reachable, Timeouts timeouts) {}

    private final int size;
    private final Map<String, String> settings = new HashMap<>();
    private final Map<ClientTerms, Tallyhouse> clients = new ConcurrentHashMap<>();
    private final AtomicInteger tenants = new AtomicInteger();
    private ExtensionContext owner;
    private Path directory;
    private final List<String> jvmOptions = new ArrayList<>(JVM_OPTIONS);
    private LocalCluster cluster;
    private List<TestNode> nodes;
    private boolean failed;

    public TestCluster(int size) {
        this.size = size;
    }

    public TestCluster with(String setting, Object value) {
        settings.put(setting, value.toString());
        return this;
    }

    public TestCluster withHeap(String size) {
        return withJvmOptions("-Xms" + size, "-Xmx" + size);
    }

    public TestCluster withJvmOptions(String... options) {
        jvmOptions.addAll(List.of(options));
        return this;
    }

    public LocalCluster local() {
        return cluster;
    }

    public TestCluster withTls(TestAuthority.Issued files) {
        return with("tls.certificate", files.certificate())
                .with("tls.key", files.key())
                .with("tls.ca", TestAuthority.TRUSTED.certificate());
    }

    public List<TestNode> nodes() {
        return nodes;
    }

    /** Adds and starts a node, without waiting for it. The one that it replaces is no longer among the nodes. */
    public TestNode addNode(Optional<TestNode> replaced) throws IOException {
        TestNode added =
                testNode(cluster.addNode(node -> admin().addNode(Members.toRequest(node, replaced.map(TestNode::id)))));
        nodes = Stream.concat(nodes.stream(), Stream.of(added)).toList();
        replaced.ifPresent(this::forget);
        return added;
    }

    public void removeNode(TestNode node) {
        admin().removeNode(node.id());
        forget(node);
    }

    private void forget(TestNode node) {
        nodes = otherThan(node);
    }

    public TestNode node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findAny().orElseThrow();
    }

    public List<TestNode> otherThan(TestNode excluded) {
        return nodes.stream().filter(node -> node != excluded).toList();
    }

    /** Holds {@code cluster.json}, for commands that take {@code --dir}. */
    public Path directory() {
        return directory;
    }

    public String adminToken() {
        return cluster.adminToken();
    }

    /** A counter's sum over all nodes and labels. */
    public long counter(String name) throws IOException, InterruptedException {
        long count = 0;
        for (TestNode node : nodes()) {
            count += RawHttp.send("GET", node.url().resolve("/metrics"), adminToken(), "")
                    .body()
                    .lines()
                    .filter(line -> line.startsWith(name))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
        return count;
    }

    /** A client that fails over between all the nodes. */
    public Tallyhouse client() {
        return clientOf(nodes);
    }

    /** A client whose catalog calls reach only these nodes. */
    public Tallyhouse clientOf(List<TestNode> reachable) {
        return clientOf(reachable, Timeouts.DEFAULT);
    }

    /** A client of the first node that sends no second copy beside a slow call, for a test that counts requests. */
    public Tallyhouse patientClient() {
        return clientOf(List.of(nodes.getFirst()), new Timeouts(PATIENCE, PATIENCE));
    }

    private Tallyhouse clientOf(List<TestNode> reachable, Timeouts timeouts) {
        return clients.computeIfAbsent(
                new ClientTerms(reachable, timeouts),
                _ -> Tallyhouse.connect(
                        reachable.stream().map(TestNode::url).toList(), timeouts, TestAuthority.TRUSTED.trust()));
    }

    public Admin admin() {
        return client().admin(adminToken());
    }

    /** A new tenant that has the namespace {@link Clicks#NAMESPACE}. */
    public TenantCredentials newTenant() {
        TenantCredentials credentials = admin().createTenant("tenant" + tenants.incrementAndGet());
        client().tenant(credentials).createNamespace(Clicks.NAMESPACE);
        return credentials;
    }

    public Tenant signIn(TenantCredentials credentials, TestNode through) {
        return clientOf(List.of(through)).tenant(credentials);
    }

    public TestNode leaderOf(Table table) {
        int shard = table.head().shard();
        return node(await().atMost(PATIENCE)
                .pollDelay(Duration.ZERO)
                .until(() -> admin().cluster().shards().get(shard - 1).leader(), leader -> leader != null));
    }

    /** Starts the nodes that are down, and waits until every shard is healthy and led by its preferred node. */
    public void restartAndSettle() throws IOException, InterruptedException {
        cluster.up();
        await().atMost(PATIENCE).pollDelay(Duration.ZERO).until(admin()::cluster, TestCluster::isSettled);
    }

    /** For a cluster that is in no {@code @RegisterExtension} field, with {@link #close}. */
    public void start(String name) throws IOException, InterruptedException {
        directory = Files.createTempDirectory(Files.createDirectories(Path.of("target", "clusters")), name + "-")
                .toAbsolutePath();
        cluster = LocalCluster.startTemporary(directory, size, settings, jvmOptions);
        nodes = cluster.nodes().stream().map(this::testNode).toList();
        restartAndSettle();
    }

    public void close(boolean keepLogs) throws IOException {
        if (cluster == null) {
            return;
        }
        clients.values().forEach(Tallyhouse::close);
        nodes.forEach(TestNode::kill);
        cluster.close();
        if (keepLogs) {
            System.err.println("The nodes' logs are in " + directory);
            for (TestNode node : nodes) {
                printEndOfLog(node);
                node.wipeDisk();
            }
        } else {
            TestNode.delete(directory);
        }
    }

    /** For a run whose files do not survive. {@code scripts/test} repeats these lines at its end. */
    private static void printEndOfLog(TestNode node) throws IOException {
        List<String> lines =
                node.log().stream().filter(line -> !line.startsWith("\t")).toList();
        lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size())
                .forEach(line -> System.err.println("[node log] " + node + " " + line));
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
        owner = context;
        failed = true;
        start(context.getRequiredTestClass().getSimpleName()
                + context.getTestMethod().map(Method::getName).map("."::concat).orElse(""));
        failed = false;
    }

    @Override
    public void beforeEach(ExtensionContext context) throws IOException, InterruptedException {
        if (owner == null) {
            beforeAll(context);
        }
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        failed |= context.getExecutionException().isPresent();
        afterAll(context);
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        if (context == owner) {
            close(failed || context.getExecutionException().isPresent());
        }
    }

    private TestNode testNode(ClusterFile.Entry entry) {
        return new TestNode(cluster, entry);
    }

    /** A slow node is the preferred leader of nothing, so the leaders alone do not show one. */
    private static boolean isSettled(ClusterStatus status) {
        return status.allHealthy()
                && status.nodes().stream().allMatch(node -> node.figures().getOrDefault("cluster.node.slow", 0.0) == 0)
                && status.shards().stream()
                        .allMatch(shard -> shard.replicas().getFirst().equals(shard.leader()));
    }
}
