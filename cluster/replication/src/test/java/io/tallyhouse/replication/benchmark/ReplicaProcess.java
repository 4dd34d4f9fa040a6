package io.tallyhouse.replication.benchmark;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.replication.ReplicationService;
import io.tallyhouse.runtime.ErasureTime;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.NettyTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A process that runs replication alone, over sockets. It ends when its parent does. */
final class ReplicaProcess {
    static final List<String> NODES = List.of("a", "b", "c");
    static final String CLIENT = "client";

    private ReplicaProcess() {}

    /** Arguments: node, directory, first port, groups. */
    public static void main(String[] arguments) throws IOException {
        start(arguments[0], Path.of(arguments[1]), Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
        System.in.transferTo(java.io.OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }

    static Process spawn(String node, Path directory, int firstPort, int groups) throws IOException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-XX:+UseZGC", "-Xmx2g"));
        command.addAll(java.lang.management.ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                ReplicaProcess.class.getName(),
                node,
                directory.toString(),
                "" + firstPort,
                "" + groups));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve(node + ".log").toFile()))
                .start();
    }

    static ReplicationService start(String node, Path directory, int firstPort, int groups) throws IOException {
        Map<String, String> peers = new HashMap<>();
        List<String> everyone = Stream.concat(NODES.stream(), Stream.of(CLIENT)).toList();
        everyone.forEach(peer -> peers.put(peer, "127.0.0.1:" + (firstPort + everyone.indexOf(peer))));
        NettyTransport transport = new NettyTransport(
                node,
                new java.net.InetSocketAddress("127.0.0.1", firstPort + everyone.indexOf(node)),
                new ClusterSecret("loopback only ".repeat(3)));
        transport.setPeers(peers);
        Settings settings = new Settings(
                Maps.filterKeys(Maps.fromProperties(System.getProperties()), ErasureTime.LIMIT.key()::equals));
        ReplicationService service =
                ReplicationService.start(directory.resolve(node), transport, settings, new SimpleMeterRegistry());
        for (int group = 0; group < groups; group++) {
            List<String> members = new ArrayList<>(NODES);
            Collections.rotate(members, -group);
            if (NODES.contains(node)) {
                service.replicas().host(group, members, new CommitLike());
            } else {
                service.replicas().route(group, members);
            }
        }
        return service;
    }
}
