package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.MicroBatches;
import org.apache.iceberg.MicroBatches.MicroBatchBuilder;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamingReadTest {
    private final MemoryLake lake = new MemoryLake();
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

    /** Release 0.2.0 showed them in that order too. Twelve files make a tail, and 8,300 overflow a manifest. */
    @ParameterizedTest
    @CsvSource({"0, 12, 5", "2, 12, 5", "2, 12, 2", "0, 40, 5", "40, 40, 2", "2, 8300, 0"})
    void aSnapshotsFilesKeepTheOrderOfItsCommitWhenAColumnIsWidened(int earlier, int count, int nullEvery) {
        List<String> added = appendAfter(earlier, count, nullEvery);

        assertThat(streamed(count)).isEqualTo(added);
        widen();
        assertThat(streamed(count)).isEqualTo(added);
    }

    @Test
    void filesThatKeepChangingShelvesHaveOneOrderTooAndFewManifests() {
        List<String> added = appendAfter(2, 600, 2);
        List<String> first = streamed(600);
        Table engine = lake.engine(table);

        assertThat(first).containsExactlyInAnyOrderElementsOf(added);
        assertThat(engine.currentSnapshot().dataManifests(engine.io())).hasSizeLessThan(140);
        widen();
        assertThat(streamed(600)).isEqualTo(first);
    }

    /** @param nullEvery how far apart the files of the null partition are, or 0 for none */
    private List<String> appendAfter(int earlier, int count, int nullEvery) {
        lake.commit(table, Operation.APPEND, files(earlier), List.of());
        PartitionSpec spec = lake.engine(table).spec();
        List<DataFile> added = IntStream.range(0, count)
                .mapToObj(id -> nullEvery > 0 && id % nullEvery == 1
                        ? DataFiles.builder(spec)
                                .copy(lake.dataFile(table, id))
                                .withPartition(new PartitionData(spec.partitionType()))
                                .build()
                        : lake.dataFile(table, id))
                .toList();
        lake.commit(table, Operation.APPEND, added, List.of());
        return added.stream().map(DataFile::location).toList();
    }

    private void widen() {
        lake.engine(table)
                .updateSchema()
                .updateColumn("day", Types.LongType.get())
                .commit();
    }

    /** In two batches, the second of which resumes by its position. */
    private List<String> streamed(int count) {
        Table engine = lake.engine(table);
        MicroBatchBuilder batches =
                MicroBatches.from(engine.currentSnapshot(), engine.io()).specsById(engine.specs());
        return Stream.of(
                        batches.generate(0, count / 3, Long.MAX_VALUE, false),
                        batches.generate(count / 3, count, Long.MAX_VALUE, false))
                .flatMap(batch -> batch.tasks().stream())
                .map(task -> task.file().location())
                .toList();
    }

    private List<DataFile> files(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> lake.dataFile(table, id))
                .toList();
    }
}
