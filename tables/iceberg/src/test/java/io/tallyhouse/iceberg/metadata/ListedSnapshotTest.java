package io.tallyhouse.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Snapshot;
import java.util.Map;
import org.apache.iceberg.SnapshotParser;
import org.junit.jupiter.api.Test;

class ListedSnapshotTest {
    @Test
    void aWritersTextStaysTextAndCannotReplaceTheCatalogsCounts() {
        Map<String, String> own = Map.of("a\"", "\\", "line\n", "\0\t", "é😀", "\",\"b\":\"", "", "");
        Snapshot snapshot = Snapshot.newBuilder()
                .setId(1)
                .putAllSummary(own)
                .putAllSummary(Map.of("total-records", "9", "added-records", "9", "operation", "delete"))
                .build();

        org.apache.iceberg.Snapshot parsed = SnapshotParser.fromJson(
                ListedSnapshot.of(new TableId(1, 1, 1), snapshot, 0).json(false));

        assertThat(parsed.operation()).isEqualTo("append");
        assertThat(parsed.summary())
                .containsAllEntriesOf(own)
                .containsEntry("total-records", "0")
                .doesNotContainKeys("added-records", "b");
    }
}
