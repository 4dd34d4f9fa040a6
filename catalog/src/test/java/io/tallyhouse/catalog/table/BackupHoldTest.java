package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.catalog.client.shard.ShardBackups;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the collector may take while backups run. */
final class BackupHoldTest {
    private static final Duration LEASE = Duration.ofDays(100);

    private final MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
    private final ShardBackups backups = memory.backups();
    private final List<String> live = new ArrayList<>();
    private int files;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void theStoreKeepsExactlyTheLiveFilesAndThoseOfTheRunningBackups(long seed) {
        Random random = new Random(seed);
        EventsTable table = newTable();
        Map<Long, List<String>> running = new HashMap<>();
        for (long step = 1; step <= 60; step++) {
            append(table, 1 + random.nextInt(random.nextBoolean() ? 3 : 200));
            int from = random.nextInt(live.size());
            merge(table, from, from + 1 + random.nextInt(live.size() - from));
            if (running.size() < 2 && random.nextInt(5) == 0) {
                backups.hold(1, step, LEASE);
                backups.holdListed(1, step, LEASE);
                running.put(step, List.copyOf(live));
            } else if (!running.isEmpty() && random.nextInt(8) == 0) {
                long oldest = running.keySet().stream().min(Long::compare).orElseThrow();
                backups.release(1, oldest, 0);
                running.remove(oldest);
            }
            running.keySet().forEach(id -> backups.holdListed(1, id, LEASE));

            collect(table);

            Set<String> needed = new HashSet<>(live);
            running.values().forEach(needed::addAll);
            assertThat(stored(table)).as("step " + step).isEqualTo(needed);
        }
        running.keySet().forEach(id -> backups.release(1, id, 0));
        collect(table);
        assertThat(memory.census(1).getDoomedObjects()).isZero();
    }

    @Test
    void untilItsObjectsAreListedABackupMayNeedAnyThatWasNotDoomedBeforeIt() {
        EventsTable table = newTable();
        append(table, 2);
        merge(table, 0, 2);
        backups.hold(1, 7, LEASE);
        append(table, 2);
        merge(table, 0, 3);

        collect(table);

        assertThat(stored(table)).containsExactlyInAnyOrder("f3", "f4", "f5", "f6");
    }

    @Test
    void aTableWhoseGarbageIsAllHeldStaysLentSoThatNoWorkerSpins() {
        EventsTable table = newTable();
        append(table, 2);
        backups.holdListed(1, 7, LEASE);
        merge(table, 0, 2);

        assertThat(table.catalog.upkeep().doomed(List.of(table.id), 10)).isEmpty();
    }

    @Test
    void aHoldFromBeforeTheUpgradeKeepsEverything() {
        memory.groups().setLevel(Level.OLDEST);
        EventsTable table = newTable();
        append(table, 2);
        backups.holdListed(1, 7, LEASE);
        merge(table, 0, 2);
        memory.groups().setLevel(Level.NEWEST);
        backups.holdListed(1, 7, LEASE);

        collect(table);
        assertThat(stored(table)).hasSize(3);
        backups.release(1, 7, 0);
        collect(table);
        assertThat(stored(table)).containsExactly("f3");
    }

    @Test
    void onlyCommitsThatRemoveRowsWaitForTheCheckpoints() {
        EventsTable table = newTable();
        append(table, 2);
        backups.pauseDrops(1, 7, 1, LEASE);
        append(table, 1);
        merge(table, 0, 2);
        Runnable delete = () -> table.commitAfterReading(
                table.head().getSnapshotId(), EventsTable.draft(Operation.DELETE, List.of(), live.getFirst()));

        assertThatThrownBy(delete::run).hasMessageContaining("a backup");

        backups.pauseDrops(1, 7, 1, Duration.ZERO);
        delete.run();
        assertThat(table.paths(table.head().getSnapshotId())).containsExactly(live.getLast());
    }

    private EventsTable newTable() {
        return new EventsTable(memory, EventsTable.keepingLast(1));
    }

    private void append(EventsTable table, int count) {
        table.append(Stream.generate(() -> upload(table)).limit(count).toArray(FileEntry[]::new));
    }

    private void merge(EventsTable table, int from, int to) {
        String[] inputs = live.subList(from, to).toArray(String[]::new);
        live.subList(from, to).clear();
        table.commitAfterReading(
                table.head().getSnapshotId(), EventsTable.draft(Operation.REPLACE, List.of(upload(table)), inputs));
        memory.advance(Duration.ofHours(1));
        memory.tidy();
    }

    private FileEntry upload(EventsTable table) {
        live.add("f" + ++files);
        return table.data(live.getLast());
    }

    private void collect(EventsTable table) {
        Upkeep upkeep = table.catalog.upkeep();
        for (int turns = 0; !upkeep.doomed(table.id, 1).isEmpty(); turns++) {
            assertThat(turns).as("turns without end").isLessThan(1_000);
            List<ObjectVersion> doomed = upkeep.doomed(table.id, 50);
            memory.store().deleteAll(doomed);
            upkeep.forget(table.id, doomed, true);
        }
    }

    private Set<String> stored(EventsTable table) {
        return Set.copyOf(memory.store().list(table.id.keyPrefix(), "", Integer.MAX_VALUE).stream()
                .map(object -> TablePaths.pathOfKey(object.key()))
                .toList());
    }
}
