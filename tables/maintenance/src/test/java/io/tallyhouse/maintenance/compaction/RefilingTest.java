package io.tallyhouse.maintenance.compaction;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.pruning.Misfiling;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.TestWorker;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.model.catalog.Upkeep.CompactionEnd;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.1.0 put 44 BC and AD 44 in one file, under the year of either. */
class RefilingTest {
    private static final Type TIME = Types.TimestampType.withZone();
    private static final Schema SCHEMA = new Schema(required(1, "id", Types.LongType.get()), optional(2, "t", TIME));
    private static final OffsetDateTime BC = OffsetDateTime.parse("-0043-03-15T12:00Z");
    private static final OffsetDateTime AD = OffsetDateTime.parse("0044-03-15T12:00Z");

    private final Warehouse warehouse = new Warehouse();
    private final StockTable table = warehouse.memory.byEarlierRules(() -> {
        StockTable created = warehouse.createTable(
                SCHEMA, PartitionSpec.builderFor(SCHEMA).year("t").build(), Map.of());
        created.alter(definition -> definition.clearView());
        return created;
    });

    @ParameterizedTest
    @ValueSource(ints = {-43, 44})
    void eachRowMovesToItsYearOnceAndForAll(int filedUnder) {
        append(filedUnder, BC, AD, BC);
        var rows = table.rows();

        maintain();
        assertThat(yearsById()).isEqualTo(Map.of(0L, -43, 1L, 44, 2L, -43));
        assertThat(table.rows()).containsExactlyInAnyOrderElementsOf(rows);

        maintain();
        assertThat(table.head().getSnapshotId()).isEqualTo(2);
    }

    @Test
    void aTableThatIsOnlyLoadedAfterTheUpgradeIsRefiledToo() {
        warehouse.memory.byEarlierRules(() -> {
            append(44, BC, AD);
            warehouse.advance(Duration.ofHours(1));
            Upkeep upkeep = warehouse.catalog.upkeep();
            List<TableId> due = upkeep.claim(Warehouse.SHARD, Chore.COMPACT, 1, TestWorker.LEASE);
            upkeep.finishCompaction(List.of(new CompactionEnd(table.id, 1, Optional.empty(), OptionalLong.empty())));
            return due;
        });

        warehouse.catalog.commits().allowWrites(table.ref, Duration.ofDays(1));
        maintain();

        assertThat(yearsById()).isEqualTo(Map.of(0L, -43, 1L, 44));
    }

    @Test
    void noRowComesBackAndNoneGoes() {
        FileEntry file = append(44, BC, BC, BC, AD);
        deleteUnder(44, 0);
        deleteUnder(-43, 1);
        table.delete(table.writer.positionDeletes(
                table.scan(1).stream().filter(row -> row.id() == 2).toList(), true));
        assertThat(table.ids()).containsExactly(1L, 3L);

        maintain();
        maintain();

        assertThat(table.livePaths()).doesNotContain(file.getPath());
        assertThat(yearsById()).isEqualTo(Map.of(1L, -43, 3L, 44));
    }

    @Test
    void aDeleteThatOvertakesTheMoveHolds() {
        append(44, BC, BC, AD);
        warehouse.worker.calls.once("before commit", () -> deleteUnder(44, 0));

        maintain();
        assertThat(table.ids()).containsExactly(1L, 2L);

        maintain();
        maintain();
        assertThat(yearsById()).isEqualTo(Map.of(1L, -43, 2L, 44));
    }

    @Test
    void aDeleteThatTheMoveOvertookIsRefused() {
        append(44, BC, AD);
        FileEntry prepared = deletesUnder(44, 0);

        maintain();

        assertLosesToTheMove(1, prepared);
        deleteUnder(-43, 0);
        assertThat(table.ids()).containsExactly(1L);
    }

    @Test
    void soIsOneThatARestoreOfTheMisfiledRowsOvertook() {
        append(44, BC, AD);
        maintain();
        FileEntry prepared = deletesUnder(-43, 0);

        warehouse.catalog.commits().restore(table.ref, 1, List.of());

        assertLosesToTheMove(2, prepared);
    }

    @Test
    void rowsStayWhereIcebergsLibraryOrAWriterOfOrdinaryTimesFiledThem() {
        OffsetDateTime filedEarly = OffsetDateTime.parse("1960-01-01T00:00:00.999999Z");
        append(1959, filedEarly);
        append(2025, OffsetDateTime.parse("2024-12-31T23:00Z"));
        append(44, AD);

        maintain();

        assertThat(table.head().getSnapshotId()).isEqualTo(3);
    }

    @Test
    void aSoundFileThatEnginesAreRefusedForItsBoundsGetsExactOnes() {
        FileEntry loose = append(44, List.of(BC, AD), AD);
        Misfiling misfiling = new Misfiling(table.layout().defaultSpec(), SCHEMA);
        assertThat(misfiling.suspects(loose)).isTrue();

        maintain();
        maintain();

        assertThat(table.dataFiles()).hasSize(1).noneMatch(misfiling::suspects);
        assertThat(yearsById()).isEqualTo(Map.of(0L, 44));
        assertThat(table.head().getSnapshotId()).isEqualTo(2);
    }

    private void maintain() {
        warehouse.advance(Duration.ofHours(1));
        warehouse.maintain();
    }

    private Map<Long, Integer> yearsById() {
        PartitionSpec spec = table.layout().defaultSpec();
        return table.scan(table.head().getSnapshotId()).stream()
                .collect(Collectors.toMap(
                        row -> row.id(),
                        row -> 1970
                                + Partitions.values(spec, row.file().getPartition())
                                        .get(0, Integer.class)));
    }

    private void assertLosesToTheMove(long readSnapshot, FileEntry deletes) {
        assertThatThrownBy(() -> table.commit(readSnapshot, Operation.DELETE, List.of(deletes), List.of()))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(Failure.CONFLICT))
                .hasMessageContaining("may have moved");
    }

    private void deleteUnder(int year, long id) {
        table.delete(deletesUnder(year, id));
    }

    private FileEntry deletesUnder(int year, long id) {
        Schema key = SCHEMA.select("id");
        return table.writer.inPartition(
                year - 1970, table.writer.equalityDeletes(key, List.of(StockTable.record(key.asStruct(), id))));
    }

    /** The rows' ids count from 0. */
    private FileEntry append(int year, OffsetDateTime... times) {
        return append(year, List.of(times), times);
    }

    private FileEntry append(int year, List<OffsetDateTime> bounded, OffsetDateTime... times) {
        FileEntry file = table.writer.parquet(
                SCHEMA,
                IntStream.range(0, times.length)
                        .mapToObj(id -> table.row((long) id, times[id]))
                        .toList());
        LongSummaryStatistics micros =
                bounded.stream().mapToLong(DateTimeUtil::microsFromTimestamptz).summaryStatistics();
        return table.appendUnseen(table.writer.inPartition(year - 1970, file).toBuilder()
                .addColumns(ColumnMetrics.newBuilder()
                        .setFieldId(2)
                        .setOrder(Bounds.orderOf(TIME))
                        .setLower(ByteString.copyFrom(Conversions.toByteBuffer(TIME, micros.getMin())))
                        .setUpper(ByteString.copyFrom(Conversions.toByteBuffer(TIME, micros.getMax()))))
                .build());
    }
}
