package io.tallyhouse.cli.local;

import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.runtime.PortRange;
import io.tallyhouse.server.NewCluster;
import io.tallyhouse.server.config.ConfigFile;
import io.tallyhouse.server.config.Members;
import io.tallyhouse.server.config.NodeConfig;
import io.tallyhouse.server.config.NodeSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A local cluster's files: {@code nodeN.properties}, {@code nodeN.log} and the data directory {@code nodeN}. The first
 * two stay outside the third, so that a node still starts after its disk is wiped.
 */
record ClusterLayout(Path directory) {
    private static final int PORTS_PER_NODE = 4;
    private static final int MAX_NODES = (PortRange.SIZE - 1) / PORTS_PER_NODE;
    private static final int MAX_FIRST_PORT = 65536 - PortRange.SIZE;
    private static final String FIRST_NODE = "node1";

    static ClusterLayout in(Path directory) throws IOException {
        return new ClusterLayout(Files.createDirectories(directory).toRealPath());
    }

    Path configFile(String node) {
        return directory.resolve(node + ".properties");
    }

    Path logFile(String node) {
        return directory.resolve(node + ".log");
    }

    boolean exists() {
        return Files.exists(configFile(FIRST_NODE));
    }

    NodeConfig config(String node) throws IOException {
        return NodeConfig.read(configFile(node));
    }

    /** Every node that the cluster has had. */
    List<String> nodeIds() {
        return ids(MAX_NODES).stream()
                .takeWhile(id -> Files.exists(configFile(id)))
                .toList();
    }

    /** Writes one more node's configuration, after {@code admit} has made it a member, and returns its id. */
    String addNode(Consumer<ClusterNode> admit) throws IOException {
        int nodes = checkedSize(nodeIds().size() + 1);
        String id = ids(nodes).getLast();
        Map<String, String> lines = new HashMap<>(ConfigFile.read(configFile(FIRST_NODE)));
        lines.putAll(placement(
                id, nodes, firstPort(), config(FIRST_NODE).self().url().getScheme()));
        if (nodes == 2) {
            // See NodeConfig#requireAnotherMember.
            Map<String, String> first = new HashMap<>(ConfigFile.read(configFile(FIRST_NODE)));
            lines.forEach(first::putIfAbsent);
            ConfigFile.write(configFile(FIRST_NODE), first);
        }
        admit.accept(new NodeConfig(configFile(id), lines).self());
        ConfigFile.write(configFile(id), lines);
        return id;
    }

    int firstPort() throws IOException {
        ClusterNode first = config(FIRST_NODE).self();
        return first.url().getPort();
    }

    /** Writes every node's configuration, keeping its secrets and earlier settings, or nothing if any is invalid. */
    void configure(int nodes, int firstPort, Map<String, String> settings) throws IOException {
        checkedSize(nodes);
        if (firstPort < 1 || firstPort > MAX_FIRST_PORT) {
            throw new IllegalArgumentException("the first port must be from 1 to " + MAX_FIRST_PORT);
        }
        Map<String, String> shared = exists()
                ? ConfigFile.read(configFile(FIRST_NODE))
                : Map.of(NodeSettings.CLUSTER_SECRET.key(), newSecret(), NodeSettings.ADMIN_TOKEN.key(), newSecret());
        Map<Path, Map<String, String>> files = new LinkedHashMap<>();
        // The first node's file goes last: it marks the cluster as existing.
        for (String id : ids(nodes).reversed()) {
            Path file = configFile(id);
            Map<String, String> lines = new HashMap<>(exists() && Files.exists(file) ? ConfigFile.read(file) : shared);
            boolean tls = !settings.getOrDefault(
                            NodeSettings.TLS_CERTIFICATE.key(),
                            lines.getOrDefault(NodeSettings.TLS_CERTIFICATE.key(), ""))
                    .isEmpty();
            Map<String, String> placement = placement(id, nodes, firstPort, tls ? "https" : "http");
            for (String key : settings.keySet()) {
                if (placement.containsKey(key)) {
                    throw new IllegalArgumentException("in a local cluster, " + key + " cannot be set");
                }
            }
            lines.putAll(placement);
            lines.putAll(settings);
            var _ = new NodeConfig(file, lines).httpListenAddress();
            files.put(file, lines);
        }
        if (!exists()) {
            for (String id : ids(nodes)) {
                NewCluster.askFor(directory.resolve(id));
            }
        }
        for (var file : files.entrySet()) {
            ConfigFile.write(file.getKey(), file.getValue());
        }
    }

    private static Map<String, String> placement(String self, int nodes, int firstPort, String scheme) {
        Map<String, String> lines =
                new HashMap<>(Map.of(NodeSettings.ID.key(), self, NodeSettings.DIRECTORY.key(), self));
        int port = firstPort;
        for (String id : ids(nodes)) {
            lines.putAll(
                    Members.lines(id, "127.0.0.1:" + (port + 2), loopback(scheme, port), loopback(scheme, port + 1)));
            if (id.equals(self)) {
                lines.put(NodeSettings.FLIGHT_PORT.key(), Integer.toString(port + 3));
                lines.put(
                        NodeSettings.POSTGRES_PORT.key(),
                        postgresPort(ids(nodes).indexOf(id), nodes, firstPort));
            }
            port += PORTS_PER_NODE;
        }
        return lines;
    }

    /** These count down from the range's end, since a node's other ports cannot move. The largest clusters have no room. */
    private static String postgresPort(int index, int nodes, int firstPort) {
        int offset = PortRange.SIZE - 2 - index;
        return offset < nodes * PORTS_PER_NODE ? "" : Integer.toString(firstPort + offset);
    }

    private static int checkedSize(int nodes) {
        if (nodes < 1 || nodes > MAX_NODES) {
            throw new IllegalArgumentException(
                    "a local cluster has 1 to " + MAX_NODES + " nodes, removed ones included");
        }
        return nodes;
    }

    private static List<String> ids(int nodes) {
        return IntStream.rangeClosed(1, nodes)
                .mapToObj(number -> "node" + number)
                .toList();
    }

    private static URI loopback(String scheme, int port) {
        return URI.create(scheme + "://127.0.0.1:" + port);
    }

    static String newSecret() {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }
}
