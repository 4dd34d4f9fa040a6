package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Iceberg's Java library takes a NaN for greater than any constant, but leaves it out of ranges and bounds. */
class NanDeletesTest {
    private static final Expression ABOVE_FIVE = Expressions.greaterThan("p", 5);

    private final MemoryLake lake = new MemoryLake();
    private TableRef table = create(Types.DoubleType.get(), true);
    private int files;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDeleteByAFilterLeavesTheDeletesOfAFileThatStays(boolean removesData) {
        DataFile ofNan = file(Double.NaN);
        commit(Operation.APPEND, ofNan);
        // A snapshot that removes a file has its manifests stored, so the next such one puts its own file in another.
        DataFile gone = file(1.0);
        DataFile overwritten = file(1.0);
        commit(Operation.APPEND, gone, overwritten);
        lake.engine(table).newDelete().deleteFile(gone).commit();
        deleteFrom(ofNan);
        lake.commit(table, Operation.OVERWRITE, removesData ? List.of(file(9.0)) : List.of(), List.of(overwritten));

        lake.engine(table).newDelete().deleteFromRowFilter(ABOVE_FIVE).commit();

        assertThat(deletesOf(ofNan, scan())).containsExactly(1);
        assertThat(MemoryLake.paths(scan())).containsExactly(ofNan.location());
    }

    @Test
    void theyGoWithTheirFile() {
        DataFile ofNan = file(Double.NaN);
        commit(Operation.APPEND, ofNan);
        deleteFrom(ofNan);

        lake.engine(table)
                .newDelete()
                .deleteFromRowFilter(Expressions.isNaN("p"))
                .commit();

        assertThat(lake.engine(table).currentSnapshot().summary())
                .containsEntry("total-data-files", "0")
                .containsEntry("total-delete-files", "0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aScanThatReadsTheFileAppliesThem(boolean besideALesserPartitions) {
        DataFile ofNan = file(Double.NaN);
        DataFile ofOne = file(1.0);
        commit(Operation.APPEND, ofNan, ofOne, file(9.0));
        deleteFrom(ofNan);
        if (besideALesserPartitions) {
            deleteFrom(ofOne);
        }

        assertThat(deletesOf(ofNan, scan().filter(ABOVE_FIVE))).containsExactly(1);
    }

    @Test
    void alsoOfAFloatBeforeAndAfterItIsWidened() {
        table = create(Types.FloatType.get(), true);
        DataFile ofNan = file(Float.NaN);
        commit(Operation.APPEND, ofNan, file(9f));
        deleteFrom(ofNan);
        long before = lake.head(table);
        assertThat(deletesOf(ofNan, scan().filter(ABOVE_FIVE))).containsExactly(1);

        lake.engine(table)
                .updateSchema()
                .updateColumn("p", Types.DoubleType.get())
                .commit();
        commit(Operation.APPEND, file(8.0));

        assertThat(deletesOf(ofNan, scan().filter(ABOVE_FIVE))).containsExactly(1);
        assertThat(deletesOf(ofNan, scan().useSnapshot(before).filter(ABOVE_FIVE)))
                .containsExactly(1);
    }

    @Test
    void anEqualityDeleteIsKeptFromAFileByItsBoundsOnlyIfItHasNoNan() {
        table = create(Types.DoubleType.get(), false);
        DataFile data = unpartitioned(metrics(3, 1, 1.0));
        commit(Operation.APPEND, data);

        deleteKeys(data, metrics(2, 0, 100.0));
        assertThat(deletesOf(data, scan())).containsExactly(0);

        deleteKeys(data, metrics(2, 1, 100.0));
        assertThat(deletesOf(data, scan())).containsExactly(1);
    }

    @Test
    void oneOfNansAloneAppliesToAScanOfGreaterValues() {
        table = create(Types.DoubleType.get(), false);
        DataFile data = unpartitioned(new Metrics(2L));
        commit(Operation.APPEND, data);

        deleteKeys(data, new Metrics(1L, null, Map.of(1, 1L), Map.of(1, 0L), Map.of(1, 1L)));

        assertThat(deletesOf(data, scan().filter(ABOVE_FIVE))).containsExactly(1);
    }

    private TableRef create(Type type, boolean isPartitioned) {
        Schema schema = new Schema(NestedField.optional(1, "p", type));
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        return lake.memory.createTable(schema, (isPartitioned ? spec.identity("p") : spec).build(), Map.of());
    }

    private TableScan scan() {
        return lake.engine(table).newScan();
    }

    private static List<Integer> deletesOf(DataFile file, TableScan scan) {
        return MemoryLake.tasks(scan).stream()
                .filter(task -> task.file().location().equals(file.location()))
                .map(task -> task.deletes().size())
                .toList();
    }

    private void commit(Operation operation, DataFile... added) {
        lake.commit(table, operation, List.of(added), List.of());
    }

    private void deleteFrom(DataFile file) {
        DeleteFile deletes = lake.deleteFile(table, file).ofPositionDeletes().build();
        lake.commit(table, Operation.DELETE, List.of(deletes), List.of());
    }

    private void deleteKeys(DataFile beside, Metrics keys) {
        DeleteFile deletes = lake.deleteFile(table, beside)
                .ofEqualityDeletes(1)
                .withMetrics(keys)
                .build();
        lake.commit(table, Operation.DELETE, List.of(deletes), List.of());
    }

    private DataFile file(Object value) {
        PartitionData partition = new PartitionData(lake.engine(table).spec().partitionType());
        partition.set(0, value);
        return upload().withPartition(partition).withRecordCount(2).build();
    }

    private DataFile unpartitioned(Metrics metrics) {
        return upload().withMetrics(metrics).build();
    }

    private DataFiles.Builder upload() {
        return DataFiles.builder(lake.engine(table).spec())
                .withPath(lake.upload(table, "data/of-" + files++ + ".parquet"))
                .withFileSizeInBytes(1);
    }

    private static Metrics metrics(long rows, long nans, double others) {
        Map<Integer, ByteBuffer> bounds = Map.of(1, Conversions.toByteBuffer(Types.DoubleType.get(), others));
        return new Metrics(rows, null, Map.of(1, rows), Map.of(1, 0L), Map.of(1, nans), bounds, bounds);
    }
}
