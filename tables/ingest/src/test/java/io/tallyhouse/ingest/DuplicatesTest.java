package io.tallyhouse.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Deduplication;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.upgrade.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DuplicatesTest {
    private static final Map<String, String> BY_ID = Map.of(Deduplication.KEY, "id", Deduplication.WINDOW, "3600");

    private final Warehouse warehouse = new Warehouse();
    private final StockTable table = warehouse.createTable(BY_ID);

    @AutoClose
    private final Sender sender = new Sender(warehouse);

    @AutoClose
    private final Sender otherNode = new Sender(warehouse);

    @Test
    void oneEventOfEachIdLandsAndAResendGetsItsFirstCounts() {
        assertThat(sender.sendWithKey(table, "a", events(1, 2))).isEqualTo(receipt(1, 2, 0));
        assertThat(otherNode.sendWithKey(table, "b", events(2, 3, 3))).isEqualTo(receipt(2, 1, 2));
        assertThat(sender.sendWithKey(table, "c", events(1, 3))).isEqualTo(receipt(2, 0, 2));

        assertThat(otherNode.sendWithKey(table, "a", events(1, 2))).isEqualTo(receipt(1, 2, 0));
        assertThat(sender.sendWithKey(table, "b", events(2, 3, 3))).isEqualTo(receipt(2, 1, 2));
        assertThat(otherNode.sendWithKey(table, "c", events(1, 3))).isEqualTo(receipt(2, 0, 2));
        assertThat(table.ids()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void textIdsAreComparedExactlyAndEventsWithoutOneAllLand() {
        Schema schema = new Schema(
                NestedField.optional(1, "ID", Types.StringType.get()),
                NestedField.optional(2, "n", Types.LongType.get()));
        StockTable texts = warehouse.createTable(
                schema, PartitionSpec.builderFor(schema).identity("n").build(), BY_ID);

        Receipt first = sender.send(texts, "{'id':'é','n':1}{'id':'É','n':1}{'id':'é','n':2}{'n':1}{'n':1}");

        assertThat(first).isEqualTo(receipt(1, 4, 1));
        assertThat(Sender.rows(texts)).containsExactlyInAnyOrder("é|1", "É|1", "null|1", "null|1");
        assertThat(texts.dataFiles()).hasSize(1);
        assertThat(sender.send(texts, "{'id':'','n':1}{'id':'é','n':1}{'id':'','n':1}{'id':' ','n':1}"))
                .isEqualTo(receipt(2, 3, 1));
    }

    /** The larger post has its ids in several parts of a staged commit. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5000})
    void aNodeThatIsOvertakenLeavesOutWhatTheOtherHasLanded(int count) {
        sender.calls.once("before commit", () -> otherNode.send(table, events(0, count - 1)));

        Receipt overtaken = sender.send(table, events(LongStream.range(0, count).toArray()));

        assertThat(overtaken).isEqualTo(receipt(2, count - 2, 2));
        assertThat(table.ids()).isEqualTo(StockTable.range(0, count));
        assertThat(otherNode.send(table, events(LongStream.range(0, count).toArray())))
                .isEqualTo(receipt(2, 0, count));
    }

    @Test
    void aPostIsRefusedWhileTheClustersLevelCannotKeepIds() {
        warehouse.memory.groups().setLevel(Level.FIVE);

        sender.refuses(table, events(1), "needs level 6");
    }

    @Test
    void anAttemptThatDoesNotLandDropsNothingLater() {
        sender.refuses(table, "{'id':1}{'id':'x'}", "id");
        sender.calls.once("before commit", () -> {
            throw Failure.UNAVAILABLE.because("no leader");
        });
        sender.refuses(table, events(1), "no leader");

        assertThat(sender.send(table, events(1))).isEqualTo(receipt(1, 1, 0));
    }

    @Test
    void idsGoBackWithARestoreAndEndWhenTheTableIsEmptied() {
        sender.send(table, events(1));
        sender.send(table, events(2));
        warehouse.catalog.commits().restore(table.ref, 1, List.of());
        assertThat(sender.send(table, events(1, 2))).isEqualTo(receipt(4, 1, 1));

        table.remove(table.dataFiles().toArray(FileEntry[]::new));
        warehouse.catalog.commits().restore(table.ref, 4, List.of());
        assertThat(sender.send(table, events(1, 2))).isEqualTo(receipt(6, 0, 2));

        table.remove(table.dataFiles().toArray(FileEntry[]::new));
        assertThat(sender.send(table, events(1, 2))).isEqualTo(receipt(8, 2, 0));
        assertThat(table.ids()).containsExactly(1L, 2L);
    }

    @Test
    void aPostThatARestoreOvertakesLandsTheEventsThatWereDiscarded() {
        sender.send(table, events(0));
        sender.send(table, events(1));
        sender.calls.once("before commit", () -> warehouse.catalog.commits().restore(table.ref, 1, List.of()));

        assertThat(sender.send(table, events(1, 2))).isEqualTo(receipt(4, 2, 0));

        sender.calls.once("before commit", () -> table.remove(table.dataFiles().toArray(FileEntry[]::new)));
        assertThat(sender.send(table, events(1))).isEqualTo(receipt(6, 1, 0));
    }

    @Test
    void aPostThatPassesOverTheKeyNeitherChecksIdsNorAddsAny() {
        sender.send(table, events(1));

        assertThat(sender.send(table, Sender.bytes(events(1, 2)), "dedupe=false"))
                .isEqualTo(new Receipt(2, 2));

        assertThat(sender.send(table, events(1, 2))).isEqualTo(receipt(3, 1, 1));
    }

    @Test
    void theIdsOfAPostDoNotMakeItTooLarge() {
        StockTable wide = warehouse.createTable(
                new Schema(IntStream.rangeClosed(1, 30)
                        .mapToObj(id -> NestedField.optional(id, id == 1 ? "id" : "c" + id, Types.LongType.get()))
                        .toList()),
                PartitionSpec.unpartitioned(),
                BY_ID);

        assertThat(sender.send(wide, events(LongStream.range(0, 650_000).toArray()))
                        .rows())
                .isEqualTo(650_000);
    }

    @Test
    void largePostsSweepAsManyOldIdsAsTheyAdd() {
        long rowsBefore = catalogRows();
        for (long first = 0; first < 25_000; first += 5000) {
            warehouse.advance(Duration.ofMinutes(61));
            sender.send(table, events(LongStream.range(first, first + 5000).toArray()));
        }

        assertThat(catalogRows() - rowsBefore).isLessThan(7500);
    }

    @Test
    void anIdCountsThroughCompactionUntilItsWindowEndsAndThenLeavesNoRow() {
        long rowsBefore = catalogRows();
        sender.send(table, events(LongStream.range(0, 3000).toArray()));
        warehouse.advance(Duration.ofMinutes(40));
        sender.send(table, events(LongStream.range(3000, 4000).toArray()));
        warehouse.advance(Duration.ofMinutes(19));
        warehouse.maintain();
        assertThat(sender.send(table, events(0, 3000)).rows()).isZero();

        warehouse.advance(Duration.ofMinutes(2));
        assertThat(sender.send(table, events(0, 3000)).rows()).isOne();
        warehouse.maintain();
        assertThat(catalogRows() - rowsBefore).isBetween(1001L, 1100L);

        warehouse.collectForDays();
        assertThat(catalogRows() - rowsBefore).isLessThan(100);
    }

    @Test
    void aTableWithoutAKeyAsksItsShardNothingMore() {
        StockTable plain = warehouse.createTable(Map.of());
        AtomicInteger lookUps = sender.calls.count("before knownEventIds");

        assertThat(sender.send(plain, events(1, 1))).isEqualTo(new Receipt(1, 2));
        assertThat(lookUps).hasValue(0);
        sender.send(table, events(1, 1));
        assertThat(lookUps).hasValue(1);
    }

    private long catalogRows() {
        return warehouse.memory.rowsOf(table.id);
    }

    private static Receipt receipt(long snapshotId, long rows, long duplicates) {
        return new Receipt(snapshotId, rows + duplicates).withDuplicates(duplicates);
    }

    private static String events(long... ids) {
        return LongStream.of(ids).mapToObj("{'id':%d}"::formatted).collect(Collectors.joining("\n"));
    }
}
