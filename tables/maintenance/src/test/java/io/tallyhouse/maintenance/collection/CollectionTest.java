package io.tallyhouse.maintenance.collection;

import static io.tallyhouse.maintenance.Warehouse.GRACE;
import static io.tallyhouse.maintenance.Warehouse.KEEP_HEAD_ONLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.TestWorker;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CollectionTest {
    private static final byte[] BYTES = {1, 2, 3};

    private final Warehouse warehouse = new Warehouse();
    private final StockTable table = warehouse.createTable(KEEP_HEAD_ONLY);

    @Test
    void aRenameLosesNoFile() {
        table.append(1);
        table.rename("clicks");
        table.append(2);
        warehouse.collectForDays();

        assertThat(table.head().getFloor()).isEqualTo(2);
        assertThat(table.ids()).containsExactly(1L, 2L);
    }

    @Test
    void aPinKeepsItsOwnFilesAndNoOthers() {
        FileEntry pinned = table.append(1);
        Pin pin = warehouse.catalog.pins().pin(table.ref, OptionalLong.empty(), Duration.ofHours(1));
        table.remove(pinned);
        table.remove(table.append(2));
        FileEntry live = table.append(3);
        warehouse.collect();

        assertThat(table.ids(1)).containsExactly(1L);
        assertThat(table.stored()).containsExactly(pinned.getPath(), live.getPath());

        warehouse.catalog.pins().release(table.id, pin.getNumber());
        warehouse.collect();
        assertThat(table.stored()).containsExactly(live.getPath());
    }

    @Test
    void droppingATagDuringExpiryLeavesEveryRetainedSnapshotReadable() {
        StockTable tagged = warehouse.createTable(Map.of("history.expire.max-snapshots-to-keep", "3"));
        FileEntry first = tagged.append(1);
        FileEntry second = tagged.append(2);
        tagged.alter(definition -> definition.putTags("release", 2));
        tagged.remove(first);
        tagged.remove(tagged.append(3));
        tagged.append(4);
        tagged.remove(second);
        var untagged = warehouse.worker.calls.once(
                "before deleteAll", () -> tagged.alter(definition -> definition.removeTags("release")));
        warehouse.collect();

        assertThat(untagged).isTrue();
        assertThat(List.of(tagged.ids(5), tagged.ids(6), tagged.ids(7)))
                .containsExactly(List.of(2L), List.of(2L, 4L), List.of(4L));
        assertThat(tagged.stored()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void keepsTheFilesOfExactlyTheRetainedSnapshots(int kept) {
        StockTable rewritten = warehouse.createTable(Map.of("history.expire.max-snapshots-to-keep", "" + kept));
        FileEntry last = rewritten.append(0);
        for (long id = 1; id < 6; id++) {
            FileEntry next = rewritten.writer.data(List.of(rewritten.row(id, "eu")));
            rewritten.commit(Operation.OVERWRITE, List.of(next), List.of(last));
            last = next;
        }
        warehouse.collect();

        assertThat(rewritten.stored()).hasSize(kept);
        assertThat(rewritten.ids(7L - kept)).containsExactly(6L - kept);
    }

    @Test
    void aCollectorStoppedAtAnyStepLeavesExactlyWhatIsReachable() {
        int step = 0;
        while (stopAtStep(++step)) {
            assertThat(step).isLessThan(500);
        }
        assertThat(step).isGreaterThan(30);
    }

    /** Returns false if the work was over before that step. */
    private static boolean stopAtStep(int step) {
        Warehouse warehouse = new Warehouse();
        StockTable live = warehouse.createTable(KEEP_HEAD_ONLY);
        StockTable dropped = warehouse.createTable(KEEP_HEAD_ONLY);
        for (StockTable each : List.of(live, dropped)) {
            each.append(each.writer.bytes(BYTES, 1));
            each.remove(each.append(each.writer.bytes(BYTES, 1)));
            each.writer.bytes(BYTES, 1);
        }
        dropped.drop();
        AtomicInteger events = new AtomicInteger();
        warehouse.worker.calls.onAny(event -> {
            if (!event.endsWith("claim") && events.incrementAndGet() == step) {
                throw Failure.UNAVAILABLE.because("stopped");
            }
        });
        try {
            warehouse.collectForDays();
            return false;
        } catch (RequestException stopped) {
            assertThat(stopped).hasMessage("stopped");
        }
        warehouse.collectForDays();

        assertThat(warehouse.store.keys()).as("after step %d", step).hasSize(1);
        assertThat(live.stored()).isEqualTo(live.livePaths());
        assertThatThrownBy(dropped::head).hasFieldOrPropertyWithValue("failure", Failure.NO_SUCH_TABLE);
        return true;
    }

    @Test
    void ridesOutAStoreThatRefusesDeletes() {
        table.remove(table.append(1));
        warehouse.worker.calls.on("before deleteAll", () -> {
            throw Failure.UNAVAILABLE.because("the store is down");
        });
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(warehouse::collect).hasMessage("the store is down");
            warehouse.advance(TestWorker.LEASE);
        }
        warehouse.worker.calls.clear();
        warehouse.collect();

        assertThat(table.stored()).isEmpty();
        assertThat(warehouse.worker.counted("collection.deleted.objects", "kind", "doomed"))
                .isEqualTo(1);
    }

    @Test
    void deletesInLargeBatches() {
        List<FileEntry> files = IntStream.range(0, 12_000)
                .mapToObj(_ -> table.writer.bytes(BYTES, 1))
                .toList();
        table.commit(Operation.APPEND, files, List.of());
        table.commit(Operation.DELETE, List.of(), files);
        AtomicInteger deletes = warehouse.worker.calls.count("before deleteAll");
        warehouse.collect();

        assertThat(table.stored()).isEmpty();
        assertThat(deletes).hasValueBetween(2, 12_000 / 256 + 1);
    }

    @Test
    void aPausedCollectorSparesANewFileAtTheSamePath() {
        FileEntry old = table.append(table.writer.bytes("data/same", BYTES, 1));
        table.remove(old);
        warehouse.memory.tidy();
        var paused = warehouse.worker.calls.once("before deleteAll", () -> {
            warehouse.advance(TestWorker.LEASE);
            assertThat(warehouse.newWorker().step(Chore.COLLECT)).isTrue();
            table.append(table.writer.bytes("data/same", BYTES, 1));
        });
        warehouse.collectForDays();

        assertThat(paused).isTrue();
        assertThat(table.stored()).containsExactly("data/same").isEqualTo(table.livePaths());
        assertThat(warehouse.worker.problems()).isEmpty();
    }

    @Test
    void sweepsOrphansAndAbandonedPartsOnlyAfterTheGraceTime() {
        FileEntry committed = table.append(1);
        table.writer.bytes("data/orphan", BYTES, 1);
        table.writer.bytes("uploads/abandoned/00001", BYTES, 1);
        warehouse.advance(GRACE.minusHours(1));
        warehouse.collect();
        assertThat(table.stored()).hasSize(3);

        FileEntry young = table.writer.bytes(BYTES, 1);
        warehouse.advance(Duration.ofHours(2));
        warehouse.collect();
        assertThat(table.stored()).containsExactly(committed.getPath(), young.getPath());

        warehouse.collectForDays();
        assertThat(table.stored()).containsExactly(committed.getPath());
    }

    @Test
    void aFastClockMakesNoUploadAnOrphan() {
        StockTable table = warehouse.createTable(Map.of());
        table.append(1);
        warehouse.advance(Warehouse.GRACE);
        FileEntry upload = table.writer.data(List.of(table.row(2L, "eu")));
        warehouse.worker.doubted = Duration.ofDays(30);
        warehouse.memory.groups().cutPower(Duration.ofDays(30));
        warehouse.advance(Duration.ofDays(1));

        warehouse.collect();

        table.append(upload);
        assertThat(table.ids()).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"before raiseFence", "after raiseFence", "after unknownKeys", "after finishSweep"})
    void aCommitStalledPastTheGraceTimeIsRefusedOrKeepsItsFile(String moment) {
        FileEntry stalled = table.writer.bytes(BYTES, 1);
        warehouse.advance(GRACE.plusHours(1));
        var tried = warehouse.worker.calls.once(moment, () -> {
            try {
                table.append(stalled);
            } catch (RequestException refused) {
                assertThat(refused.failure()).isEqualTo(Failure.INVALID);
            }
        });
        warehouse.collect();

        assertThat(tried).isTrue();
        assertThat(table.stored()).isEqualTo(table.livePaths()).hasSize(moment.startsWith("before") ? 1 : 0);
    }

    @Test
    void theFilesOfATableWhoseCreationARebuildLostGoOnlyOnAnOperatorsWord() {
        Runnable rebuild = warehouse.memory.groups().saveForRebuild(Warehouse.SHARD);
        StockTable lost = warehouse.createTable(KEEP_HEAD_ONLY);
        lost.append(1);
        assertThatThrownBy(() -> warehouse.worker.audit.eraseLeaked(lost.id.toString()))
                .hasMessageContaining("have not leaked");
        rebuild.run();
        warehouse.collectForDays();
        assertThat(lost.stored()).hasSize(1);

        warehouse.worker.audit.eraseLeaked(lost.id.toString());

        assertThat(lost.stored()).isEmpty();
    }

    @Test
    void aCommitWhoseCheckedFileIsThenCollectedIsRefused() {
        FileEntry file = table.append(1);
        table.remove(file);
        var stalled = warehouse.gatewayCalls.once("after statAll", warehouse::collect);

        assertThatThrownBy(() -> table.append(file)).hasFieldOrPropertyWithValue("failure", Failure.INVALID);
        assertThat(stalled).isTrue();
        assertThat(table.stored()).isEmpty();
        assertThat(table.livePaths()).isEmpty();
    }
}
