package io.tallyhouse.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.maintenance.StockReader.Row;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.TestWorker;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.runtime.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random writes, deletes and restores, also in the middle of compactions, against a plain list of the rows. */
class RandomEditsTest {
    private static final Schema SCHEMA = new Schema(
            StockTable.EVENTS.findField(1),
            StockTable.EVENTS.findField(2),
            Types.NestedField.optional(3, "user", Types.LongType.get()));
    private static final Schema USER = SCHEMA.select("user");
    private static final int USERS = 30;
    private static final int STEPS = 80;
    private static final List<String> CALLS_OF_A_MERGE =
            List.of("after beginCompaction", "before pin", "after pin", "before commit", "after commit");

    /** @param partition empty before the table is partitioned */
    private record Event(long id, long user, String partition) {}

    private final Warehouse warehouse = new Warehouse(new Settings(Map.of("compaction.target-file-bytes", "2600")));
    private final StockTable table = warehouse.createTable(SCHEMA, PartitionSpec.unpartitioned(), Map.of());
    private final TreeMap<Long, List<Event>> eventsBySnapshot = new TreeMap<>();
    private List<Event> events = new ArrayList<>();
    private Random random;
    private long nextId;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 6));
    }

    static LongStream youngTables() {
        return LongStream.range(0, Long.getLong("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void compactionNeverChangesTheRows(long seed) {
        random = new Random(seed * 7919);
        TestWorker interrupted = warehouse.worker;
        TestWorker rival = warehouse.newWorker();
        interrupted.calls.onAny(event -> {
            if (List.of("after beginCompaction", "after pin", "before put", "before commit")
                            .contains(event)
                    && random.nextInt(3) == 0) {
                if (random.nextInt(6) == 0) {
                    rival.compactor.compact(table.id);
                } else {
                    edit();
                }
            }
        });
        for (int step = 0; step < STEPS; step++) {
            edit();
            if (step == STEPS / 2 && seed % 2 == 0) {
                table.partitionBy("region");
            }
            if (random.nextInt(8) == 0) {
                warehouse.advance(random.nextBoolean() ? Warehouse.QUIET : TestWorker.LEASE);
                interrupted.compactor.compact(table.id);
                assertThat(table.ids())
                        .as("step %d", step)
                        .isEqualTo(events.stream().map(Event::id).sorted().toList());
            }
        }

        assertThat(interrupted.counted("compaction.commits", "outcome", "landed"))
                .isPositive();
        assertThat(interrupted.counted("compaction.unreadable.files")).isZero();
        assertThat(interrupted.counted("compaction.failed.partitions") + rival.counted("compaction.failed.partitions"))
                .isZero();
        assertThat(interrupted.problems()).isEmpty();
    }

    /** A young table's first spec arrives between any two calls of a merge, and upserts go on. */
    @ParameterizedTest
    @MethodSource("youngTables")
    void norWhenTheTableIsPartitionedDuringAMerge(long seed) {
        random = new Random(seed * 7919);
        IntStream.range(0, 12).forEach(_ -> edit());
        upsert();
        warehouse.worker.calls.onAny(event -> {
            if (CALLS_OF_A_MERGE.contains(event) && table.head().getSpecId() == 0 && random.nextInt(4) == 0) {
                table.partitionBy("region");
                IntStream.range(0, random.nextInt(30)).forEach(_ -> upsert());
                edit();
            }
        });

        for (int turn = 0; turn < 3; turn++) {
            warehouse.advance(Warehouse.QUIET);
            warehouse.worker.compactor.compact(table.id);
            assertThat(table.ids())
                    .as("turn %d", turn)
                    .isEqualTo(events.stream().map(Event::id).sorted().toList());
            upsert();
        }
        assertThat(warehouse.worker.counted("compaction.commits", "outcome", "landed"))
                .isPositive();
    }

    /** One commit deletes a user's rows in all partitions, and adds a new one. */
    private void upsert() {
        Event event = new Event(nextId++, random.nextInt(USERS), table.head().getSpecId() == 0 ? "" : "eu");
        FileEntry key = table.writer.equalityDeletes(USER, List.of(StockTable.record(USER.asStruct(), event.user())));
        FileEntry row =
                table.writer.data(List.of(StockTable.record(SCHEMA.asStruct(), event.id(), "eu", event.user())));
        long snapshotId = table.commit(Operation.OVERWRITE, List.of(key, row), List.of());
        events.removeIf(old -> old.user() == event.user());
        events.add(event);
        eventsBySnapshot.put(snapshotId, List.copyOf(events));
    }

    private void edit() {
        switch (events.isEmpty() ? 0 : random.nextInt(16)) {
            case 1, 2 -> deleteUser(false);
            case 3, 4 -> deleteUser(true);
            case 5, 6, 7 -> deletePositions();
            case 8 -> restore();
            default -> append();
        }
        eventsBySnapshot.put(table.head().getSnapshotId(), List.copyOf(events));
    }

    private void append() {
        String region = random.nextBoolean() ? "eu" : "us";
        List<Record> rows = new ArrayList<>();
        for (int count = random.nextInt(10) == 0 ? 300 : 1 + random.nextInt(4); count > 0; count--) {
            Event event =
                    new Event(nextId++, random.nextInt(USERS), table.head().getSpecId() == 0 ? "" : region);
            events.add(event);
            rows.add(StockTable.record(SCHEMA.asStruct(), event.id(), region, event.user()));
        }
        table.append(rows);
    }

    private void deleteUser(boolean inOnePartition) {
        Event victim = events.get(random.nextInt(events.size()));
        FileEntry deletes =
                table.writer.equalityDeletes(USER, List.of(StockTable.record(USER.asStruct(), victim.user())));
        boolean everywhere = !inOnePartition || victim.partition().isEmpty();
        table.delete(everywhere ? deletes : table.writer.inPartition(victim.partition(), deletes));
        events.removeIf(event -> event.user() == victim.user()
                && (everywhere || event.partition().equals(victim.partition())));
    }

    private void deletePositions() {
        List<Row> rows = table.scan(table.head().getSnapshotId());
        Row first = rows.get(random.nextInt(rows.size()));
        boolean referenced = random.nextBoolean();
        List<Row> victims = rows.stream()
                .filter(row -> referenced
                        ? row.file().equals(first.file())
                        : DeleteScope.partitionOf(row.file()).equals(DeleteScope.partitionOf(first.file())))
                .filter(row -> row.id() == first.id() || random.nextInt(20) == 0)
                .toList();
        table.delete(table.writer.positionDeletes(victims, referenced));
        victims.forEach(row -> events.removeIf(event -> event.id() == row.id()));
    }

    private void restore() {
        long snapshotId = Math.max(1, table.head().getSnapshotId() - random.nextInt(6));
        warehouse.catalog.commits().restore(table.ref, snapshotId, List.of());
        events = new ArrayList<>(eventsBySnapshot.floorEntry(snapshotId).getValue());
    }
}
