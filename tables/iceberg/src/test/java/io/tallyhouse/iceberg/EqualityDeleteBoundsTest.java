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
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An equality delete may have columns beside its key, whose values say nothing of the rows that it removes. */
class EqualityDeleteBoundsTest {
    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of());

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDeleteByAnotherColumnLeavesIt(boolean removesData) {
        appendAndDelete();
        if (removesData) {
            lake.commit(table, Operation.APPEND, List.of(row(3, "placeholder")), List.of());
        }

        lake.engine(table)
                .newDelete()
                .deleteFromRowFilter(Expressions.equal("name", "placeholder"))
                .commit();

        assertItApplies(lake.engine(table).newScan());
    }

    @Test
    void aScanByAnotherColumnAppliesIt() {
        appendAndDelete();

        assertItApplies(lake.engine(table).newScan().filter(Expressions.equal("name", "real")));
    }

    @Test
    void itsKeyStillKeepsItFromOtherFiles() {
        lake.commit(table, Operation.APPEND, List.of(row(3, "other")), List.of());
        appendAndDelete();

        assertThat(MemoryLake.tasks(lake.engine(table).newScan()))
                .map(task -> task.deletes().size())
                .containsExactlyInAnyOrder(0, 1);
    }

    private static void assertItApplies(TableScan scan) {
        assertThat(MemoryLake.tasks(scan)).map(task -> task.deletes().size()).containsExactly(1);
    }

    private void appendAndDelete() {
        DataFile file = row(0, "real");
        lake.commit(table, Operation.APPEND, List.of(file), List.of());
        DeleteFile deletes = lake.deleteFile(table, file)
                .ofEqualityDeletes(1)
                .withMetrics(metrics(0, "placeholder"))
                .build();
        lake.commit(table, Operation.DELETE, List.of(deletes), List.of());
    }

    private DataFile row(long id, String name) {
        PartitionSpec spec = lake.engine(table).spec();
        return DataFiles.builder(spec)
                .copy(lake.dataFile(table, id))
                .withMetrics(metrics(id, name))
                .build();
    }

    private static Metrics metrics(long id, String name) {
        Map<Integer, ByteBuffer> bounds = Map.of(
                1, Conversions.toByteBuffer(Types.LongType.get(), id),
                3, Conversions.toByteBuffer(Types.StringType.get(), name));
        return new Metrics(1L, null, Map.of(1, 1L, 3, 1L), Map.of(1, 0L, 3, 0L), null, bounds, bounds);
    }
}
