package io.tallyhouse.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.table.MemoryCatalog;
import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.KnownUploads;
import io.tallyhouse.data.columns.Numbering;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionRemoval;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.Receipt;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a writer says of its file's bounds and partition must neither hide a row nor lose one. */
class StatedFilesTest {
    private static final Map<String, String> NO_STATISTICS = Map.of(
            "write.parquet.stats-enabled.column.id", "false", "write.parquet.stats-enabled.column.region", "false");
    private static final Map<String, String> A_GROUP_FOR_EACH_ROW = Map.of(
            "write.parquet.row-group-size-bytes", "1",
            "write.parquet.row-group-check-min-record-count", "1",
            "write.parquet.row-group-check-max-record-count", "1");

    enum Form {
        MEASURED,
        UNMEASURED,
        AVRO,
        ORC
    }

    private final Warehouse warehouse = new Warehouse();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundsThatLeaveOutARowGroupHideNoRow(boolean isFromFormerRelease) {
        StockTable table = warehouse.createTable(Map.of());
        FileEntry[] files = new FileEntry[9];
        Arrays.setAll(
                files,
                _ -> stating(
                        table.writer.parquet(
                                StockTable.EVENTS,
                                List.of(table.row(1L, "eu"), table.row(2L, "z".repeat(5000))),
                                A_GROUP_FOR_EACH_ROW),
                        2,
                        "eu"));

        if (isFromFormerRelease) {
            table.appendUnproved(files);
        } else {
            table.commit(Operation.APPEND, List.of(files), List.of());
        }
        // This seals the files into a chunk, which has bounds of its own.
        table.remove(table.append(3));

        assertThat(matching(table, Expressions.greaterThan("region", "x"))).hasSize(files.length);
    }

    @Test
    void compactionRewritesTheFilesOfABackupThatTheirFootersDoNotBearOut() {
        StockTable table = warehouse.createTable(Map.of());
        FileEntry sound = stating(table.writer.data(List.of(table.row(1L, "eu"))), 1, 1L);
        table.appendUnproved(sound, untrue(table));

        assertMended(table);
        assertThat(table.livePaths()).contains(sound.getPath());

        warehouse.catalog.commits().restore(table.ref, 1, List.of());
        assertMended(table);
    }

    @Test
    void andThoseOfAnIdleTableOnceTheLevelHasRisen() {
        warehouse.memory.groups().setLevel(Level.SIX);
        warehouse.memory.followRules(Level.SIX.rules());
        StockTable table = warehouse.createTable(Map.of());
        table.appendUnseen(untrue(table));
        warehouse.advance(Duration.ofDays(1));
        warehouse.maintain();
        assertThat(matching(table, Expressions.equal("id", 9))).isEmpty();

        warehouse.memory.groups().setLevel(Level.SEVEN);
        warehouse.memory.followRules(Level.SEVEN.rules());
        new TableShards(warehouse.memory.groups(), () -> MemoryCatalog.SHARDS, warehouse.store, Settings.DEFAULTS)
                .walkAfterUpgrade(table.id.shard());

        assertMended(table);
    }

    @Test
    void provedBoundsOfTextStillPrune() {
        StockTable table = warehouse.createTable(Map.of());
        for (int file = 0; file < 9; file++) {
            table.append(stating(table.writer.data(List.of(table.row(1L, "eu"))), 2, "eu"));
        }
        assertThat(matching(table, Expressions.greaterThan("region", "x"))).isEmpty();

        table.remove(table.append(3));
        assertThat(matching(table, Expressions.greaterThan("region", "x"))).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void wrongBoundsHideNoRowInAnyForm(Form form) throws IOException {
        StockTable table = warehouse.createTable(Map.of());

        table.append(stating(upload(table, form, table.row(1L, "eu"), table.row(9L, "eu")), 1, 1L));

        assertThat(matching(table, Expressions.equal("id", 9))).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void aCommitRefusesARowInTheWrongPartition(Form form) throws IOException {
        StockTable table = partitioned(spec -> spec.truncate("id", 10));
        FileEntry file = upload(table, form, table.row(1L, "eu"), table.row(19L, "eu"));

        for (Long partition : Arrays.asList(0L, 10L, null)) {
            assertThatThrownBy(() -> table.append(table.writer.inPartition(partition, file)))
                    .hasMessageContaining("'id' is not in the file's partition");
        }
        table.append(table.writer.inPartition(10L, upload(table, form, table.row(10L, "eu"), table.row(19L, null))));
        assertThat(table.dataFiles()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void orANullAmongAPartitionsValues(Form form) throws IOException {
        StockTable table = partitioned(spec -> spec.identity("region"));
        FileEntry file = upload(table, form, table.row(1L, "é"), table.row(2L, null));

        assertThatThrownBy(() -> table.append(table.writer.inPartition("é", file)))
                .hasMessageContaining("row 2: the value of 'region'");
        table.append(table.writer.inPartition("é", upload(table, form, table.row(1L, "é"))));
        table.append(table.writer.inPartition(null, upload(table, form, table.row(1L, null))));
        assertThat(table.dataFiles()).hasSize(2);
    }

    @Test
    void orARowInTheWrongBucket() {
        StockTable table = partitioned(spec -> spec.bucket("id", 2));
        FileEntry file = table.writer.data(List.of(table.row(1L, "eu")));
        int bucket = Transforms.<Long>bucket(2).bind(Types.LongType.get()).apply(1L);

        assertThatThrownBy(() -> table.append(table.writer.inPartition(1 - bucket, file)))
                .hasMessageContaining("'id' is not in the file's partition");
    }

    @Test
    void evenBetweenTwoInTheRightOne() {
        StockTable table = partitioned(spec -> spec.bucket("id", 2));
        // The ids 1 and 4 are in the first bucket, and 3 is in the second.
        FileEntry file = table.writer.data(List.of(table.row(1L, "eu"), table.row(3L, "eu"), table.row(4L, "eu")));

        KnownBug.stillFails(
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(() -> table.append(file)).hasMessageContaining("row 2"));
        assertThat(matching(table, Expressions.equal("id", 3))).isEmpty();
    }

    @Test
    void andFiltersFindOneThatAnEarlierReleaseLetIn() {
        StockTable table = partitioned(spec -> spec.identity("id"));
        table.appendUnproved(table.writer.inPartition(1L, table.writer.data(List.of(table.row(9L, "eu")))));
        warehouse.advance(Duration.ofHours(1));
        warehouse.maintain();

        KnownBug.stillFails(
                "the matching files",
                () -> assertThat(matching(table, Expressions.equal("id", 9)))
                        .as("the matching files")
                        .hasSize(1));
    }

    @Test
    void aReceiptSparesTheFooterOnlyIfTheStatisticsShowThePartition() {
        StockTable table = partitioned(spec -> spec.identity("id"));
        FileEntry bare = table.writer.data(List.of(table.row(1L, "eu")));
        FileEntry stated = stating(bare, 1, 1L);
        StoredObject object =
                warehouse.store.stat(TablePaths.key(table.id, bare.getPath())).orElseThrow();
        Receipt.Builder receipt = Receipt.newBuilder().setSizeBytes(object.size());
        Numbering.describe(Footers.read(warehouse.store, object, 0, (int) object.size()), receipt);
        Predicate<FileEntry> isSpared =
                file -> KnownUploads.of(file, receipt.build(), table.layout(), receipt::getNumbering)
                                .isPresent()
                        || KnownUploads.ofOtherColumns(file, receipt.build(), table.layout())
                                .isPresent();

        assertThat(isSpared)
                .accepts(stated)
                .rejects(bare, table.writer.inPartition(2L, stated), table.writer.inPartition(null, stated));
    }

    @ParameterizedTest
    @EnumSource
    void aFilterRemovesNoPartitionThatHasAnotherOnesRow(Form form) throws IOException {
        StockTable table = partitioned(spec -> spec.identity("id"));
        table.appendUnproved(
                table.writer.inPartition(1L, upload(table, form, table.row(1L, "eu"))),
                table.writer.inPartition(2L, stating(upload(table, form, table.row(9L, "eu")), 1, 2L)));

        assertThatThrownBy(() -> remove(table, Expressions.lessThan("id", 5)))
                .hasMessageContaining("'id' is not in the file's partition");
        assertThat(table.dataFiles()).hasSize(2);

        remove(table, Expressions.lessThan("id", 2));
        assertThat(table.dataFiles()).hasSize(1);
    }

    private static FileEntry untrue(StockTable table) {
        return stating(table.writer.data(List.of(table.row(9L, "eu"))), 1, 1L);
    }

    private void assertMended(StockTable table) {
        warehouse.advance(Duration.ofMinutes(1));
        warehouse.maintain();
        assertThat(matching(table, Expressions.equal("id", 9))).hasSize(1);
    }

    private StockTable partitioned(UnaryOperator<PartitionSpec.Builder> fields) {
        return warehouse.createTable(
                StockTable.EVENTS,
                fields.apply(PartitionSpec.builderFor(StockTable.EVENTS)).build(),
                Map.of());
    }

    private static FileEntry upload(StockTable table, Form form, Record... rows) throws IOException {
        return switch (form) {
            case MEASURED -> table.writer.parquet(StockTable.EVENTS, List.of(rows));
            case UNMEASURED -> table.writer.parquet(StockTable.EVENTS, List.of(rows), NO_STATISTICS);
            case AVRO, ORC -> table.writer.inFormat(FileFormat.valueOf(form.name()), StockTable.EVENTS, List.of(rows));
        };
    }

    /** That the column has this one value in every row. */
    private static FileEntry stating(FileEntry file, int fieldId, Object value) {
        var type = StockTable.EVENTS.findType(fieldId);
        ByteString bound = ByteString.copyFrom(Conversions.toByteBuffer(type, value));
        return file.toBuilder()
                .addColumns(ColumnMetrics.newBuilder()
                        .setFieldId(fieldId)
                        .setOrder(Bounds.orderOf(type))
                        .setValueCount(file.getRecordCount())
                        .setNullCount(0)
                        .setLower(bound)
                        .setUpper(bound))
                .build();
    }

    private Iterable<FileEntry> matching(StockTable table, Expression filter) {
        return Pages.files(
                warehouse.catalog.tables(),
                table.id,
                FileScan.newBuilder()
                        .setFilterJson(Filter.of(StockTable.EVENTS, filter).toJson()));
    }

    private void remove(StockTable table, Expression filter) {
        Commit commit = Commit.newBuilder()
                .setReadSnapshotId(table.head().getSnapshotId())
                .addSnapshots(SnapshotDraft.newBuilder().setOperation(Operation.DELETE))
                .build();
        warehouse
                .catalog
                .commits()
                .removePartitions(
                        table.ref,
                        new PartitionRemoval(
                                commit, Filter.of(StockTable.EVENTS, filter).toJson(), 0));
    }
}
