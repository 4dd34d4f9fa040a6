package io.tallyhouse.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.MoreCollectors;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients that know one address for the catalog, and are told one for the store. */
class BalancedAddressIT {
    private static final int FILES = 4;
    private static final int ROWS_PER_FILE = 150_000;
    private static final TcpBalancer CATALOG = newBalancer();
    private static final TcpBalancer STORE = newBalancer();

    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(3).with("cluster.shards", 6).with("balancer.s3-url", STORE.url());

    @BeforeAll
    static void balance() {
        CATALOG.serve(Lists.transform(CLUSTER.nodes(), TestNode::url));
        STORE.serve(Lists.transform(CLUSTER.nodes(), TestNode::s3Url));
    }

    @AfterAll
    static void stopBalancing() throws IOException {
        CATALOG.close();
        STORE.close();
    }

    @Test
    void anEnginesScanOutlivesTheNodeThatServesIt() throws Exception {
        TenantCredentials tenant = CLUSTER.newTenant();
        Table table = create(CLUSTER.client().tenant(tenant), "events");
        for (long file = 0; file < FILES; file++) {
            table.append(Clicks.rows(LongStream.range(file * ROWS_PER_FILE, (file + 1) * ROWS_PER_FILE)
                    .toArray()));
        }

        BitSet ids = new BitSet();
        int rows = 0;
        try (RESTCatalog catalog = StockClient.connect(CATALOG.url(), tenant, Map.of());
                CloseableIterable<Record> scan =
                        IcebergGenerics.read(catalog.loadTable(table.name())).build()) {
            for (Record row : scan) {
                ids.set(Math.toIntExact((Long) row.getField("id")));
                if (++rows == ROWS_PER_FILE / 10) {
                    CLUSTER.nodes().stream()
                            .filter(node -> node.s3Url().getPort() == STORE.servingPort())
                            .collect(MoreCollectors.onlyElement())
                            .kill();
                }
            }
            assertThat(catalog.loadTable(table.name()).currentSnapshot().sequenceNumber())
                    .isEqualTo(FILES);
        } finally {
            CLUSTER.restartAndSettle();
        }
        assertThat(List.of(rows, ids.cardinality())).containsOnly(FILES * ROWS_PER_FILE);
    }

    /** Each commit is sent once, to any node that passed its last health check, as a balancer of requests would. */
    @Test
    void aRollingRestartFailsNoCommitEvenOfAClientThatNeverResends() throws Exception {
        Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());
        Set<TestNode> healthy = ConcurrentHashMap.newKeySet();
        healthy.addAll(CLUSTER.nodes());
        AtomicBoolean done = new AtomicBoolean();
        Map<Table, Future<Long>> writers = new HashMap<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                CLUSTER.nodes().forEach(node -> threads.submit(() -> watch(node, healthy, done)));
                for (int number = 0; number < 12; number++) {
                    Table table = create(tenant, "t" + number);
                    writers.put(table, threads.submit(() -> commitUntil(done, tenant, table, healthy)));
                }
                for (TestNode node : CLUSTER.nodes()) {
                    node.stop();
                    CLUSTER.restartAndSettle();
                }
            } finally {
                done.set(true);
            }
        }
        for (Map.Entry<Table, Future<Long>> writer : writers.entrySet()) {
            assertThat(writer.getValue().get())
                    .isGreaterThan(20)
                    .isEqualTo(writer.getKey().head().snapshotId());
        }
    }

    private static long commitUntil(AtomicBoolean done, Tenant tenant, Table table, Set<TestNode> healthy)
            throws Exception {
        long commits = 0;
        for (; !done.get(); commits++) {
            String body = Commit.append(table.write(Clicks.rows(commits)))
                    .toJson(table.uuid(), table::spec)
                    .toString();
            List<TestNode> nodes = List.copyOf(healthy);
            URI url = nodes.get((int) (commits % nodes.size()))
                    .url()
                    .resolve(tenant.route(table.name()).to("commits").path());
            HttpResponse<String> reply = RawHttp.send("POST", url, tenant.token(), body);
            assertThat(reply.statusCode()).as("%s: %s", url, reply.body()).isEqualTo(200);
            Thread.sleep(10);
        }
        return commits;
    }

    private static Void watch(TestNode node, Set<TestNode> healthy, AtomicBoolean done) throws InterruptedException {
        for (; !done.get(); Thread.sleep(250)) {
            try {
                boolean ready = RawHttp.send("GET", node.url().resolve("/health"), "", "")
                                .statusCode()
                        == 200;
                var _ = ready ? healthy.add(node) : healthy.remove(node);
            } catch (IOException down) {
                healthy.remove(node);
            }
        }
        return null;
    }

    /** Compaction would add snapshots that no writer was told of. */
    private static Table create(Tenant tenant, String name) {
        return tenant.createTable(
                StockClient.name(name),
                Clicks.SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of("compaction.enabled", "false"));
    }

    private static TcpBalancer newBalancer() {
        try {
            return new TcpBalancer();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
