package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Tables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table of three snapshots, whose shard loses the five after them. */
final class RebuiltShardTest {
    private final EventsTable table = new EventsTable(EventsTable.keepingLast(4));
    private final Tables tables = table.catalog.tables();
    private Runnable rebuild;

    @BeforeEach
    void loseCommits() {
        Stream.of("a", "b", "c").forEach(path -> table.append(table.data("data/" + path)));
        rebuild = table.memory.groups().saveForRebuild(1);
        IntStream.range(0, 5).forEach(_ -> table.append());
        table.memory.advance(Duration.ofMinutes(1));
        rebuild.run();
    }

    @Test
    void noIdIsIssuedTwiceHoweverOftenItIsRebuiltAndFromWhicheverCopy() {
        Random random = new Random(1);
        List<Runnable> copies = new ArrayList<>(List.of(rebuild));
        List<Long> snapshots = new ArrayList<>(List.of(8L));
        List<Long> pins = new ArrayList<>();
        List<Long> versions = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            snapshots.add(table.append());
            pins.add(table.catalog
                    .pins()
                    .pin(table.ref, OptionalLong.empty(), Duration.ofMinutes(1))
                    .getNumber());
            copies.add(table.memory.groups().saveForRebuild(1));
            snapshots.add(table.append());
            table.redefine(next -> next.putProperties("at", snapshots.getLast().toString()));
            versions.add(table.head().getDefinitionVersion());
            table.memory.advance(Duration.ofSeconds(20));
            copies.get(random.nextInt(copies.size())).run();
        }

        assertThat(List.of(snapshots, pins, versions))
                .allSatisfy(ids -> assertThat(ids).isSorted().doesNotHaveDuplicates());
    }

    @Test
    void norAfterABackupThatPassesForAPowerCut() {
        Runnable restore = table.memory.groups().saveBackup(1);
        long lost = table.append();
        table.memory.advance(Duration.ofHours(1));
        restore.run();

        long next = table.append();

        KnownBug.stillFails(
                "the next snapshot's id",
                () -> assertThat(next).as("the next snapshot's id").isGreaterThan(lost));
    }

    @Test
    void aLostSnapshotStaysUnknownOnceTheHeadHasPassedIt() {
        assertThat(table.head().getSnapshotId()).isEqualTo(3);
        table.append();

        assertRefused(Failure.NOT_FOUND, "no snapshot 6", () -> tables.snapshot(table.ref, 6));
        assertRefused(Failure.NOT_FOUND, "no snapshot 6", () -> table.paths(6));
        assertRefused(Failure.NOT_FOUND, "no snapshot 6", () -> table.redefine(next -> next.putTags("lost", 6)));
        assertRefused(
                Failure.CONFLICT,
                "rebuilt",
                () -> table.commitAfterReading(6, EventsTable.draft(Operation.DELETE, List.of(), "data/a")));
        assertRefused(
                Failure.CONFLICT,
                "rebuilt",
                () -> table.commit(Commit.newBuilder()
                        .setLayoutVersion(2)
                        .addSnapshots(EventsTable.draft(Operation.APPEND, List.of()))));
    }

    @Test
    void retentionCountsSnapshotsAndCollectsAcrossTheGap() {
        long removal = table.commitAfterReading(3, EventsTable.draft(Operation.DELETE, List.of(), "data/a"));
        table.memory.advance(Duration.ofSeconds(1));
        long next = table.append();
        table.collect();

        assertThat(retained()).containsExactly(2L, 3L, removal, next);
        assertThat(table.memory.census(1).getRetainedSnapshots()).isEqualTo(4);
        assertThat(table.paths(3)).containsExactlyInAnyOrder("data/a", "data/b", "data/c");
        assertThat(tables.snapshotAt(
                                table.ref, tables.snapshot(table.ref, removal).getTimestampMs() - 1)
                        .getId())
                .isEqualTo(3);

        table.memory.advance(Duration.ofDays(8));
        table.collect();
        assertThat(retained()).containsExactly(next);
        assertThat(table.storedPaths()).containsExactlyInAnyOrder("data/b", "data/c");
        assertThat(table.memory.census(1).getRetainedSnapshots()).isEqualTo(1);
        assertThat(table.memory.census(1).getExpiredSnapshots()).isZero();
    }

    @Test
    void theRenumberedDefinitionOutlivesItsSuccessorsArrival() {
        Definition renumbered = tables.describe(table.ref).getDefinition();
        table.redefine(next -> next.putProperties("owner", "ann"));

        assertThat(tables.definition(table.id, renumbered.getVersion())).isEqualTo(renumbered);
        assertThat(tables.describe(table.ref).getDefinition().getPropertiesMap())
                .containsEntry("owner", "ann");
    }

    @Test
    void theFilesOfLostCommitsOutlastAWholeGracePeriodAfterTheRebuild() {
        table.data("data/lost");
        table.memory.advance(Duration.ofDays(30));
        rebuild.run();
        long writtenAtMs = table.memory
                .store()
                .stat(TablePaths.key(table.id, "data/lost"))
                .orElseThrow()
                .writtenAtMs();

        assertThat(table.catalog.upkeep().raiseFence(table.id, Long.MAX_VALUE).beforeMs())
                .isLessThan(writtenAtMs);
        table.memory.advance(Duration.ofDays(4));
        assertThat(table.catalog.upkeep().raiseFence(table.id, Long.MAX_VALUE).beforeMs())
                .isGreaterThan(writtenAtMs);
    }

    @Test
    void aNewTableCountsFromOne() {
        assertThat(new EventsTable(table.memory, Map.of()).append()).isEqualTo(1);
    }

    private List<Long> retained() {
        return tables.snapshots(table.ref, 0, 100).stream().map(Snapshot::getId).toList();
    }
}
