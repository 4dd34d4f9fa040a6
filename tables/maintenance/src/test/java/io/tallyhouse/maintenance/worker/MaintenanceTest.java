package io.tallyhouse.maintenance.worker;

import static io.tallyhouse.maintenance.Warehouse.KEEP_HEAD_ONLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.TestWorker;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.maintenance.WorkerClocks;
import io.tallyhouse.maintenance.collection.Collector;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MaintenanceTest {
    private final Warehouse warehouse = new Warehouse();
    private final TestWorker worker = warehouse.worker;

    @Test
    void doesEveryChoreUnattendedAndOutlivesFailures() {
        StockTable busy = warehouse.createTable(KEEP_HEAD_ONLY);
        busy.appendEach(0, 70);
        busy.writer.bytes(new byte[1], 1);
        List<StockTable> dropped = Stream.generate(() -> warehouse.createTable(Map.of()))
                .limit(200)
                .toList();
        for (StockTable table : dropped) {
            table.append(table.writer.bytes(new byte[1], 1));
            table.drop();
        }
        worker.calls.once("before claim", () -> {
            throw Failure.UNAVAILABLE.because("no leader");
        });
        worker.calls.once("before forget", () -> {
            throw new IllegalStateException("a bug");
        });
        Settings settings = new Settings(Map.of("maintenance.lease-seconds", "7200"));

        try (var _ = start(settings)) {
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                tidyAndSurvey();
                return busy.head().getTotals().getDataFiles() == 1;
            });
            await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(20))
                    .untilAsserted(() -> {
                        warehouse.advance(Duration.ofHours(1));
                        tidyAndSurvey();
                        assertThat(warehouse.store.keys()).hasSize(1);
                    });
        }

        assertThat(busy.ids()).isEqualTo(StockTable.range(0, 70));
        assertThat(worker.metrics
                        .timer("tallyhouse.maintenance.turns", "chore", "collect", "outcome", "failed")
                        .count())
                .isEqualTo(1);
        assertThat(worker.metrics.find("tallyhouse.maintenance.failed.claims").counters())
                .hasSize(1);
    }

    @Test
    void aTurnThatIsRefusedOnceDoesNotWaitForItsLease() {
        StockTable table = warehouse.createTable(Map.of());
        table.append(table.writer.bytes(new byte[1], 1));
        table.drop();
        warehouse.memory.tidy();
        worker.calls.once("before deleteAll", () -> {
            throw Failure.UNAVAILABLE.because("the store is busy");
        });

        try (var _ = start(Settings.DEFAULTS)) {
            tidyAndSurvey();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> warehouse.store.keys().isEmpty());
        }
    }

    @Test
    void oneOfferClearsAShardsBacklogAndNoOtherShardIsAsked() {
        Stream.generate(() -> warehouse.createTable(Map.of())).limit(100).forEach(table -> {
            table.append(table.writer.bytes(new byte[1], 1));
            table.drop();
        });
        AtomicInteger claims = worker.calls.count("before claim");
        AtomicInteger deletes = worker.calls.count("before deleteAll");

        try (var _ = start(Settings.DEFAULTS)) {
            tidyAndSurvey();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> warehouse.store.keys().isEmpty());
        }

        int turns = Math.ceilDiv(100, Collector.TABLES_PER_TURN);
        assertThat(deletes).hasValue(turns);
        assertThat(claims).hasValueLessThanOrEqualTo(turns);
    }

    private Maintenance start(Settings settings) {
        Maintenance maintenance = Maintenance.start(
                worker.catalog,
                worker.store,
                new WorkerClocks(
                        InstantSource.system(), warehouse.memory.groups().clock()),
                new Scheduler(),
                () -> false,
                settings,
                worker.metrics);
        warehouse.catalog.upkeep().onDue((chore, shard, _) -> maintenance.offer(chore, shard));
        return maintenance;
    }

    /** As the shard's leader would. */
    private void tidyAndSurvey() {
        warehouse.memory.tidy();
        var _ = warehouse.memory.census(Warehouse.SHARD);
    }
}
