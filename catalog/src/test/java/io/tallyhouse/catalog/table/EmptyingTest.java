package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.ColumnStatistics;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionRemoval;
import io.tallyhouse.replication.MemoryRows;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

/** Removing all of a large table's files. {@link LongHistoryTest} checks the listings that follow against a model. */
final class EmptyingTest {
    private final EventsTable table = new EventsTable(EventsTable.keepingLast(100));

    @Test
    void neitherItNorTheNextRequestsCostMoreInALargerTable() {
        long read = fill("f", 10_000, 3);
        MemoryRows rows = table.memory.groups().rows(1);
        rows.resetCost();

        table.empty(read);
        long head = table.append(table.data("next"));

        assertThat(table.paths(head)).containsExactly("next");
        assertThat(rows.cost().keysRead() + rows.cost().keysWritten()).isLessThan(200);
    }

    @Test
    void aDeleteOfWholePartitionsCostsAsLittle() {
        Commit commit = Commit.newBuilder()
                .setReadSnapshotId(fill("f", 2_000, 2))
                .addSnapshots(draft(Operation.DELETE, List.of()))
                .build();
        MemoryRows rows = table.memory.groups().rows(1);
        rows.resetCost();

        String firstDay = ExpressionParser.toJson(Expressions.equal("day", 0));
        table.catalog.commits().removePartitions(table.ref, new PartitionRemoval(commit, firstDay, 0));

        assertThat(table.head().getTotals().getDataFiles()).isEqualTo(1_000);
        KnownBug.stillFails(
                "keys read",
                () -> assertThat(rows.cost().keysRead()).as("keys read").isLessThan(200));
    }

    @Test
    void itConflictsOnlyWithRemovalsOfItsOwnFiles() {
        long read = fill("f", 600, 3);
        long later = table.append(table.data("later"), table.data("kept"));
        table.commitAfterReading(later, draft(Operation.DELETE, List.of(), "later"));
        table.empty(read);

        assertThat(table.paths(table.head().getSnapshotId())).containsExactly("kept");
        assertRefused(Failure.CONFLICT, "was removed", () -> table.empty(later));
        assertRefused(
                Failure.CONFLICT,
                "not in the table",
                () -> table.commitAfterReading(read, draft(Operation.REPLACE, List.of(), "f5")));
    }

    @Test
    void anyNumberOfLaterFilesMayHaveGoneMeanwhile() {
        long read = fill("f", 600, 3);
        table.commitAfterReading(
                fill("later", 5_200, 1),
                draft(
                        Operation.DELETE,
                        List.of(),
                        IntStream.range(1, 5_200)
                                .mapToObj(file -> "later" + file)
                                .toArray(String[]::new)));

        table.empty(read);

        assertThat(table.paths(table.head().getSnapshotId())).containsExactly("later0");
    }

    @Test
    void noStatisticCountsItsFiles() {
        table.empty(fill("f", 600, 3));
        table.append(table.data("next", 1, 20, 30));
        assertThat(amounts().getCountedFiles()).isZero();

        table.memory.tidy();

        assertThat(List.of(amounts().getCountedFiles(), amounts().getNullCount()))
                .containsOnly(1L);
        assertThat(amounts().getLower().byteAt(0)).isEqualTo((byte) 20);
    }

    @Test
    void aRestoreBeforeTheMarkingKeepsItsFiles() {
        long read = fill("f", 600, 3);
        table.empty(read);
        long restored =
                table.catalog.commits().restore(table.ref, read, List.of()).getSnapshotId();
        expireAllButTheHead();

        assertThat(table.head().getFloor()).isGreaterThan(restored);
        assertThat(table.paths(table.head().getSnapshotId()))
                .hasSize(600)
                .containsExactlyInAnyOrderElementsOf(table.storedPaths());
        assertThat(amounts().getCountedFiles()).isEqualTo(600);
    }

    @Test
    void itsFilesAreCollectedEvenIfItsSnapshotExpiresBeforeTheMarking() {
        table.empty(fill("f", 2_000, 2_000));
        expireAllButTheHead();

        assertThat(table.storedPaths()).isEmpty();
        assertThat(table.memory.census(1).getRemovedFiles()).isZero();
    }

    @Test
    void aListingOfItsRemovalsGoesByPagesThroughEarlierOnes() {
        table.empty(fill("earlier", 3_000, 3_000));
        table.memory.tidy();
        long read = fill("f", 600, 3);
        table.empty(read);
        table.memory.groups().setKeyBudget(2_000);

        assertThat(table.changes(ChangeScan.Direction.REMOVED, read, read + 1, 250))
                .map(FileEntry::getPath)
                .isEqualTo(IntStream.range(0, 600).mapToObj(file -> "f" + file).toList());
    }

    private long fill(String prefix, int files, int days) {
        for (int first = 0; first < files; first += 200) {
            table.append(IntStream.range(first, first + 200)
                    .mapToObj(file -> table.data(prefix + file, file % days, 0, 9))
                    .toArray(FileEntry[]::new));
        }
        return table.head().getSnapshotId();
    }

    private void expireAllButTheHead() {
        table.memory.advance(Duration.ofDays(30));
        IntStream.range(0, 200).forEach(_ -> table.append());
        table.collect();
        table.memory.advance(Duration.ofDays(30));
        table.collect();
    }

    private ColumnStatistics amounts() {
        return table.catalog.tables().statistics(table.ref).getColumnsList().getFirst();
    }
}
