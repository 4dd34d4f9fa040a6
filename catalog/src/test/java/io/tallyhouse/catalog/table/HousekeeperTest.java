package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.catalog.retention.Housekeeper;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class HousekeeperTest {
    @Test
    void tidiesAndOffersTheRestAndYieldsOnAFullNodeUntilItIsBehind() {
        EventsTable table = new EventsTable(Map.of());
        table.append(table.data("a"));
        MemoryCatalog memory = table.memory;
        Settings settings = new Settings(Map.of("maintenance.poll-ms", "10"));
        TableShards shards = new TableShards(memory.groups(), () -> MemoryCatalog.SHARDS, memory.store(), settings);
        Set<Chore> offered = ConcurrentHashMap.newKeySet();
        shards.catalog().upkeep().onDue((chore, _, _) -> offered.add(chore));
        AtomicBoolean full = new AtomicBoolean(true);

        try (Housekeeper housekeeper =
                new Housekeeper(shards, memory.groups(), full::get, settings, new SimpleMeterRegistry())) {
            assertThat(housekeeper.shouldYield()).as("with no shard to lead").isFalse();
            housekeeper.start();
            await().until(housekeeper::shouldYield);
            full.set(false);
            assertThat(housekeeper.shouldYield()).isFalse();
            full.set(true);

            memory.drop(table.id);
            await().until(() -> offered.contains(Chore.COLLECT));
            assertThat(housekeeper.shouldYield()).isTrue();

            memory.advance(Duration.ofMinutes(2));
            await().until(() -> !housekeeper.shouldYield());
        }
    }
}
