package io.tallyhouse.worker;

import static io.tallyhouse.worker.Warehouse.KEEP_HEAD_ONLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Settings;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MaintenanceTest {
    private final Warehouse warehouse = new Warehouse();
    private final TestWorker worker = warehouse.worker;

    @Test
    void doesEveryChoreUnattendedAndOutlivesFailures() {
        TestTable busy = warehouse.createTable(KEEP_HEAD_ONLY);
        busy.appendEach(0, 70);
        busy.writer.bytes(new byte[1], 1);
        List<TestTable> dropped = Stream.generate(() -> warehouse.createTable(Map.of()))
                .limit(200)
                .toList();
        for (TestTable table : dropped) {
            table.append(table.writer.bytes(new byte[1], 1));
            table.drop();
        }
        worker.calls.once("before claim", () -> {
            throw Failure.UNAVAILABLE.because("no leader");
        });
        worker.calls.once("before forget", () -> {
            throw new IllegalStateException("a bug");
        });
        Settings settings = new Settings(Map.of("maintenance.poll-ms", "10", "maintenance.lease-seconds", "7200"));

        try (var _ = Maintenance.start(
                worker.catalog, worker.store, InstantSource.system(), false, settings, worker.metrics)) {
            warehouse.memory.tidy();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> busy.head().getTotals().getDataFiles() == 1);
            await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(20))
                    .untilAsserted(() -> {
                        warehouse.advance(Duration.ofHours(1));
                        warehouse.memory.tidy();
                        assertThat(warehouse.store.keys()).hasSize(1);
                    });
        }

        assertThat(busy.ids()).isEqualTo(TestTable.range(0, 70));
        assertThat(worker.metrics
                        .timer("tallyhouse.maintenance.turns", "chore", "collect", "outcome", "failed")
                        .count())
                .isEqualTo(1);
        assertThat(worker.metrics.find("tallyhouse.maintenance.failed.claims").counters())
                .hasSize(1);
    }

    @Test
    void aTurnThatIsRefusedOnceDoesNotWaitForItsLease() {
        TestTable table = warehouse.createTable(Map.of());
        table.append(table.writer.bytes(new byte[1], 1));
        table.drop();
        warehouse.memory.tidy();
        worker.calls.once("before deleteAll", () -> {
            throw Failure.UNAVAILABLE.because("the store is busy");
        });

        try (var _ = Maintenance.start(
                worker.catalog, worker.store, InstantSource.system(), false, Settings.DEFAULTS, worker.metrics)) {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> warehouse.store.keys().isEmpty());
        }
    }
}
