package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writers that offer more than a chore can clean up after. */
class ArrearsTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);
    private static final Map<String, String> ONLY_THE_HEAD =
            Map.of("history.expire.max-snapshots-to-keep", "1", "compaction.enabled", "false");

    private final Deque<String> small = new ArrayDeque<>();
    private EventsTable table = new EventsTable(Map.of());
    private int paths;

    @Test
    void liveFilesLevelOffThoughWritersOfferTwiceWhatCompactionMerges() {
        List<Long> levels = new ArrayList<>();
        for (int second = 0; second < 900; second++) {
            for (int commit = 0; commit < 10 && tryToAppend(4); ) {
                commit++;
            }
            merge(Math.min(20, small.size()));
            table.memory.advance(Duration.ofSeconds(1));
            if (second % 20 == 0) {
                endTurn(Optional.of(Duration.ZERO));
                claim(Upkeep.Chore.COMPACT_CROWDED);
                table.collect();
            }
            levels.add(table.head().getTotals().getDataFiles());
        }

        assertThat(levels.getLast()).isCloseTo(levels.get(750), within(100L));
        endTurn(Optional.empty());
        assertThat(acceptedOf(20)).isEqualTo(20);
    }

    @Test
    void aBackfillSlowsNobodyWhileItIsBeingWorkedOff() {
        assertThat(tryToAppend(20_000)).isTrue();
        assertThat(acceptedOf(20)).isEqualTo(20);
        merge(5_000);
        table.collect();
        table.memory.advance(MINUTE.multipliedBy(6));

        assertThat(acceptedOf(20)).isEqualTo(20);
    }

    @Test
    void writersGoOnSlowlyIfWorkersAreTooBusyToGiveTheirTableATurn() {
        EventsTable neighbour = new EventsTable(table.memory, Map.of());
        neighbour.append(
                Stream.generate(() -> neighbour.data("f" + paths++)).limit(200).toArray(FileEntry[]::new));
        claim(Upkeep.Chore.COMPACT_CROWDED);
        AtomicInteger merged = new AtomicInteger();
        Runnable mergeNextDoor = () -> neighbour.commitAfterReading(
                neighbour.head().getSnapshotId(),
                EventsTable.draft(
                        Operation.REPLACE,
                        List.of(neighbour.data("f" + paths++)),
                        "f" + merged.getAndIncrement(),
                        "f" + merged.getAndIncrement()));
        mergeNextDoor.run();
        assertThat(tryToAppend(5_000)).isTrue();
        eachMinute(6, mergeNextDoor);

        assertThat(acceptedOf(3)).isOne();
        table.memory.advance(Duration.ofSeconds(10));
        assertThat(acceptedOf(3)).isOne();
        table.redefine(next -> next.putProperties("compaction.enabled", "false"));
        assertThat(acceptedOf(3)).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"FIVE, 1", "SIX, 3"})
    void nobodyWaitsForAWorkerThatIsNotThereOnceTheUpgradeIsFinal(Level level, int accepted) {
        MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
        memory.groups().setLevel(level);
        table = new EventsTable(memory, Map.of());
        assertThat(tryToAppend(5_000)).isTrue();
        table.memory.advance(MINUTE.multipliedBy(6));

        assertThat(acceptedOf(3)).isEqualTo(accepted);
    }

    @Test
    void theyWaitForACollectorThatIsTooSlow() {
        assertThat(table.memory.slowedTables()).isZero();
        fallBehindOnCollection();

        assertThat(acceptedOf(3)).isOne();
        assertThat(table.memory.slowedTables()).isOne();
        table.collect();
        assertThat(acceptedOf(3)).isEqualTo(3);
    }

    @Test
    void butNotForOneThatHasGone() {
        fallBehindOnCollection();
        table.memory.advance(MINUTE.multipliedBy(2));

        assertThat(acceptedOf(3)).isEqualTo(3);
    }

    @Test
    void aTenantsLimitsFallOnlyWhileCollectorsAreAtWork() {
        table = new EventsTable(ONLY_THE_HEAD);
        doom(100);
        table.memory.advance(MINUTE.multipliedBy(6));
        table.memory.tidy();
        assertThat(table.memory.survey().getTenantWaitsMsMap()).isEmpty();

        table.catalog.upkeep().forget(table.id, table.catalog.upkeep().doomed(table.id, 1), false);
        assertThat(table.memory.survey().getTenantWaitsMsMap()).containsOnlyKeys(1);
    }

    @Test
    void nobodyWaitsDuringABackupOrAfterIt() {
        table = new EventsTable(ONLY_THE_HEAD);
        table.memory.backups().hold(1, 7, MINUTE.multipliedBy(45));
        doom(10_000);

        eachMinute(35, () -> {
            collectOneObjectOfEach(_ -> true);
            assertThat(acceptedOf(3)).isEqualTo(3);
        });
        assertThat(table.catalog.upkeep().doomed(table.id, 1)).isNotEmpty();
    }

    @Test
    void norIfTheirNewerGarbageIsCollectedMeanwhile() {
        table = new EventsTable(ONLY_THE_HEAD);
        assertThat(tryToAppend(10_000)).isTrue();
        table.memory.backups().holdListed(1, 7, MINUTE.multipliedBy(90));
        merge(10_000);

        eachMinute(40, () -> {
            assertThat(acceptedOf(3)).isEqualTo(3);
            merge(1);
            table.memory.tidy();
            collectOneObjectOfEach(_ -> true);
        });
        assertThat(table.memory.census(1).getDoomedObjects()).isBetween(10_000L, 10_020L);
    }

    @Test
    void norIfOnlyTheirOwnObjectsCannotBeDeleted() {
        table = new EventsTable(ONLY_THE_HEAD);
        TableId neighbour = table.id;
        doom(100);
        table = new EventsTable(table.memory, ONLY_THE_HEAD);
        doomWhile(10_000, () -> collectOneObjectOfEach(neighbour::equals));

        eachMinute(10, () -> {
            collectOneObjectOfEach(neighbour::equals);
            assertThat(acceptedOf(3)).isEqualTo(3);
        });
    }

    @Test
    void andForExpiry() {
        table = new EventsTable(ONLY_THE_HEAD);
        assertThat(acceptedOf(3)).isEqualTo(3);
        table.memory.advance(MINUTE.multipliedBy(120));
        assertThat(acceptedOf(5_000)).isEqualTo(5_000);
        table.memory.advance(MINUTE.multipliedBy(120));

        assertThat(acceptedOf(3)).isOne();
        table.collect();
        assertThat(acceptedOf(3)).isEqualTo(3);
    }

    @Test
    void butNotForHistoryThatIsRetainedWhileTidyingHasOtherWork() {
        table = new EventsTable(
                Map.of("history.expire.max-snapshots-to-keep", "100000", "compaction.enabled", "false"));
        assertThat(tryToAppend(10_000)).isTrue();
        table.commitAfterReading(1, EventsTable.draft(Operation.DELETE, List.of(), small.remove()));
        assertThat(acceptedOf(5_000)).isEqualTo(5_000);

        eachMinute(6, () -> assertThat(table.memory.tidyOnce()).isTrue());

        assertThat(acceptedOf(3)).isEqualTo(3);
    }

    private void fallBehindOnCollection() {
        table = new EventsTable(ONLY_THE_HEAD);
        doom(100);
        doomWhile(10_000, () -> collectOneObjectOfEach(_ -> true));
        eachMinute(6, () -> collectOneObjectOfEach(_ -> true));
    }

    private void doom(int objects) {
        doomWhile(objects, () -> {});
    }

    private void doomWhile(int objects, Runnable worker) {
        assertThat(tryToAppend(objects)).isTrue();
        merge(objects);
        eachMinute(20, worker);
        table.memory.tidy();
    }

    private void collectOneObjectOfEach(Predicate<TableId> deletable) {
        Upkeep upkeep = table.catalog.upkeep();
        for (TableId claimed : claim(Upkeep.Chore.COLLECT)) {
            List<ObjectVersion> doomed = upkeep.doomed(claimed, 1);
            if (!doomed.isEmpty() && deletable.test(claimed)) {
                upkeep.forget(claimed, doomed, true);
            }
        }
    }

    private List<TableId> claim(Upkeep.Chore chore) {
        return table.catalog.upkeep().claim(1, chore, 10, MINUTE);
    }

    private void eachMinute(int minutes, Runnable work) {
        for (int minute = 0; minute < minutes; minute++) {
            table.memory.advance(MINUTE);
            work.run();
        }
    }

    private long acceptedOf(int commits) {
        return IntStream.range(0, commits).filter(_ -> tryToAppend(1)).count();
    }

    private boolean tryToAppend(int count) {
        List<FileEntry> files =
                Stream.generate(() -> table.data("f" + paths++)).limit(count).toList();
        try {
            table.append(files.toArray(FileEntry[]::new));
        } catch (RequestException refusal) {
            assertThat(refusal).hasMessageContaining("cleanup has fallen behind");
            assertThat(refusal.failure()).isEqualTo(Failure.UNAVAILABLE);
            return false;
        }
        files.forEach(file -> small.add(file.getPath()));
        return true;
    }

    private void merge(int count) {
        String[] inputs = Stream.generate(small::remove).limit(count).toArray(String[]::new);
        table.commitAfterReading(
                table.head().getSnapshotId(),
                EventsTable.draft(Operation.REPLACE, List.of(table.data("f" + paths++)), inputs));
    }

    private void endTurn(Optional<Duration> again) {
        table.catalog
                .upkeep()
                .finishCompaction(List.of(new Upkeep.CompactionEnd(table.id, 0, again, OptionalLong.empty())));
    }
}
