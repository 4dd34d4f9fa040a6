package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.SnapshotDraft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ConflictsTest {
    private final EventsTable table = new EventsTable(Map.of());

    @ParameterizedTest
    @ValueSource(strings = {"named", "unnamed", "equality"})
    void anUpdateThatNamesNoDataFileLosesToALaterDeleteInItsPartition(String later) {
        long read = table.append(table.data("a"), table.data("b"));
        table.commitAfterReading(
                read,
                draft(
                        Operation.DELETE,
                        List.of(
                                later.equals("equality")
                                        ? table.equalityDeletes("later", 1)
                                        : table.positionDeletes("later", 1, later.equals("named") ? "a" : ""))));

        assertRefused(Failure.CONFLICT, "were deleted", () -> table.commit(update(read)));
        assertThat(table.memory.byEarlierRules(() -> table.commit(update(read))))
                .as("a command that an earlier release logged keeps its outcome")
                .isEqualTo(3);
    }

    @Test
    void anUpdateThatNamesNoDataFileLandsOverDeletesElsewhere() {
        long read = table.append(table.data("a"), table.data("b", 2, 0, 9));
        table.commitAfterReading(read, draft(Operation.DELETE, List.of(table.positionDeletes("later", 2, ""))));

        assertThat(table.commit(update(read))).isEqualTo(3);
    }

    @Test
    void anUpdateThatNamesNoDataFileLosesToRowsThatCameBack() {
        table.append(table.data("a"), table.data("b"));
        long read = table.commitAfterReading(1, draft(Operation.DELETE, List.of(table.equalityDeletes("e", 1))));
        table.commitAfterReading(read, draft(Operation.DELETE, List.of(), "e"));

        assertRefused(Failure.CONFLICT, "brought back", () -> table.commit(update(read)));
    }

    @ParameterizedTest
    @CsvSource({"REPLACE, 1, false", "OVERWRITE, 1, false", "OVERWRITE, 1, true", "REPLACE, 0, false"})
    void aDeleteByKeyLosesToACommitThatMovedRowsToAnotherSpec(Operation operation, int specId, boolean byPosition) {
        long read = table.append(table.data("a"));
        List<FileEntry> moved = new ArrayList<>(
                List.of(table.data("moved").toBuilder().setSpecId(specId).build()));
        if (byPosition) {
            moved.add(table.positionDeletes("former", 1, "a"));
        }
        table.commitAfterReading(read, byPosition ? draft(operation, moved) : draft(operation, moved, "a"));
        Runnable delete =
                () -> table.commitAfterReading(read, draft(Operation.DELETE, List.of(table.equalityDeletes("e", 1))));

        if (specId == 0) {
            delete.run();
            assertThat(table.paths(3)).containsExactly("e", "moved");
        } else {
            assertRefused(Failure.CONFLICT, "another partition spec", delete);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "0, false"})
    void aDeleteByKeyLosesToARestoreThatMovedRowsToAnotherSpec(int specId, boolean byPosition) {
        table.append(table.data("a"));
        if (specId != 0) {
            addSpec(specId);
        }
        FileEntry moved = table.data("moved").toBuilder().setSpecId(specId).build();
        long read = table.commitAfterReading(
                1,
                byPosition
                        ? draft(Operation.OVERWRITE, List.of(moved, table.positionDeletes("former", 1, "a")))
                        : draft(Operation.OVERWRITE, List.of(moved), "a"));
        FileEntry deletes =
                table.equalityDeletes("e", 1).toBuilder().setSpecId(specId).build();
        long restored = table.catalog.commits().restore(table.ref, 1, List.of()).getSnapshotId();
        Runnable delete = () -> table.commitAfterReading(read, draft(Operation.DELETE, List.of(deletes)));

        if (specId == 0) {
            delete.run();
        } else {
            assertRefused(Failure.CONFLICT, "another partition spec", delete);
            table.commitAfterReading(restored, draft(Operation.DELETE, List.of(table.equalityDeletes("e", 1))));
        }
        assertThat(table.paths(4)).containsExactlyInAnyOrder("a", "e");
    }

    @Test
    void aDeleteOfAWholeFileLosesToARestoreOfItsRows() {
        table.append(table.data("a"));
        long read = table.commitAfterReading(1, draft(Operation.DELETE, List.of(table.positionDeletes("p", 1, "a"))));
        table.catalog.commits().restore(table.ref, 1, List.of());
        SnapshotDraft.Builder delete = draft(Operation.DELETE, List.of(), "a");

        assertRefused(Failure.CONFLICT, "brought back", () -> table.commitAfterReading(read, delete));
        assertThat(table.memory.byEarlierRules(() -> table.commitAfterReading(read, delete)))
                .as("a command that an earlier release logged keeps its outcome")
                .isEqualTo(4);
    }

    @Test
    void aReservationWaitsForAReplaceThatHasBegunToLand() {
        List<FileEntry> files =
                IntStream.range(0, 600).mapToObj(each -> table.data("f" + each)).toList();
        long read = table.append(files.toArray(FileEntry[]::new));
        WatchedCatalog node = new WatchedCatalog(table.memory);
        List<Pin> pins = new ArrayList<>();
        // By then, each of its three parts has been checked.
        int[] steps = {0};
        node.beforeEach(command -> {
            if (command.hasAdvanceStage() && ++steps[0] == 4) {
                pins.add(table.catalog.pins().reserve(table.ref, Duration.ofMinutes(1)));
            }
        });
        Commit replace = Commit.newBuilder()
                .setReadSnapshotId(read)
                .addSnapshots(draft(
                        Operation.REPLACE,
                        List.of(table.data("merged")),
                        files.stream().map(FileEntry::getPath).toArray(String[]::new)))
                .build();
        long replaced = node.catalog.commits().commit(table.ref, replace).getSnapshotId();

        assertThat(pins).map(pin -> pin.getSnapshot().getId()).containsExactly(replaced);
    }

    @Test
    void whatAnEarlierReleaseCommittedMayHaveBeenAnEdit() {
        EventsTable old = EventsTable.ofEarlierRelease(Map.of(), earlier -> {
            earlier.append(earlier.data("a"));
            earlier.append(earlier.data("b"));
        });

        for (int commits = 0; commits < 2; commits++) {
            assertThat(overlaps(old, 1)).isTrue();
            assertThat(overlaps(old, 2)).isFalse();
            assertRefused(Failure.CONFLICT, "edited", () -> old.commit(appendUneditedSince(1)));
            old.append();
        }
        assertThat(old.commit(appendUneditedSince(2))).isEqualTo(5);
    }

    @Test
    void editsOverlapAFilterOnAnExpiredSnapshotOfFormerColumns() {
        EventsTable brief = new EventsTable(EventsTable.keepingLast(1));
        brief.append(brief.data("a"));
        brief.commitAfterReading(1, draft(Operation.OVERWRITE, List.of(brief.data("b")), "a"));
        brief.redefine(next -> next.setRedefinedAfterSnapshot(1));

        assertThat(overlaps(brief, 1)).isTrue();
    }

    private void addSpec(int specId) {
        Definition present = table.catalog.tables().describe(table.ref).getDefinition();
        PartitionSpec spec = PartitionSpec.builderFor(EventsTable.SCHEMA)
                .withSpecId(specId)
                .identity("day", "date")
                .build();
        table.commit(Commit.newBuilder()
                .setDefinitionVersion(present.getVersion())
                .setDefinitionChange(DefinitionChange.newBuilder()
                        .setNext(present.toBuilder().addSpecIds(specId))
                        .addAddedParts(Definitions.part(spec))));
    }

    private static boolean overlaps(EventsTable table, long after) {
        FileScan read = FileScan.newBuilder()
                .setSnapshotId(after)
                .setFilterJson("{\"type\": \"eq\", \"term\": \"amount\", \"value\": 1}")
                .build();
        return table.catalog.tables().editsAfter(table.ref, read).getOverlaps();
    }

    private static Commit.Builder appendUneditedSince(long snapshotId) {
        return Commit.newBuilder().setUneditedSince(snapshotId).addSnapshots(draft(Operation.APPEND, List.of()));
    }

    private Commit.Builder update(long read) {
        return Commit.newBuilder()
                .setReadSnapshotId(read)
                .addSnapshots(draft(
                        Operation.OVERWRITE, List.of(table.data("updated"), table.positionDeletes("former", 1, ""))));
    }
}
