package io.tallyhouse.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.SnapshotParser;
import org.junit.jupiter.api.Test;

class ListedSnapshotTest {
    @Test
    void aCharacterThatNeedsAnEscapeIsFoundAnywhereInALongValue() {
        for (char special = 0; special < 256; special++) {
            for (int position = 0; position < 18; position++) {
                String value = "x".repeat(position) + special + "é".repeat(9);
                Snapshot snapshot =
                        Snapshot.newBuilder().setId(1).putSummary("k", value).build();

                assertThat(ListedSnapshot.of(snapshot).needsEscapes())
                        .isEqualTo(special < ' ' || special == '"' || special == '\\');
            }
        }
    }

    @Test
    void aWritersTextStaysTextAndCannotReplaceTheCatalogsCounts() {
        Map<String, String> own = Map.of("a\"", "\\", "line\n", "\0\t", "é😀", "\",\"b\":\"", "", "");
        Snapshot snapshot = Snapshot.newBuilder()
                .setId(1)
                .putAllSummary(own)
                .putAllSummary(Map.of("total-records", "9", "added-records", "9", "operation", "delete"))
                .build();

        TableListing listing = new TableListing(
                new TableId(1, 1, 1),
                Definition.getDefaultInstance(),
                SnapshotLine.unpacked(List.of(ListedSnapshot.of(snapshot))),
                List.of(),
                new WrittenBlocks(0),
                List.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                Optional.empty(),
                SparkGuards.NONE);
        MetadataText text = new MetadataText(false);

        new HistoryWriter(listing, text).writeSnapshots(listing.line().stretches());
        org.apache.iceberg.Snapshot parsed =
                SnapshotParser.fromJson(text.finish().toStringUtf8());

        assertThat(parsed.operation()).isEqualTo("append");
        assertThat(parsed.summary())
                .containsAllEntriesOf(own)
                .containsEntry("total-records", "0")
                .doesNotContainKeys("added-records", "b");
    }
}
