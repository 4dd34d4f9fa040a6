package io.tallyhouse.tests.iceberg;

import static io.tallyhouse.tests.iceberg.StockClient.name;
import static io.tallyhouse.tests.iceberg.StockClient.readIds;
import static io.tallyhouse.tests.iceberg.StockClient.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Iceberg's Java client appends to a table whose head never stands still. */
class BlindAppendsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3);

    private final TenantCredentials credentials = CLUSTER.newTenant();
    private final Tenant tenant = CLUSTER.signIn(credentials, CLUSTER.nodes().getLast());
    private final RESTCatalog catalog =
            StockClient.connect(CLUSTER.nodes().getFirst().url(), credentials, Map.of());

    @AfterEach
    void close() throws IOException {
        catalog.close();
    }

    @Test
    void theyLandAtTheirFirstAttemptBesideFiftyNativeWriters() throws Exception {
        Table table = catalog.buildTable(name("events"), Clicks.SCHEMA)
                .withProperties(Map.of("commit.blind-appends.enabled", "true", "commit.retry.num-retries", "0"))
                .create();
        var nativeTable = tenant.table(name("events"));
        AtomicLong ids = new AtomicLong();
        AtomicBoolean done = new AtomicBoolean();
        int overtaken = 0;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> writers = Stream.<Future<?>>generate(() -> threads.submit(() -> {
                        while (!done.get()) {
                            nativeTable.append(Clicks.rows(ids.getAndIncrement()));
                        }
                    }))
                    .limit(50)
                    .toList();
            try {
                while (overtaken < 3 && writers.stream().noneMatch(Future::isDone)) {
                    overtaken += appendIsOvertaken(table, ids.getAndIncrement()) ? 1 : 0;
                    table.newAppend()
                            .appendFile(write(table, ids.getAndIncrement()))
                            .commit();
                }
            } finally {
                done.set(true);
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }

        assertThat(readIds(catalog.loadTable(name("events"))))
                .isEqualTo(LongStream.range(0, ids.get()).boxed().toList());
    }

    /** Whether it landed on another snapshot than the client built it on. */
    private static boolean appendIsOvertaken(Table table, long id) {
        TableOperations operations = ((BaseTable) table).operations();
        Snapshot built = table.newAppend().appendFile(write(table, id)).apply();
        TableMetadata base = operations.current();
        operations.commit(
                base,
                TableMetadata.buildFrom(base)
                        .setBranchSnapshot(built, SnapshotRef.MAIN_BRANCH)
                        .build());
        return table.snapshot(built.snapshotId()).sequenceNumber() > built.sequenceNumber();
    }
}
