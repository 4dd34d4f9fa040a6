package io.tallyhouse.iceberg;

import static org.apache.iceberg.expressions.Expressions.equal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** An engine's delete drops a file without reading it if its statistics say that every row matches. */
class UncountedNullsTest {
    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of());

    @Test
    void aFileWhoseNullsNobodyCountedIsNotDropped() {
        appendWithNullCounts(Map.of(1, 0L));

        assertThatThrownBy(deleteByName()::commit).hasMessageContaining("some, but not all, rows match");
    }

    @Test
    void oneThatHasNoneIs() {
        appendWithNullCounts(Map.of(1, 0L, 3, 0L));
        deleteByName().commit();

        assertThat(MemoryLake.paths(lake.engine(table).newScan())).isEmpty();
    }

    private DeleteFiles deleteByName() {
        return lake.engine(table).newDelete().deleteFromRowFilter(equal("name", "a"));
    }

    private void appendWithNullCounts(Map<Integer, Long> counts) {
        Map<Integer, ByteBuffer> bounds = Map.of(3, Conversions.toByteBuffer(Types.StringType.get(), "a"));
        DataFile file = DataFiles.builder(lake.engine(table).spec())
                .copy(lake.dataFile(table, 0))
                .withMetrics(new Metrics(2L, null, null, counts, null, bounds, bounds))
                .build();
        lake.commit(table, Operation.APPEND, List.of(file), List.of());
    }
}
