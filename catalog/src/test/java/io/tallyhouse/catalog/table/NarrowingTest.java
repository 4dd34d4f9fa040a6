package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.ColumnStatistics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class NarrowingTest {
    private final EventsTable table = new EventsTable(Map.of());

    @Test
    void aRemovedValueLeavesTheBoundsWhichHoldEveryLiveFileMeanwhile() {
        table.append(IntStream.concat(IntStream.range(0, 200), IntStream.of(777))
                .mapToObj(value -> table.data("f" + value, 2, value, value))
                .toArray(FileEntry[]::new));
        remove("f777");

        assertThat(table.memory.tidyOnce()).isTrue();
        table.append(table.data("behind the walk", 1, -5, 3));
        assertThat(bounds()).containsExactly(-5L, 777L);
        table.memory.tidy();
        assertThat(bounds()).containsExactly(-5L, 199L);

        remove("f199");
        table.memory.tidy();
        assertThat(bounds()).as("while the table rests").containsExactly(-5L, 199L);
        table.memory.advance(Duration.ofSeconds(3));
        table.memory.tidy();
        assertThat(bounds()).containsExactly(-5L, 198L);
    }

    @Test
    void aValueThatWasOnlyEverInTheTailLeavesTheBoundsWithItsFile() {
        table.append(table.data("kept", 2, 1, 5));
        table.append(table.data("secret", 2, 777, 777));
        assertThat(bounds()).containsExactly(1L, 777L);
        remove("secret");
        assertThat(bounds()).containsExactly(1L, 5L);
    }

    private void remove(String path) {
        table.commitAfterReading(table.head().getSnapshotId(), draft(Operation.DELETE, List.of(), path));
    }

    private List<Long> bounds() {
        ColumnStatistics amount =
                table.catalog.tables().statistics(table.ref).getColumnsList().getLast();
        return List.of(value(amount.getLower()), value(amount.getUpper()));
    }

    private static long value(ByteString bound) {
        return Conversions.<Long>fromByteBuffer(Types.LongType.get(), bound.asReadOnlyByteBuffer());
    }
}
