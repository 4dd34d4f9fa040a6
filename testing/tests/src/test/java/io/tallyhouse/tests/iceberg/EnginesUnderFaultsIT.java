package io.tallyhouse.tests.iceberg;

import static io.tallyhouse.tests.iceberg.StockClient.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Stock clients append to one table and read it through every node, while nodes are killed and paused in turn. */
class EnginesUnderFaultsIT {
    private static final int COMMITS_BETWEEN_FAULTS = 15;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3);

    private final Set<Long> acknowledged = ConcurrentHashMap.newKeySet();
    private final Set<Long> refused = ConcurrentHashMap.newKeySet();
    private final AtomicLong ids = new AtomicLong();
    private final AtomicInteger reads = new AtomicInteger();
    private volatile boolean stopping;

    @Test
    void everyAcknowledgedRowIsReadOnceAndNoRefusedOne() throws Exception {
        TenantCredentials tenant = cluster.newTenant();
        var nativeTable = Clicks.create(cluster.client().tenant(tenant), "events");
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> clients = new ArrayList<>();
            for (TestNode node : cluster.nodes()) {
                RESTCatalog catalog = StockClient.connect(node.url(), tenant, Map.of());
                clients.add(threads.submit(() -> repeat(() -> append(catalog))));
                clients.add(threads.submit(() -> repeat(() -> read(catalog))));
            }
            try {
                injectFaults();
            } finally {
                stopping = true;
            }
            for (Future<?> client : clients) {
                client.get();
            }
        }
        check(Set.copyOf(acknowledged), Clicks.readIds(nativeTable));
        for (TestNode node : cluster.nodes()) {
            try (RESTCatalog catalog = StockClient.connect(node.url(), tenant, Map.of())) {
                check(Set.copyOf(acknowledged), StockClient.readIds(catalog.loadTable(name("events"))));
            }
        }
    }

    private void injectFaults() throws Exception {
        for (TestNode node : cluster.nodes()) {
            awaitProgress();
            node.kill();
            awaitProgress();
            cluster.restartAndSettle();
        }
        TestNode paused = cluster.nodes().getFirst();
        paused.pause();
        try {
            awaitProgress();
        } finally {
            paused.resume();
        }
        awaitProgress();
    }

    private void awaitProgress() {
        int commits = acknowledged.size() + COMMITS_BETWEEN_FAULTS;
        int scans = reads.get() + 1;
        await().atMost(TestCluster.PATIENCE).until(() -> acknowledged.size() >= commits && reads.get() >= scans);
    }

    private void append(RESTCatalog catalog) {
        Table table = catalog.loadTable(name("events"));
        long id = ids.incrementAndGet();
        DataFile file = StockClient.write(table, id);
        try {
            table.newAppend().appendFile(file).commit();
            acknowledged.add(id);
        } catch (CommitFailedException | BadRequestException refusal) {
            refused.add(id);
        }
    }

    private void read(RESTCatalog catalog) {
        Set<Long> before = Set.copyOf(acknowledged);
        check(before, StockClient.readIds(catalog.loadTable(name("events"))));
        reads.incrementAndGet();
    }

    private void check(Set<Long> acknowledgedBefore, List<Long> found) {
        assertThat(found)
                .doesNotHaveDuplicates()
                .containsAll(acknowledgedBefore)
                .noneMatch(refused::contains);
    }

    /** A client whose own node is down fails in many ways, none of which is an answer. Assertions are not caught. */
    private Void repeat(Runnable call) throws InterruptedException {
        while (!stopping) {
            try {
                call.run();
            } catch (RuntimeException noAnswer) {
                Thread.sleep(100);
            }
        }
        return null;
    }
}
