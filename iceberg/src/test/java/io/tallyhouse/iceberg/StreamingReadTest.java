package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MicroBatches;
import org.apache.iceberg.Table;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamingReadTest {
    private final Lake lake = new Lake();
    private final TableRef table = lake.create(Map.of());

    /** Two earlier files make a tail, and forty a stored list. The last commit may add to the former spec too. */
    @ParameterizedTest
    @CsvSource({"2, 0", "2, 2", "40, 0", "40, 2"})
    void aMicroBatchHasEveryFileOfItsSnapshotAfterAChangeOfPartitioning(int earlier, int lateInOldSpec) {
        List<DataFile> late = files(lateInOldSpec);
        lake.commit(table, Operation.APPEND, files(earlier), List.of());
        lake.engine(table).updateSpec().removeField("day").commit();
        lake.commit(table, Operation.APPEND, files(earlier), List.of());
        List<DataFile> added = Stream.concat(files(2).stream(), late.stream()).toList();
        lake.commit(table, Operation.APPEND, added, List.of());
        Table engine = lake.engine(table);

        assertThat(MicroBatches.from(engine.currentSnapshot(), engine.io())
                        .specsById(engine.specs())
                        .generate(0, added.size(), Long.MAX_VALUE, false)
                        .tasks())
                .map(task -> task.file().location())
                .containsExactlyInAnyOrderElementsOf(
                        added.stream().map(DataFile::location).toList());
    }

    private List<DataFile> files(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> lake.dataFile(table, id))
                .toList();
    }
}
