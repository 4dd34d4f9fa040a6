package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.catalog.client.Housekeeper;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.KeptReceipt;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.ReceiptBytes;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
        memory.followRules(Level.NEWEST.rules());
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

    @Test
    void findsTheReceiptsWhoseMessagesAnEarlierReleaseKeptForEver() {
        MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
        memory.groups().setLevel(Level.FIVE);
        memory.followRules(CommandRules.RELEASE_0_4);
        EventsTable table = new EventsTable(memory, Map.of());
        KeptReceipt.Builder receipt = KeptReceipt.newBuilder().setRows(5);
        receipt.addRejectedBuilder().setLine(2).setMessage("'zed' is no number");
        ByteString quoting = ReceiptBytes.compress(receipt.build());
        ByteString ofATag = ByteString.copyFrom(Longs.toByteArray(1));
        List<RequestKey> keys = IntStream.range(0, 1000)
                .mapToObj(each -> RequestKey.newBuilder()
                        .setKey("post-" + each)
                        .setReply(each == 0 ? ofATag : quoting)
                        .build())
                .toList();
        Commit.Builder posts = Commit.newBuilder()
                .addAllKeys(keys)
                .addSnapshots(EventsTable.draft(Operation.APPEND, List.of(table.data("a"))));
        table.commit(posts);
        Supplier<Map<String, ByteString>> replies =
                () -> table.catalog.commits().commit(table.ref, posts.build()).getKnownRepliesMap();

        walk(memory, Level.FIVE);
        assertThat(replies.get()).containsEntry("post-1", quoting);
        walk(memory, Level.SIX);

        receipt.getRejectedBuilder(0).clearMessage();
        Map<String, ByteString> faded = new HashMap<>(replies.get());
        assertThat(faded.remove("post-0")).isEqualTo(ofATag);
        assertThat(faded.values()).hasSize(999).map(ReceiptBytes::parse).containsOnly(receipt.build());
    }

    /** Then lets a key's shortest life pass, and tidies. */
    private static void walk(MemoryCatalog memory, Level level) {
        memory.groups().setLevel(level);
        memory.followRules(level.rules());
        Settings settings = new Settings(Map.of("maintenance.poll-ms", "10"));
        TableShards shards = new TableShards(memory.groups(), () -> MemoryCatalog.SHARDS, memory.store(), settings);
        try (var _ =
                new Housekeeper(shards, memory.groups(), () -> false, settings, new SimpleMeterRegistry()).start()) {
            await().until(() -> IntStream.rangeClosed(1, MemoryCatalog.SHARDS)
                    .anyMatch(shard -> memory.census(shard).getWalkedForRules() == level.rules()));
        }
        for (int step = 0; step < 20; step++) {
            memory.advance(Duration.ofDays(1));
            memory.tidy();
        }
    }
}
