package io.tallyhouse.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.tallyhouse.cli.local.NodeProcesses.Lifetime;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.PortRange;
import io.tallyhouse.server.LatestDirectory;
import io.tallyhouse.server.config.NodeConfig;
import io.tallyhouse.server.config.NodeSettings;
import io.tallyhouse.transport.PemTls;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** A cluster on this machine's loopback interface, one process a node. */
public final class LocalCluster implements AutoCloseable {
    private static final int DEFAULT_NODES = 3;
    private static final int DEFAULT_PORT = 8100;
    private static final Duration START_LIMIT = Duration.ofMinutes(3);
    /** A node with much to catch up on is left to finish while the cluster serves. */
    private static final Duration CATCH_UP_LIMIT = Duration.ofMinutes(1);

    /** Nodes that start one after another can find a part stopped for a moment. */
    private static final Duration STOPPAGE_LIMIT = Duration.ofSeconds(20);

    private static final Duration NO_LIMIT = ChronoUnit.FOREVER.getDuration();
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PORT_RELEASE_LIMIT = Duration.ofSeconds(5);
    private static final int LOG_TAIL_BYTES = 4000;
    private static final int MARKED_DEPTH = 2;

    private final ClusterLayout layout;
    private final NodeProcesses processes;
    private final Closeable ports;
    private volatile ClusterFile description = new ClusterFile("", null, List.of());

    private LocalCluster(ClusterLayout layout, NodeProcesses processes, Closeable ports) {
        this.layout = layout;
        this.processes = processes;
        this.ports = ports;
    }

    /** A cluster on free ports whose nodes end with this process at the latest. Returns once it serves. */
    public static LocalCluster startTemporary(
            Path directory, int nodes, Map<String, String> settings, List<String> jvmOptions)
            throws IOException, InterruptedException {
        ClusterLayout layout = ClusterLayout.in(directory);
        PortRange ports = PortRange.reserveAny();
        LocalCluster cluster =
                new LocalCluster(layout, new NodeProcesses(layout, Lifetime.ATTACHED, jvmOptions), ports::close);
        try {
            layout.configure(nodes, ports.first(), settings);
            cluster.up();
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException failure) {
            cluster.close();
            throw failure;
        }
    }

    /** Creates or resumes a cluster that outlives this process. Returns once it serves. */
    public static ClusterFile startDetached(
            Path directory, Optional<Integer> nodes, Optional<Integer> port, Map<String, String> settings)
            throws IOException, InterruptedException {
        ClusterLayout layout = ClusterLayout.in(directory);
        NodeProcesses processes = new NodeProcesses(layout, Lifetime.DETACHED, List.of());
        try (FileChannel _ = lock(layout);
                PortRange free = layout.exists() || port.isPresent() ? null : PortRange.reserve(DEFAULT_PORT)) {
            if (layout.exists()) {
                checkResumable(layout, processes, nodes, port);
                layout.configure(layout.nodeIds().size(), port.orElse(layout.firstPort()), settings);
            } else {
                layout.configure(
                        nodes.orElse(DEFAULT_NODES), free == null ? port.orElseThrow() : free.first(), settings);
            }
            LocalCluster cluster = new LocalCluster(layout, processes, () -> {});
            cluster.up(STOPPAGE_LIMIT, CATCH_UP_LIMIT);
            return cluster.description;
        }
    }

    /** Refuses a directory in which no node runs, since its addresses may be those of its copy, or of its original. */
    public static ClusterFile running(Path directory) throws IOException {
        ClusterFile cluster = ClusterFile.read(directory);
        NodeProcesses processes = new NodeProcesses(ClusterLayout.in(directory), Lifetime.DETACHED, List.of());
        if (cluster.nodes().stream().allMatch(node -> processes.find(node.id()).isEmpty())) {
            throw Failure.UNAVAILABLE.because(
                    "no node is running in %s; `tallyhouse up` starts them".formatted(directory));
        }
        return cluster;
    }

    /** As {@link #addNode}, for a cluster that outlives this process. */
    public static ClusterFile.Entry addDetached(Path directory, Consumer<ClusterNode> admit) throws IOException {
        ClusterLayout layout = ClusterLayout.in(directory);
        try (FileChannel _ = lock(layout)) {
            return new LocalCluster(layout, new NodeProcesses(layout, Lifetime.DETACHED, List.of()), () -> {})
                    .addNode(admit);
        }
    }

    /** Refuses a roll before it has changed anything. */
    public static void checkRollable(Path directory, List<String> chosen) throws IOException {
        List<String> known = Lists.transform(ClusterFile.read(directory).nodes(), ClusterFile.Entry::id);
        for (String node : chosen) {
            if (!known.contains(node)) {
                throw Failure.INVALID.because("the cluster has no node %s, but has %s".formatted(node, known));
            }
        }
    }

    /**
     * Restarts nodes on this build. Each stops only while all the others have caught up.
     *
     * @param chosen empty for all
     */
    public static ClusterFile rollDetached(Path directory, List<String> chosen, Consumer<String> restarting)
            throws IOException, InterruptedException {
        ClusterLayout layout = ClusterLayout.in(directory);
        try (FileChannel _ = lock(layout)) {
            NodeProcesses processes = new NodeProcesses(layout, Lifetime.DETACHED, List.of());
            LocalCluster cluster = new LocalCluster(layout, processes, () -> {});
            cluster.up(STOPPAGE_LIMIT, NO_LIMIT);
            for (ClusterFile.Entry node : cluster.nodes()) {
                if (chosen.isEmpty() || chosen.contains(node.id())) {
                    restarting.accept(node.id());
                    processes.stop(List.of(node.id()));
                    cluster.up(STOPPAGE_LIMIT, NO_LIMIT);
                }
            }
            return cluster.description;
        }
    }

    public static void stopDetached(Path directory) throws IOException {
        List<ClusterFile.Entry> nodes = ClusterFile.read(directory).nodes();
        ClusterLayout layout = ClusterLayout.in(directory);
        try (FileChannel _ = lock(layout)) {
            NodeProcesses processes = new NodeProcesses(layout, Lifetime.DETACHED, List.of());
            processes.stop(nodes.stream().map(ClusterFile.Entry::id).toList());
            // They may be another cluster's, so they are not stopped.
            List<String> left = nodes.stream()
                    .flatMap(node ->
                            processes.pidsStartedAs(node.id()).stream().map(pid -> node.id() + " (pid " + pid + ")"))
                    .toList();
            if (!left.isEmpty()) {
                throw new IOException(
                        "%s was moved or replaced under nodes that still run: %s; run `down` on the directory that they were started in, wherever it is now, or end those processes"
                                .formatted(directory, String.join(", ", left)));
            }
        }
    }

    /** Gives every node a new admin token in place of all that it had. Those that run follow within a second or two. */
    public static void replaceAdminToken(Path directory) throws IOException {
        ClusterFile before = ClusterFile.read(directory);
        ClusterLayout layout = ClusterLayout.in(directory);
        try (FileChannel _ = lock(layout)) {
            String token = ClusterLayout.newSecret();
            layout.configure(
                    layout.nodeIds().size(),
                    layout.firstPort(),
                    Map.of(NodeSettings.ADMIN_TOKEN.key(), token, NodeSettings.SECOND_ADMIN_TOKEN.key(), ""));
            new ClusterFile(token, before.caFile(), before.nodes()).write(layout.directory());
        }
    }

    public String adminToken() {
        return description.adminToken();
    }

    public SSLContext trust() throws IOException {
        return description.trust();
    }

    public List<ClusterFile.Entry> nodes() {
        return description.nodes();
    }

    /** Empty while the node is down. */
    public Optional<ProcessHandle> process(String node) {
        return processes.find(node);
    }

    /** Adds these variables to the node's environment, from its next start. */
    public void setEnvironment(String node, Map<String, String> variables) {
        processes.setEnvironment(node, variables);
    }

    /** Starts one node, if it is down, without waiting for it to serve. */
    public synchronized void start(String node, String... options) throws IOException {
        if (process(node).isEmpty()) {
            processes.start(node, List.of(options));
            describe();
        }
    }

    /** Configures the next node, has {@code admit} make it a member, and starts it without waiting for it to serve. */
    public synchronized ClusterFile.Entry addNode(Consumer<ClusterNode> admit) throws IOException {
        start(layout.addNode(admit));
        return nodes().getLast();
    }

    /** Starts the nodes that are down and waits until all serve. */
    public void up() throws IOException, InterruptedException {
        up(START_LIMIT, CATCH_UP_LIMIT);
    }

    /** Nodes that run but do not serve are left running, because every cure for that needs them. */
    private void up(Duration stoppageLimit, Duration catchUpLimit) throws IOException, InterruptedException {
        Map<String, Long> startedAtLogByte = new HashMap<>();
        Stopwatch waited = Stopwatch.createStarted();
        Stopwatch stopped = Stopwatch.createStarted();
        describe();
        try (Readiness readiness = new Readiness(trust())) {
            for (; ; Thread.sleep(POLL)) {
                try {
                    startThoseDown(startedAtLogByte);
                } catch (IOException failure) {
                    processes.stop(startedAtLogByte.keySet());
                    throw failure;
                }
                Optional<Readiness.Obstacle> obstacle =
                        readiness.obstacle(description, waited.elapsed().compareTo(catchUpLimit) < 0);
                if (obstacle.isEmpty()) {
                    return;
                }
                if (!obstacle.get().isStoppage()) {
                    stopped.reset().start();
                }
                if (waited.elapsed().compareTo(START_LIMIT) > 0
                        || stopped.elapsed().compareTo(stoppageLimit) > 0) {
                    throw new IOException("%s%nThe nodes are left running, and their logs are in %s"
                            .formatted(obstacle.get().reason(), layout.directory()));
                }
            }
        }
    }

    /** Drops what a node that is down keeps in the machine's memory, as a reboot would. */
    public static void forgetMarks(ClusterFile.Entry node) throws IOException {
        forgetMarks(Path.of(node.dir()));
    }

    public static void forgetMarks(Path data) throws IOException {
        if (Files.exists(data)) {
            try (Stream<Path> tree = Files.walk(data, MARKED_DEPTH)) {
                for (Path directory : tree.filter(Files::isDirectory).toList()) {
                    Files.deleteIfExists(DiskMark.fileFor(directory));
                }
            }
        }
    }

    /** Stops the nodes and keeps their data. */
    @Override
    public void close() throws IOException {
        try (ports) {
            processes.stop(nodes().stream().map(ClusterFile.Entry::id).toList());
            for (ClusterFile.Entry node : nodes()) {
                forgetMarks(node);
                new LatestDirectory(layout.config(node.id()).secret(), node.id()).forget();
            }
        }
    }

    // Repeated while waiting, because a node that was killed a moment ago may still have looked alive.
    private void startThoseDown(Map<String, Long> startedAtLogByte) throws IOException, InterruptedException {
        List<String> down = new ArrayList<>();
        for (ClusterFile.Entry node : nodes()) {
            if (process(node.id()).isPresent()) {
                continue;
            }
            if (Files.exists(layout.config(node.id()).removalMarker())) {
                describe();
            } else {
                if (!startedAtLogByte.containsKey(node.id())) {
                    awaitFreePort(layout.config(node.id()));
                }
                down.add(node.id());
            }
        }
        // Only now, or a copy's node would join the original in the place of one that is down.
        for (String node : down) {
            Path log = layout.logFile(node);
            Long logStart = startedAtLogByte.putIfAbsent(node, log.toFile().length());
            if (logStart != null) {
                throw new IOException("%s did not start. From %s:%n%s".formatted(node, log, tail(log, logStart)));
            }
            start(node);
        }
    }

    /** Whoever listens there would be taken for the node. A process that was just killed may hold its port for a moment. */
    private static void awaitFreePort(NodeConfig config) throws IOException, InterruptedException {
        for (Stopwatch waited = Stopwatch.createStarted(); ; Thread.sleep(POLL)) {
            try {
                PortRange.checkFree(config.httpListenAddress());
                return;
            } catch (IOException busy) {
                if (waited.elapsed().compareTo(PORT_RELEASE_LIMIT) > 0) {
                    throw new IOException(config.self().id() + " did not start: " + busy.getMessage(), busy);
                }
            }
        }
    }

    private synchronized void describe() throws IOException {
        List<ClusterFile.Entry> entries = new ArrayList<>();
        String adminToken = "";
        String caFile = null;
        for (String id : layout.nodeIds()) {
            NodeConfig config = layout.config(id);
            if (Files.exists(config.removalMarker())) {
                continue;
            }
            adminToken = config.adminToken();
            caFile = config.tlsSources()
                    .flatMap(PemTls.Sources::authority)
                    .map(Path::toString)
                    .orElse(null);
            entries.add(new ClusterFile.Entry(
                    id,
                    config.self().url(),
                    config.self().s3Url(),
                    config.flightUrl().orElse(null),
                    config.postgresUrl().orElse(null),
                    processes.latestPid(id),
                    config.directory().toString()));
        }
        description = new ClusterFile(adminToken, caFile, entries);
        description.write(layout.directory());
    }

    private static void checkResumable(
            ClusterLayout layout, NodeProcesses processes, Optional<Integer> nodes, Optional<Integer> port)
            throws IOException {
        List<String> ids = layout.nodeIds();
        if (nodes.orElse(ids.size()) != ids.size()) {
            throw new IllegalArgumentException(
                    "the cluster in %s has %d nodes".formatted(layout.directory(), ids.size()));
        }
        if (port.orElse(layout.firstPort()) != layout.firstPort()
                && ids.stream().anyMatch(id -> processes.find(id).isPresent())) {
            throw new IllegalArgumentException(
                    "the cluster is running on port %d; `down` must come before a move".formatted(layout.firstPort()));
        }
    }

    private static FileChannel lock(ClusterLayout layout) throws IOException {
        FileChannel channel = FileChannel.open(layout.directory().resolve(".lock"), CREATE, WRITE);
        var _ = channel.lock();
        return channel;
    }

    private static String tail(Path log, long fromByte) throws IOException {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(Math.max(fromByte, Files.size(log) - LOG_TAIL_BYTES));
            return new String(in.readAllBytes(), UTF_8).strip();
        }
    }
}
