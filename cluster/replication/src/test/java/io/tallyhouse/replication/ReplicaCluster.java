package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.InProcessNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** Nodes in one process, on real disks and threads, whose groups each run a {@link LedgerMachine}. */
final class ReplicaCluster implements AutoCloseable {
    static final int GROUP = 1;
    static final Duration EVENTUALLY = Duration.ofSeconds(60);
    /** Small enough that tests outrun the log. */
    static final Map<String, String> SMALL_LOG = Map.of("replication.log-retained-bytes", "262144");

    final InProcessNetwork network = new InProcessNetwork();
    private final Map<String, ReplicaNode> nodes = new ConcurrentSkipListMap<>();
    private final Path directory;
    private final Settings settings;
    private final int groupCount;
    private List<String> members;

    ReplicaCluster(Path directory, int groupCount, Map<String, String> settings, String... members) {
        Map<String, String> given =
                new HashMap<>(Map.of("replication.threads", "2", "replication.log-retained-bytes", "8388608"));
        given.putAll(settings);
        this.directory = directory;
        this.settings = new Settings(given);
        this.groupCount = groupCount;
        this.members = List.of(members);
        start(members);
    }

    static ReplicaCluster ofThree(Path directory, Map<String, String> settings) {
        ReplicaCluster cluster = new ReplicaCluster(directory, 1, settings, "a", "b", "c");
        cluster.awaitHealthy();
        return cluster;
    }

    ReplicaNode node(String id) {
        return nodes.computeIfAbsent(id, _ -> new ReplicaNode(id, directory.resolve(id), network, settings));
    }

    void start(String... ids) {
        for (String id : ids) {
            node(id).start();
            place(node(id));
        }
    }

    /** Tells the running nodes, as placement would. */
    void setMembers(String... ids) {
        members = List.of(ids);
        running().forEach(this::place);
    }

    List<ReplicaNode> running() {
        return nodes.values().stream().filter(ReplicaNode::isRunning).toList();
    }

    List<Replicas.Status> awaitHealthy() {
        return IntStream.rangeClosed(1, groupCount)
                .mapToObj(group -> eventually()
                        .until(
                                () -> running()
                                        .getFirst()
                                        .replicas()
                                        .status(group)
                                        .join(),
                                found -> found.filter(status -> status.healthy()
                                                && status.learners().isEmpty()
                                                && status.voters().size() == members.size())
                                        .isPresent())
                        .orElseThrow())
                .toList();
    }

    void makeLeader(String id) {
        eventually()
                .ignoreExceptions()
                .until(() -> node(id).replicas()
                        .transferLeadership(GROUP, id)
                        .thenApply(_ -> true)
                        .join());
    }

    LedgerMachine.Receipt propose(String via, String command) {
        return LedgerMachine.Receipt.of(
                Futures.await(node(via).groups().propose(GROUP, ByteString.copyFromUtf8(command))));
    }

    /** Incompressible commands of 10 KB, in an entry each. */
    void fill(String via, int count) {
        for (int number = 1; number <= count; number++) {
            Futures.await(node(via).groups().propose(GROUP, filler(number)));
        }
    }

    /** The group's first commands are those of {@link #fill}. */
    void assertFilled(String via, int count) {
        for (int number = 1; number <= count; number++) {
            assertThat(Futures.await(
                            node(via).groups().query(GROUP, ByteString.copyFromUtf8(Integer.toString(number)))))
                    .isEqualTo(filler(number));
        }
    }

    LedgerMachine.Receipt read(String via) {
        return LedgerMachine.Receipt.of(Futures.await(node(via).groups().query(GROUP, ByteString.EMPTY)));
    }

    /** The first answer, however long a leader takes to appear. */
    long awaitCount(String via) {
        return eventually()
                .ignoreExceptionsInstanceOf(RequestException.class)
                .until(() -> read(via).number(), _ -> true);
    }

    /** How many commands this node's own rows hold, read by making it the leader. */
    long countOn(String id) {
        makeLeader(id);
        return awaitCount(id);
    }

    static org.awaitility.core.ConditionFactory eventually() {
        return await().atMost(EVENTUALLY).pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(20));
    }

    @Override
    public void close() throws IOException {
        network.close();
        for (ReplicaNode node : nodes.values()) {
            node.stop();
            Files.deleteIfExists(node.mark());
        }
    }

    static ByteString filler(int number) {
        byte[] command = new byte[10_000];
        new Random(number).nextBytes(command);
        return ByteString.copyFrom(command);
    }

    private void place(ReplicaNode node) {
        for (int group = 1; group <= groupCount; group++) {
            List<String> rotated = new ArrayList<>(members);
            Collections.rotate(rotated, 1 - group);
            if (members.contains(node.id)) {
                node.replicas().host(group, rotated, new LedgerMachine(node::beforeCommand));
            } else {
                node.replicas().route(group, rotated);
            }
        }
    }
}
