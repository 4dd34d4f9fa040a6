package io.tallyhouse.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.RowExpiry;
import io.tallyhouse.model.catalog.Totals;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowExpiryTest {
    private static final Schema TIMED = new Schema(
            NestedField.optional(1, "id", Types.LongType.get()),
            NestedField.optional(2, "at", Types.TimestampType.withZone()),
            NestedField.optional(3, "day", Types.DateType.get()));

    private final Warehouse warehouse = atNoon();
    private final StockTable table =
            warehouse.createTable(TIMED, PartitionSpec.unpartitioned(), Warehouse.KEEP_HEAD_ONLY);
    private final LocalDate today =
            LocalDate.ofInstant(warehouse.memory.groups().clock().instant(), ZoneOffset.UTC);

    @ParameterizedTest
    @ValueSource(strings = {"at", "day"})
    void oldRowsGoDayByDayFromAnIdleTableAndLeaveTheStore(String column) {
        FileEntry old = table.append(List.of(row(1, 40), row(2, 31)));
        FileEntry mixed =
                table.append(List.of(row(3, 31), row(4, 30), row(5, 29), table.row(6L, null, null), row(7, 0)));
        warehouse.advance(Duration.ofMinutes(20));
        warehouse.maintain();

        expireBy(column);
        pass(Duration.ofMinutes(1));
        assertThat(table.ids()).containsExactly(4L, 5L, 6L, 7L);
        assertThat(table.stored()).doesNotContain(old.getPath());

        pass(Duration.ofHours(2));
        long settled = table.head().getSnapshotId();
        pass(Duration.ofHours(2));
        assertThat(table.head().getSnapshotId()).isEqualTo(settled);

        pass(Duration.ofDays(1));
        assertThat(table.ids()).containsExactly(5L, 6L, 7L);
        for (int day = 0; day < 40; day++) {
            pass(Duration.ofDays(1));
        }
        assertThat(table.ids()).containsExactly(6L);
        assertThat(table.stored()).doesNotContain(mixed.getPath());
    }

    @Test
    void aFileOfOnlyOldRowsIsNotRead() {
        table.appendUnseen(statedToBeOld(table.writer.bytes(new byte[100], 1)));

        expireBy("at");
        pass(Duration.ofMinutes(1));

        assertThat(table.dataFiles()).isEmpty();
    }

    @Test
    void unlessNothingHasProvedItsBounds() {
        table.appendUnproved(statedToBeOld(table.writer.data(List.of(row(1, 0)))));

        expireBy("at");
        pass(Duration.ofMinutes(1));

        assertThat(table.ids()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PARQUET", "AVRO", "ORC"})
    void rowsAlsoGoFromFilesThatAMergeHasLeftAlone(FileFormat format) throws IOException {
        Schema wider = TypeUtil.join(TIMED, new Schema(NestedField.optional(99, "extra", Types.LongType.get())));
        for (int file = 0; file < 8; file++) {
            List<Record> rows = List.of(
                    StockTable.record(wider.asStruct(), 1L, null, today.minusDays(40), 7L),
                    StockTable.record(wider.asStruct(), 2L, null, today, 7L));
            table.append(
                    format == FileFormat.PARQUET
                            ? table.writer.parquet(wider, rows)
                            : table.writer.inFormat(format, wider, rows));
        }
        pass(Duration.ofMinutes(20));
        assertThat(warehouse.worker.counted("compaction.unreadable.files")).isEqualTo(8);

        expireBy("day");
        pass(Duration.ofMinutes(1));

        Totals totals = table.head().getTotals();
        assertThat(totals.getRecords() - totals.getPositionDeletes()).isEqualTo(8);
    }

    @Test
    void aLookThatTakesManyTurnsReadsEachFileOnce() {
        int files = 20;
        table.partitionBy("id");
        for (int id = 0; id < files; id++) {
            List<Record> rows = new ArrayList<>(Collections.nCopies(100, row(id, 0)));
            rows.add(row(id, 40));
            table.append(rows);
        }
        pass(Duration.ofMinutes(20));
        expireBy("at");
        AtomicInteger reads = new AtomicInteger();
        warehouse.worker.calls.on("before read", () -> {
            reads.incrementAndGet();
            warehouse.advance(Duration.ofSeconds(2));
        });

        pass(Duration.ofMinutes(1));

        assertThat(table.ids()).hasSize(100 * files);
        assertThat(reads).hasValue(files);
    }

    @Test
    void noRowGoesByATimeThatIsInDoubt() {
        table.append(List.of(row(1, 40), row(2, 0)));
        expireBy("at");
        warehouse.worker.doubted = Duration.ofDays(60);
        warehouse.memory.groups().cutPower(Duration.ofDays(60));

        pass(Duration.ofMinutes(1));

        assertThat(table.ids()).containsExactly(2L);
    }

    @Test
    void noRowGoesByARuleThatHasJustBeenChanged() {
        table.append(List.of(row(1, 40)));
        expireBy("at");
        AtomicBoolean changed = warehouse.worker.calls.once(
                "before commit", () -> table.alter(next -> next.putProperties(RowExpiry.DAYS, "400")));

        pass(Duration.ofMinutes(1));
        pass(Duration.ofHours(2));

        assertThat(changed).isTrue();
        assertThat(table.ids()).containsExactly(1L);
    }

    /** The warehouse's clock begins at the real time, and more rows expire at each midnight. */
    private static Warehouse atNoon() {
        Warehouse warehouse = new Warehouse();
        Instant now = warehouse.memory.groups().clock().instant();
        Instant tomorrowsNoon = now.truncatedTo(ChronoUnit.DAYS).plus(Duration.ofHours(36));
        warehouse.memory.groups().cutPower(Duration.between(now, tomorrowsNoon));
        return warehouse;
    }

    private static FileEntry statedToBeOld(FileEntry file) {
        ByteString time = ByteString.copyFrom(Conversions.toByteBuffer(Types.TimestampType.withZone(), 1L));
        return file.toBuilder()
                .addColumns(ColumnMetrics.newBuilder()
                        .setFieldId(2)
                        .setValueCount(1)
                        .setNullCount(0)
                        .setLower(time)
                        .setUpper(time)
                        .setOrder(BoundOrder.LITTLE_ENDIAN_INTEGER))
                .build();
    }

    private void expireBy(String column) {
        table.alter(next -> next.putProperties(RowExpiry.COLUMN, column).putProperties(RowExpiry.DAYS, "30"));
    }

    private void pass(Duration time) {
        warehouse.advance(time);
        warehouse.maintain();
    }

    /** At the first moment of its day. */
    private Record row(long id, int daysOld) {
        LocalDate day = today.minusDays(daysOld);
        return table.row(id, day.atStartOfDay().atOffset(ZoneOffset.UTC), day);
    }
}
