package io.tallyhouse.maintenance.collection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowStoreTest {
    private static final int TABLES = 8;
    private static final TableId TABLE = new TableId(1, 1, 1);
    private static final List<ObjectVersion> DOOMED = IntStream.rangeClosed(1, 1_000)
            .mapToObj(number -> new ObjectVersion("object" + number, number))
            .toList();

    private final AtomicInteger waiting = new AtomicInteger();
    private final AtomicInteger mostWaiting = new AtomicInteger();
    private final AtomicInteger deleted = new AtomicInteger();

    @Test
    void fewBatchesWaitInASlowStoreHoweverManyTablesHaveGarbage() {
        Upkeep upkeep = Reflection.newProxy(
                Upkeep.class,
                (_, method, _) -> method.getName().equals("doomed") ? List.of(new Upkeep.Doomed(TABLE, DOOMED)) : null);
        ObjectStore store = Reflection.newProxy(ObjectStore.class, (_, _, arguments) -> {
            mostWaiting.accumulateAndGet(waiting.incrementAndGet(), Math::max);
            Thread.sleep(Duration.ofMillis(50));
            waiting.decrementAndGet();
            return deleted.addAndGet(((List<?>) arguments[0]).size());
        });
        Collector collector = new Collector(upkeep, store, _ -> {}, new SimpleMeterRegistry());

        try (ExecutorService turns = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.rangeClosed(1, TABLES).forEach(_ -> turns.execute(() -> collector.collect(List.of(TABLE))));
        }

        assertThat(deleted).hasValue(TABLES * DOOMED.size());
        assertThat(mostWaiting).hasValueLessThanOrEqualTo(Collector.BATCHES_IN_STORE);
    }
}
