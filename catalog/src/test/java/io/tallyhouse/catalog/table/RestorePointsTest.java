package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.Tables;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RestorePointsTest {
    private static final long HOUR_MS = Duration.ofHours(1).toMillis();

    private final EventsTable table = new EventsTable(Map.of());
    private final Map<Long, String> fileOfCompaction = new HashMap<>();
    private String file = "data/first";

    @Test
    void aBusyTableKeepsACompactedSnapshotOfEachHourForADayAndOfEachDayForAWeek() {
        stream(9 * 24);
        table.collect();

        List<Long> hoursOld = points().stream()
                .map(id -> (table.head().getUpdatedAtMs() - snapshot(id).getTimestampMs()) / HOUR_MS)
                .toList();
        assertThat(hoursOld).containsSubsequence(23L, 22L, 21L, 20L, 19L, 18L, 17L);
        assertThat(hoursOld.stream().filter(hours -> hours >= 24).map(hours -> hours / 24))
                .containsExactly(6L, 5L, 4L, 3L, 2L, 1L);
        points().forEach(id -> assertThat(table.paths(id)).containsExactly(fileOfCompaction.get(id)));
        List<Long> points = points();
        long floor = table.head().getFloor();
        // The floor's own file may come from a compaction up to nine snapshots earlier.
        assertThat(table.storedPaths())
                .containsExactlyInAnyOrderElementsOf(
                        Maps.filterKeys(fileOfCompaction, id -> id > floor - 10 || points.contains(id))
                                .values());

        table.memory.advance(Duration.ofDays(7).plusMinutes(1));
        table.collect();
        assertThat(points()).isEmpty();
        assertThat(table.storedPaths()).containsExactly(file);
    }

    @Test
    void aTimeBetweenPointsIsRefusedAndToldTheNearest() {
        stream(20);
        Snapshot second = snapshot(points().get(1));
        Tables tables = table.catalog.tables();

        assertThat(tables.snapshotAt(table.ref, second.getTimestampMs() + 59_000))
                .isEqualTo(second);
        for (long offsetMs : List.of(-1L, 61_000L)) {
            EventsTable.assertRefused(
                    Failure.EXPIRED,
                    "is snapshot " + second.getId() + ",",
                    () -> tables.snapshotAt(table.ref, second.getTimestampMs() + offsetMs));
        }
    }

    @Test
    void theSnapshotBeforeABurstOutlivesIt() {
        long good = table.append(table.data(file));
        table.memory.advance(Duration.ofDays(30));
        IntStream.range(0, 1100).forEach(_ -> table.append());
        table.collect();

        assertThat(points()).containsExactly(good);
        assertThat(table.paths(good)).containsExactly(file);
    }

    @ParameterizedTest
    @ValueSource(strings = {"table's count", "tenant's count", "age", "engine's expiry", "drop"})
    void pointsEndWith(String cause) {
        stream(19);
        List<String> held = points().stream().map(fileOfCompaction::get).toList();
        assertThat(held).hasSizeGreaterThan(1);

        switch (cause) {
            case "table's count" -> table.redefine(next -> next.putAllProperties(EventsTable.keepingLast(50)));
            case "tenant's count" ->
                table.memory
                        .lifecycle()
                        .setTenantRetention(
                                1,
                                table.id.tenant(),
                                1,
                                Retention.newBuilder().setMaxSnapshots(50).build());
            case "age" -> table.redefine(next -> next.putProperties("history.expire.max-snapshot-age-ms", "60000"));
            case "drop" -> table.memory.drop(table.id);
            default ->
                table.commit(Commit.newBuilder().setRaiseFloorTo(table.head().getSnapshotId()));
        }
        table.memory.advance(Duration.ofMinutes(1));
        table.collect();

        assertThat(table.storedPaths()).doesNotContainAnyElementsOf(held);
    }

    @ParameterizedTest
    @CsvSource({
        "gc.enabled, false, 1000",
        "history.expire.min-snapshots-to-keep, 1000000, 1000",
        "history.expire.max-snapshots-to-keep, 1000000, 1"
    })
    void askingForMoreHistoryEndsNoPoint(String property, String value, int hours) {
        stream(19);
        List<Long> points = points();

        table.redefine(next -> next.putProperties(property, value));
        table.memory.advance(Duration.ofHours(hours));
        table.collect();

        assertThat(points()).hasSizeGreaterThan(1).isEqualTo(points);
        points.forEach(id -> assertThat(table.storedPaths()).contains(fileOfCompaction.get(id)));
    }

    @Test
    void theCommandsOfAnEarlierReleaseMakeNoPoints() {
        EventsTable old = EventsTable.ofEarlierRelease(Map.of(), earlier -> {
            earlier.append();
            earlier.memory.advance(Duration.ofHours(2));
            IntStream.range(0, 1100).forEach(_ -> earlier.append());
        });

        EventsTable.assertRefused(Failure.EXPIRED, "expired", () -> old.paths(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void theSnapshotBeforeAStatementLastsForTheWholeAgeWhateverTheCount(int maximum) {
        EventsTable busy = new EventsTable(maximum == 0 ? Map.of() : EventsTable.keepingLast(maximum));
        busy.append(busy.data("data/other"));
        long good = busy.append(busy.data(file));
        deleteInSql(busy, file);
        IntStream.range(0, 1100).forEach(_ -> busy.append());
        busy.memory.advance(Duration.ofDays(7).minusMinutes(1));
        busy.collect();
        assertThat(busy.paths(good)).containsExactly("data/other", file);
        assertThat(busy.storedPaths()).contains(file);

        busy.memory.advance(Duration.ofMinutes(2));
        busy.collect();
        EventsTable.assertRefused(Failure.EXPIRED, "expired", () -> busy.paths(good));
        assertThat(busy.storedPaths()).doesNotContain(file);
    }

    @Test
    void manySmallStatementsDoNotPushOutALargeOneButAMaximumOfOneEndsAll() {
        table.redefine(next -> next.putAllProperties(EventsTable.keepingLast(5)));
        long good = table.append(
                table.data(file).toBuilder().setRecordCount(1_000_000).build());
        deleteInSql(table, file);
        for (int small = 0; small < 150; small++) {
            table.append(table.data("data/" + small));
            deleteInSql(table, "data/" + small);
        }
        table.collect();
        assertThat(points()).hasSize(100).contains(good).doesNotContain(good + 2);

        table.redefine(next -> next.putAllProperties(EventsTable.keepingLast(1)));
        table.append();
        table.collect();
        assertThat(points()).isEmpty();
        assertThat(table.storedPaths()).isEmpty();
    }

    @Test
    void statementsThatRewriteALargeFileCountOnlyTheRowsThatTheyChange() {
        table.redefine(next -> next.putAllProperties(EventsTable.keepingLast(5)));
        table.append(table.data("data/0").toBuilder().setRecordCount(1_000_000).build());
        long good =
                table.append(table.data(file).toBuilder().setRecordCount(5000).build());
        deleteInSql(table, file);
        for (int edit = 1; edit <= 115; edit++) {
            FileEntry rewritten = table.data("data/" + edit).toBuilder()
                    .setRecordCount(1_000_000)
                    .build();
            table.commitAfterReading(
                    table.head().getSnapshotId(),
                    EventsTable.draft(Operation.OVERWRITE, List.of(rewritten), "data/" + (edit - 1))
                            .putSummary(Summaries.QUERY_ID, "a")
                            .putSummary(Summaries.CHANGED_ROWS, "1"));
        }
        table.collect();

        assertThat(points()).contains(good);
    }

    @Test
    void anEnginesSmallEditsOfALargeFileDoNotPushOutALargeStatement() {
        table.append(table.data("data/0").toBuilder().setRecordCount(1_000_000).build());
        long good =
                table.append(table.data(file).toBuilder().setRecordCount(5000).build());
        deleteInSql(table, file);
        for (int edit = 1; edit <= 115; edit++) {
            FileEntry rewritten = table.data("data/" + edit).toBuilder()
                    .setRecordCount(1_000_000)
                    .build();
            table.commitAfterReading(
                    table.head().getSnapshotId(),
                    EventsTable.draft(Operation.OVERWRITE, List.of(rewritten), "data/" + (edit - 1))
                            .setAlias(Long.MAX_VALUE - edit));
        }
        IntStream.range(0, 1100).forEach(_ -> table.append());
        table.collect();

        KnownBug.stillFails("to contain", () -> assertThat(points()).contains(good));
    }

    private static void deleteInSql(EventsTable from, String path) {
        from.commitAfterReading(
                from.head().getSnapshotId(),
                EventsTable.draft(Operation.DELETE, List.of(), path).putSummary(Summaries.QUERY_ID, "a"));
    }

    /** One commit a minute, of which every tenth is a compaction. */
    private void stream(int hours) {
        table.append(table.data(file));
        for (int minute = 1; minute <= hours * 60; minute++) {
            table.memory.advance(Duration.ofMinutes(1));
            if (minute % 10 == 3) {
                String merged = "data/" + minute;
                long id = table.commitAfterReading(
                        table.head().getSnapshotId(),
                        EventsTable.draft(Operation.REPLACE, List.of(table.data(merged)), file));
                fileOfCompaction.put(id, merged);
                file = merged;
            } else {
                table.append();
            }
        }
    }

    private List<Long> points() {
        return table.catalog.tables().describe(table.ref).getRestorePointsList();
    }

    private Snapshot snapshot(long id) {
        return table.catalog.tables().snapshot(table.ref, id);
    }
}
