package io.tallyhouse.harness;

import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;

/** Writers that keep committing, to tables led by every node, while a test strikes the cluster. */
public final class Load implements AutoCloseable {
    private static final int TABLES_PER_LEADER = 3;

    private final List<Writer> writers;

    /** Returns once every writer is under way. */
    public Load(TestCluster cluster) {
        this(cluster, cluster.client());
    }

    public Load(TestCluster cluster, Tallyhouse client) {
        List<Table> tables = new ArrayList<>();
        List<TestNode> wanted = new ArrayList<>();
        for (int round = 0; round < TABLES_PER_LEADER; round++) {
            wanted.addAll(cluster.nodes());
        }
        while (!wanted.isEmpty()) {
            Tenant tenant = client.tenant(cluster.newTenant());
            // Compaction would add snapshots that no writer was told of.
            Table table = tenant.createTable(
                    TableIdentifier.of(Clicks.NAMESPACE, "load"),
                    Clicks.SCHEMA,
                    PartitionSpec.unpartitioned(),
                    Map.of("compaction.enabled", "false"));
            if (wanted.remove(cluster.leaderOf(table))) {
                tables.add(table);
            }
        }
        writers = tables.stream().map(Writer::new).toList();
        awaitCommits(20);
    }

    /** Waits until every writer has had this many more commits acknowledged. */
    public void awaitCommits(int more) {
        List<Integer> before =
                writers.stream().map(writer -> writer.acknowledged().size()).toList();
        for (int i = 0; i < writers.size(); i++) {
            Writer writer = writers.get(i);
            int wanted = before.get(i) + more;
            await().atMost(TestCluster.PATIENCE)
                    .pollDelay(Duration.ZERO)
                    .until(() -> writer.acknowledged().size() >= wanted);
        }
    }

    /** How long after {@code faultNanos} the slowest writer had a commit acknowledged that it sent after then. */
    public Duration timeToResume(long faultNanos) {
        awaitCommits(2);
        return writers.stream()
                .map(writer -> writer.acknowledged().stream()
                        .filter(commit -> commit.sentNanos() > faultNanos)
                        .findFirst()
                        .orElseThrow())
                .map(commit -> Duration.ofNanos(commit.answeredNanos() - faultNanos))
                .max(Duration::compareTo)
                .orElseThrow();
    }

    /** Lets each writer finish its commit, then checks its table against its record, down to the rows. */
    public void stopAndVerify() {
        writers.forEach(Writer::stop);
        writers.parallelStream().forEach(Writer::verify);
    }

    @Override
    public void close() {
        writers.forEach(Writer::abandon);
    }
}
