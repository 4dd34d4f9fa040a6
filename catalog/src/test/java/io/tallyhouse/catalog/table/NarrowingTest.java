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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NarrowingTest {
    private final EventsTable table = new EventsTable(Map.of());

    @Test
    void aRemovedValueLeavesTheBoundsWhichHoldEveryLiveFileMeanwhile() {
        table.append(IntStream.concat(IntStream.range(0, 200), IntStream.of(777))
                .mapToObj(value -> table.data("f" + value, 2 + value / 10, value, value))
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
    void aValueThatWasOnlyEverInTheOpenChunkLeavesTheBoundsWithItsFile() {
        table.append(table.data("kept", 2, 1, 5));
        table.append(table.data("secret", 2, 777, 777));
        assertThat(bounds()).containsExactly(1L, 777L);
        remove("secret");
        assertThat(bounds()).containsExactly(1L, 5L);
    }

    @ParameterizedTest
    @CsvSource({"no metrics, true", "no metrics, false", "only counts, false", "only lower, false", "crossed, true"})
    void boundsAreShownOnlyWhileEveryLiveFileGivesThem(String flaw, boolean comesFirst) {
        FileEntry.Builder odd = table.data("odd", 2, 7, 8).toBuilder();
        switch (flaw) {
            case "no metrics" -> odd.clearColumns();
            case "only counts" -> odd.getColumnsBuilder(0).clearLower().clearUpper();
            case "only lower" -> odd.getColumnsBuilder(0).clearUpper();
            default ->
                odd.getColumnsBuilder(0)
                        .setUpper(table.data("low", 2, 0, 0).getColumns(0).getUpper());
        }
        FileEntry.Builder nulls = table.data("nulls").toBuilder();
        nulls.getColumnsBuilder(0).clearLower().clearUpper().setNullCount(10);
        List<FileEntry> files = List.of(odd.build(), table.data("sound", 2, 1, 5), nulls.build());
        (comesFirst ? files : files.reversed()).forEach(table::append);

        for (int hours = 0; hours < 2; hours++) {
            assertThat(table.catalog.tables().statistics(table.ref).getColumnsList())
                    .singleElement()
                    .matches(amount -> !amount.hasLower() && !amount.hasUpper());
            table.memory.advance(Duration.ofHours(1));
            table.memory.tidy();
        }
        remove("odd");
        table.memory.tidy();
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
