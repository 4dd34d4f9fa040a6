package io.tallyhouse.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class FileTextsTest {
    @Test
    void aLongCommitLosesOnlyTheStatisticsOfItsLastColumns() {
        List<Integer> ids = IntStream.rangeClosed(1, 9).boxed().toList();
        PartitionSpec spec = PartitionSpec.builderFor(new Schema(
                        Lists.transform(ids, id -> Types.NestedField.optional(id, "c" + id, Types.LongType.get()))))
                .identity("c9")
                .build();
        DataFile file = DataFiles.builder(spec)
                .withPath("s3://b/f.parquet")
                .withFileSizeInBytes(100)
                .withPartitionPath("c9=5")
                .withMetrics(new Metrics(7L, null, Maps.toMap(ids, _ -> 7L), null, null))
                .build();
        List<String> texts = FileTexts.format(List.of(file), spec);
        int length = texts.getFirst().length();

        DataFile shorter = FileTexts.parse(FileTexts.shortened(texts, spec, length - 1), spec)
                .getFirst();

        assertThat(FileTexts.shortened(texts, spec, length)).isEqualTo(texts);
        assertThat(shorter.valueCounts()).containsOnlyKeys(1, 2, 3, 4, 5, 6);
        assertThat(shorter.recordCount()).isEqualTo(7);
        assertThat(shorter.partition().get(0, Long.class)).isEqualTo(5);
    }
}
