package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Upkeep;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
    void writersGoOnSlowlyIfNothingIsCompactedAtAll() {
        assertThat(tryToAppend(5_000)).isTrue();
        table.memory.advance(MINUTE.multipliedBy(6));

        assertThat(acceptedOf(3)).isOne();
        table.memory.advance(Duration.ofSeconds(10));
        assertThat(acceptedOf(3)).isOne();
        table.redefine(next -> next.putProperties("compaction.enabled", "false"));
        assertThat(acceptedOf(3)).isEqualTo(3);
    }

    @Test
    void theyWaitForCollectionToo() {
        table = new EventsTable(ONLY_THE_HEAD);
        assertThat(tryToAppend(10_000)).isTrue();
        merge(10_000);
        table.memory.advance(MINUTE.multipliedBy(20));
        table.memory.tidy();
        table.memory.advance(MINUTE.multipliedBy(6));

        assertThat(acceptedOf(3)).isOne();
        table.collect();
        assertThat(acceptedOf(3)).isEqualTo(3);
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
