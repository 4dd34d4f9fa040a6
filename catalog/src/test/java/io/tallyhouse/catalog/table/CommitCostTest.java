package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.draft;
import static io.tallyhouse.catalog.table.EventsTable.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.replication.MemoryRows;
import io.tallyhouse.runtime.Settings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** The rule that every change must keep: a request costs what it changes or returns. */
final class CommitCostTest {
    private static final int MANY = 100_000;
    private static final Map<String, String> KEEP_ALL = EventsTable.keepingLast(1_000_000);

    /** Past 16,384, so that counters take three bytes in both tables that are compared. */
    private static final int FEW = 17_000;

    /** A commit's cost goes round with the open chunk, which is sealed after this many. */
    private static final int CYCLE = 256;

    @Test
    void otherTablesDoNotChangeWhatACommitCosts() {
        EventsTable twin = new EventsTable(KEEP_ALL);
        appendMany(twin, 200);
        MemoryRows.Cost alone = costOfCommit(twin, "a");

        EventsTable table = new EventsTable(KEEP_ALL);
        appendMany(table, 200);
        DefinitionChange wide = wideDefinition();
        for (int each = 0; each < MANY; each++) {
            table.memory.createTable(1 + each % 3, wide);
            table.memory.drop(table.memory.createTable(1 + each % 3, wide).id());
        }
        MemoryRows.Cost crowded = costOfCommit(table, "b");

        assertThat(crowded).isEqualTo(alone);
        assertThat(alone.seeks()).isZero();
        assertThat(alone.keysRead()).isLessThanOrEqualTo(6);
        assertThat(alone.keysWritten()).isLessThanOrEqualTo(8);
    }

    @Test
    void aTablesHistoryDoesNotChangeWhatACommitCosts() {
        EventsTable table = new EventsTable(KEEP_ALL);
        appendMany(table, FEW);
        List<MemoryRows.Cost> young = costsOfACycle(table, "a");

        appendMany(table, Math.ceilDiv(MANY - FEW, CYCLE) * CYCLE);

        assertThat(costsOfACycle(table, "b")).isEqualTo(young);
    }

    @Test
    void anAppendWritesOneRowBesidesTheTablesOwnAndTheCensus() {
        EventsTable table = new EventsTable(KEEP_ALL);
        appendMany(table, 10);
        Commit.Builder commit = Commit.newBuilder()
                .addKeys(key(EventsTable.timedKey(table.memory.groups().clock().millis(), 1)))
                .addSnapshots(draft(Operation.APPEND, List.of(table.data("a", 1, 0, 9), table.data("b", 2, 0, 9))));
        assertThat(costOf(table, () -> table.commit(commit)).keysWritten()).isEqualTo(3);
    }

    @Test
    void aLargeCommitWritesRowsByTheChunk() {
        EventsTable table = new EventsTable(KEEP_ALL);
        FileEntry[] files = IntStream.range(0, 300)
                .mapToObj(each -> table.data("f" + each, each % 5, 0, 9))
                .toArray(FileEntry[]::new);
        assertThat(costOf(table, () -> table.append(files)).keysWritten()).isLessThan(30);
    }

    @Test
    void listingAnOldDaySkipsTheLatestAppends() {
        EventsTable table = new EventsTable(KEEP_ALL);
        table.append(table.data("old", 0, 0, 9));
        appendMany(table, CYCLE + 200);
        FileScan.Builder scan =
                FileScan.newBuilder().setFilterJson(ExpressionParser.toJson(Expressions.equal("day", 0)));
        MemoryRows.Cost cost = costOf(table, () -> assertThat(table.files(scan)).hasSize(1));
        assertThat(cost.keysRead() + cost.seeks()).isLessThan(20);
    }

    @Test
    void listingAPinnedSnapshotSkipsWhatWasRemovedBeforeIt() {
        EventsTable table = new EventsTable(KEEP_ALL);
        long pinned = 0;
        for (int each = 0; each < 2_000; each++) {
            pinned = table.append(table.data("gone-" + each));
            table.commitAfterReading(pinned, draft(Operation.DELETE, List.of(), "gone-" + each));
        }
        long snapshotId = pinned;
        MemoryRows.Cost cost =
                costOf(table, () -> assertThat(table.paths(snapshotId)).containsExactly("gone-1999"));
        assertThat(cost.keysRead() + cost.seeks()).isLessThan(20);
    }

    @Test
    void aDropCostsTheSameWhateverTheTableHolds() {
        MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
        EventsTable small = new EventsTable(memory, KEEP_ALL);
        EventsTable large = new EventsTable(memory, KEEP_ALL);
        appendMany(small, 2);
        appendMany(large, 5_000);
        // A drop moves a table in the queue for tidying, unless it is due there already, which only makes it cheaper.
        memory.tidy();
        EventsTable untidy = new EventsTable(memory, KEEP_ALL);
        appendMany(untidy, 5_000);
        MemoryRows.Cost ofUntidy = costOf(untidy, () -> memory.drop(untidy.id));

        MemoryRows.Cost ofSmall = costOf(small, () -> memory.drop(small.id));
        MemoryRows.Cost ofLarge = costOf(large, () -> memory.drop(large.id));

        assertThat(ofLarge.keysRead()).isEqualTo(ofSmall.keysRead());
        assertThat(ofLarge.keysWritten()).isEqualTo(ofSmall.keysWritten());
        assertThat(ofLarge.seeks()).isZero();
        assertThat(ofUntidy.keysRead()).isLessThanOrEqualTo(ofSmall.keysRead());
        assertThat(ofUntidy.keysWritten()).isLessThanOrEqualTo(ofSmall.keysWritten());
        assertThat(ofUntidy.seeks()).isZero();
    }

    @Test
    void listingRecentDaysSkipsOldDaysAndRemovedFiles() {
        EventsTable table = new EventsTable(KEEP_ALL);
        for (int day = 0; day < 2_000; day++) {
            table.append(table.data("day-" + day, day, 0, 9));
            long head = table.append(table.data("gone-" + day, 1_999, 0, 9));
            table.commitAfterReading(head, draft(Operation.DELETE, List.of(), "gone-" + day));
        }
        String lastDays = ExpressionParser.toJson(Expressions.greaterThanOrEqual("day", 1_997));

        MemoryRows.Cost cost = costOf(
                table,
                () -> assertThat(table.files(FileScan.newBuilder().setFilterJson(lastDays)))
                        .hasSize(3));

        assertThat(cost.keysRead() + cost.seeks()).isLessThan(20);
    }

    @Test
    void lookingForDueWorkSkipsIdleTables() {
        MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
        EventsTable last = null;
        for (int each = 0; each < 2_000; each++) {
            last = new EventsTable(memory, Map.of());
            appendMany(last, 2);
        }

        MemoryRows.Cost first = costOf(last, () -> assertThat(memory.tidyOnce()).isFalse());
        MemoryRows.Cost later = costOf(last, () -> assertThat(memory.tidyOnce()).isFalse());

        assertThat(first.keysRead() + first.seeks()).as("of every queue").isLessThan(20);
        assertThat(later.keysRead() + later.seeks()).isLessThan(3);
    }

    private static MemoryRows.Cost costOfCommit(EventsTable table, String name) {
        FileEntry file = table.data(name);
        return costOf(
                table,
                () -> table.commit(
                        Commit.newBuilder().addKeys(key(name)).addSnapshots(draft(Operation.APPEND, List.of(file)))));
    }

    /** Of the second of two cycles, so that the commit which seals reads only files that are named alike. */
    private static List<MemoryRows.Cost> costsOfACycle(EventsTable table, String name) {
        return IntStream.range(0, 2 * CYCLE)
                .mapToObj(each -> costOfCommit(table, name + each))
                .toList()
                .subList(CYCLE, 2 * CYCLE);
    }

    private static MemoryRows.Cost costOf(EventsTable table, Runnable request) {
        MemoryRows rows = table.memory.groups().rows(1);
        rows.resetCost();
        request.run();
        return rows.cost();
    }

    private static void appendMany(EventsTable table, int commits) {
        long first = table.head().getSnapshotId();
        for (int each = 0; each < commits; each++) {
            table.append(table.data("file-" + (first + each)));
        }
    }

    private static DefinitionChange wideDefinition() {
        Schema schema = new Schema(IntStream.rangeClosed(1, 70)
                .mapToObj(id -> Types.NestedField.optional(id, "c" + id, Types.LongType.get()))
                .toList());
        return Definitions.first(schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of());
    }
}
