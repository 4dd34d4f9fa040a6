package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

/** Iceberg's delete by a filter takes a null partition for less than any constant, if it opens its manifest. */
class NullPartitionsTest {
    private static final int FIELDS = 10;
    private static final Schema SCHEMA = new Schema(IntStream.range(0, FIELDS)
            .mapToObj(field -> NestedField.optional(field + 1, "c" + field, Types.IntegerType.get()))
            .toList());

    private final MemoryLake lake = new MemoryLake();
    private final PartitionSpec spec = byEveryColumn();
    private final TableRef table = lake.memory.createTable(SCHEMA, spec, Map.of());
    private int files;

    @Test
    void theyAndTheirDeletesStayThroughMergedManifestsAndRemovals() {
        List<DataFile> nulls = new ArrayList<>();
        for (int commit = 0; commit < 20; commit++) {
            DataFile ofNull = file(1);
            DeleteFile delete =
                    lake.deleteFile(table, ofNull).ofEqualityDeletes(2).build();
            List<DataFile> gone = commit % 3 == 2 ? List.of(nulls.removeFirst()) : List.of();
            lake.commit(table, Operation.OVERWRITE, List.of(file(0), ofNull, delete), gone);
            nulls.add(ofNull);
            assertThat(MemoryLake.paths(lake.engine(table).newScan())).contains(ofNull.location());
        }
        DataFile other = file(0);
        lake.commit(
                table,
                Operation.OVERWRITE,
                List.of(
                        other,
                        lake.deleteFile(table, other).ofEqualityDeletes(2).build()),
                List.of());

        deleteBelowFive("c0");

        assertOnlyLeft(nulls);
        assertThat(MemoryLake.tasks(lake.engine(table).newScan()))
                .anyMatch(task -> !task.deletes().isEmpty());
    }

    @Test
    void soDoThoseOfEveryMixtureOfNulls() {
        List<DataFile> all =
                IntStream.range(0, 1200).mapToObj(index -> file(index % 600)).toList();
        lake.commit(table, Operation.APPEND, all, List.of());

        deleteBelowFive("c3");

        assertOnlyLeft(all.stream()
                .filter(file -> file.partition().get(3, Integer.class) == null)
                .toList());
    }

    private void deleteBelowFive(String column) {
        lake.engine(table)
                .newDelete()
                .deleteFromRowFilter(Expressions.lessThan(column, 5))
                .commit();
    }

    private void assertOnlyLeft(List<DataFile> expected) {
        assertThat(MemoryLake.paths(lake.engine(table).newScan()))
                .containsExactlyInAnyOrderElementsOf(
                        expected.stream().map(DataFile::location).toList());
    }

    /** Each value is 1, or null where the mask has a bit. */
    private DataFile file(int nullMask) {
        PartitionData partition = new PartitionData(spec.partitionType());
        for (int field = 0; field < FIELDS; field++) {
            partition.set(field, (nullMask >> field & 1) == 1 ? null : 1);
        }
        return DataFiles.builder(spec)
                .withPath(lake.upload(table, "data/of-" + files++ + ".parquet"))
                .withPartition(partition)
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
    }

    private static PartitionSpec byEveryColumn() {
        PartitionSpec.Builder spec = PartitionSpec.builderFor(SCHEMA);
        SCHEMA.columns().forEach(column -> spec.identity(column.name()));
        return spec.build();
    }
}
