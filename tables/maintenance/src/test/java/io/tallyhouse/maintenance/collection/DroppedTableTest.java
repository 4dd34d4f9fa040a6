package io.tallyhouse.maintenance.collection;

import static io.tallyhouse.maintenance.StockTable.range;
import static io.tallyhouse.maintenance.Warehouse.KEEP_HEAD_ONLY;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.MetadataObject;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.store.StoredObject;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class DroppedTableTest {
    private static final Duration LEASE = Duration.ofHours(2);

    private final Warehouse warehouse = new Warehouse();

    @Test
    void aQueryPinnedForADayReadsAllItsFilesWhateverHappensToTheTable() {
        StockTable table = warehouse.createTable(KEEP_HEAD_ONLY);
        table.appendEach(0, 20);
        table.deleteIds(19);
        Pin pin = warehouse.catalog.pins().pin(table.ref, OptionalLong.empty(), LEASE);
        long pinned = pin.getSnapshot().getId();
        List<String> pinnedPaths = table.livePaths();

        for (int hour = 1; hour <= 24; hour++) {
            switch (hour) {
                case 2 -> table.appendEach(20, 70);
                case 4 -> assertThat(table.livePaths()).as("compacted").hasSize(1);
                case 6 ->
                    table.commit(
                            Operation.OVERWRITE,
                            List.of(table.writer.data(List.of(table.row(99L)))),
                            table.dataFiles());
                case 8 -> assertThat(table.stored()).as("expired and collected").hasSize(pinnedPaths.size() + 1);
                case 10 -> table.rename("clicks");
                case 12 -> table.drop();
                case 14 -> assertThat(table.stored()).containsExactlyInAnyOrderElementsOf(pinnedPaths);
                default -> {}
            }
            warehouse.catalog.pins().renew(table.id, pin.getNumber(), LEASE);
            warehouse.maintain();
            warehouse.advance(Duration.ofHours(1).minusMillis(hour == 24 ? 1 : 0));
            warehouse.maintain();
            assertThat(table.ids(pinned)).as("hour %d", hour).isEqualTo(range(0, 19));
            assertThat(warehouse.worker.problems()).isEmpty();
        }
        warehouse.collectForDays();

        assertNothingIsLeft(table.id);
    }

    @Test
    void noRowIsLeftOfATableThatUsedEveryFeature() {
        StockTable table = warehouse.createTable(Map.of());
        table.appendEach(0, 70);
        table.alter(definition -> definition.putTags("release", 3));
        table.deleteIds(1);
        table.delete(table.writer.positionDeletes(table.scan(1), true));
        warehouse.maintain();
        warehouse.catalog.commits().restore(table.ref, 3, List.of());
        table.evolve(
                StockTable.EVENTS.findField(1), StockTable.EVENTS.findField(2), optional(3, "x", Types.DateType.get()));
        table.partitionBy("region");
        Commit keyed = Commit.newBuilder()
                .addKeys(RequestKey.newBuilder().setKey("batch-1"))
                .addSnapshots(SnapshotDraft.newBuilder()
                        .setWriterId("stream")
                        .addAdd(table.writer.data(List.of(table.row(100L, "us")))))
                .build();
        long head = warehouse.catalog.commits().commit(table.ref, keyed).getSnapshotId();
        warehouse.catalog.pins().pin(table.ref, OptionalLong.of(2), LEASE);
        warehouse.catalog.pins().hold(table.ref, OptionalLong.empty());
        StoredObject list = warehouse.store.put(table.id.keyPrefix() + "rendered/list.avro", new byte[1]);
        RenderingDraft rendering = RenderingDraft.newBuilder()
                .setRendering(Rendering.newBuilder().setSnapshotId(head).setName("list"))
                .addNewObjects(MetadataObject.newBuilder()
                        .setPath("rendered/list.avro")
                        .setWriteId(list.writeId())
                        .setWrittenAtMs(list.writtenAtMs()))
                .build();
        warehouse.catalog.commits().recordRendering(table.id, rendering);
        table.writer.bytes("uploads/abandoned/00001", new byte[1], 1);
        table.rename("clicks");
        table.drop();
        warehouse.collectForDays();

        assertNothingIsLeft(table.id);
    }

    @Test
    void collectingADroppedTableLeavesItsNamesakeAlone() {
        StockTable old = warehouse.createTable(Map.of());
        old.append(1);
        FileEntry late = old.writer.data(List.of(old.row(2L)));
        String name = old.head().getName().getName();
        old.drop();
        StockTable namesake = warehouse.createTable(Map.of());
        namesake.rename(name);
        namesake.append(3);

        assertThatThrownBy(() -> old.append(late)).hasFieldOrPropertyWithValue("failure", Failure.NO_SUCH_TABLE);
        warehouse.collectForDays();

        assertThat(old.stored()).isEmpty();
        assertThat(namesake.ids()).containsExactly(3L);
    }

    @Test
    void aCreateThatArrivesAfterTheTableWasCollectedRevivesNothing() {
        TableId id = new TableId(Warehouse.TENANT, Warehouse.SHARD, 1000);
        long deadlineMs = warehouse.memory.lifecycle().naming(id).logTimeMs() + 10_000;
        DefinitionChange definition =
                Definitions.first(StockTable.EVENTS, PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of());
        Runnable create = () -> warehouse
                .memory
                .lifecycle()
                .create(id, Optional.of(TableName.newBuilder().setName("late").build()), false, definition, deadlineMs);
        create.run();
        warehouse.memory.lifecycle().drop(id, 1, deadlineMs, OptionalLong.empty());
        warehouse.collectForDays();

        assertThatThrownBy(create::run).hasFieldOrPropertyWithValue("failure", Failure.CONFLICT);
        assertNothingIsLeft(id);
    }

    @Test
    void deletingATenantEndsItsPinsAndSaysWhenAllIsGone() {
        StockTable table = warehouse.createTable(Map.of());
        table.append(1);
        table.writer.bytes(new byte[1], 1);
        warehouse.catalog.pins().pin(table.ref, OptionalLong.empty(), Duration.ofHours(24));

        assertThat(warehouse.memory.lifecycle().deleteTenant(Warehouse.SHARD, Warehouse.TENANT))
                .isFalse();
        assertThat(warehouse.worker.problems()).isEmpty();
        warehouse.collect();
        assertThat(warehouse.worker.problems()).isEmpty();
        assertThat(table.stored())
                .as("only the orphan waits for the last sweep")
                .hasSize(1);
        assertThat(warehouse.memory.lifecycle().deleteTenant(Warehouse.SHARD, Warehouse.TENANT))
                .isFalse();

        warehouse.advance(Duration.ofHours(3));
        warehouse.collect();
        assertThat(warehouse.memory.lifecycle().deleteTenant(Warehouse.SHARD, Warehouse.TENANT))
                .isTrue();
        assertThat(warehouse.store.keys()).isEmpty();
    }

    private void assertNothingIsLeft(TableId table) {
        assertThat(warehouse.store.keys()).isEmpty();
        assertThat(warehouse.memory.rowsOf(table)).isZero();
    }
}
