package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.catalog.CommandRules;
import io.tallyhouse.catalog.retention.Housekeeper;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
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

    @Test
    void findsTheIdleTablesWhoseManifestsAnEarlierReleaseLeftWithDeletedValues() {
        MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
        memory.followRules(CommandRules.RELEASE_0_4);
        List<EventsTable> tables = Stream.generate(() -> new EventsTable(memory, Map.of()))
                .limit(70)
                .toList();
        for (EventsTable table : tables) {
            table.commitAfterReading(
                    table.append(table.data("a")), EventsTable.draft(Operation.DELETE, List.of(), "a"));
            StoredObject list = memory.store().put(TablePaths.key(table.id, "rendered/list"), new byte[1]);
            RenderingDraft.Builder draft = RenderingDraft.newBuilder();
            draft.getRenderingBuilder().setSnapshotId(2).setName("list");
            draft.addNewObjectsBuilder()
                    .setPath("rendered/list")
                    .setWriteId(list.writeId())
                    .setWrittenAtMs(list.writtenAtMs());
            table.catalog.commits().recordRendering(table.id, draft.build());
        }
        memory.advance(Duration.ofDays(8));
        memory.tidy();
        memory.followRules(CommandRules.CURRENT);
        memory.advance(Duration.ofDays(8));
        memory.tidy();
        assertThat(tables).allMatch(table -> table.head().getSnapshotId() == 2);

        Settings settings = new Settings(Map.of("maintenance.poll-ms", "10"));
        TableShards shards = new TableShards(memory.groups(), () -> MemoryCatalog.SHARDS, memory.store(), settings);
        try (var _ =
                new Housekeeper(shards, memory.groups(), () -> false, settings, new SimpleMeterRegistry()).start()) {
            await().until(() -> tables.stream().allMatch(table -> table.head().getSnapshotId() == 3));
        }
    }
}
