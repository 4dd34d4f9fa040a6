package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Clients that write and read through some nodes without pause, and a check of all that they were told. */
final class LedgerClients implements AutoCloseable {
    private final ReplicaCluster cluster;
    private final Map<Long, String> acknowledged = new ConcurrentHashMap<>();
    private final Set<String> unknown = ConcurrentHashMap.newKeySet();
    private final Map<Long, LogPosition> positions = new ConcurrentSkipListMap<>();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final AtomicLong newestSeen = new AtomicLong();
    private final AtomicLong failures = new AtomicLong();
    private final List<Thread> clients = new ArrayList<>();
    private final long countBefore;
    private volatile boolean stopped;

    LedgerClients(ReplicaCluster cluster, String... via) {
        this.cluster = cluster;
        this.countBefore = cluster.awaitCount(via[0]);
        for (String node : via) {
            for (int i = 0; i < 2; i++) {
                String client = node + i;
                clients.add(Thread.ofPlatform().start(() -> run(node, client)));
            }
        }
    }

    long failures() {
        return failures.get();
    }

    void awaitMore(int commands) {
        int target = acknowledged.size() + commands;
        ReplicaCluster.eventually().until(() -> acknowledged.size() >= target);
    }

    /** Every acknowledged command is at its place, no command is there twice, and no refused one is there at all. */
    void verifyOn(String node) {
        close();
        assertThat(violations).isEmpty();
        long count = cluster.countOn(node);
        assertThat(count).isGreaterThanOrEqualTo(newestSeen.get());
        Set<String> unclaimed = new HashSet<>(unknown);
        for (long number = countBefore + 1; number <= count; number++) {
            String stored = cluster.node(node)
                    .groups()
                    .query(ReplicaCluster.GROUP, ByteString.copyFromUtf8(Long.toString(number)))
                    .join()
                    .toStringUtf8();
            if (acknowledged.containsKey(number)) {
                assertThat(stored).isEqualTo(acknowledged.get(number));
            } else {
                assertThat(unclaimed.remove(stored))
                        .as("%s was refused, or applied twice", stored.strip())
                        .isTrue();
            }
        }
        assertThat(positions.values().stream().map(LogPosition::logTimeMs).toList())
                .isSorted();
        assertThat(positions.values().stream().map(LogPosition::wallTimeMs).toList())
                .isSorted();
    }

    @Override
    public void close() {
        stopped = true;
        ReplicaCluster.eventually().until(() -> clients.stream().noneMatch(Thread::isAlive));
    }

    private void run(String node, String client) {
        for (long i = 0; !stopped; i++) {
            write(node, client + "-" + i + " ".repeat(600));
            read(node);
            LockSupport.parkNanos(1_000_000);
        }
    }

    private void write(String node, String command) {
        long seenBefore = newestSeen.get();
        try {
            LedgerMachine.Receipt receipt = cluster.propose(node, command);
            if (acknowledged.put(receipt.number(), command) != null || receipt.number() <= seenBefore) {
                violations.add("command %d was acknowledged after %d was seen".formatted(receipt.number(), seenBefore));
            }
            positions.put(receipt.number(), receipt.position());
            newestSeen.accumulateAndGet(receipt.number(), Math::max);
        } catch (RequestException problem) {
            failures.incrementAndGet();
            if (problem.failure() == Failure.UNKNOWN) {
                unknown.add(command);
            }
        } catch (RuntimeException problem) {
            violations.add(problem.toString());
        }
    }

    private void read(String node) {
        long seenBefore = newestSeen.get();
        try {
            long count = cluster.read(node).number();
            if (count < seenBefore) {
                violations.add("%s read %d after %d was seen".formatted(node, count, seenBefore));
            }
            newestSeen.accumulateAndGet(count, Math::max);
        } catch (RequestException problem) {
            failures.incrementAndGet();
        } catch (RuntimeException problem) {
            violations.add(problem.toString());
        }
    }
}
