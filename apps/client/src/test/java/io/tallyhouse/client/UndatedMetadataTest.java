package io.tallyhouse.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;

class UndatedMetadataTest {
    @Test
    void aTableThatWasWrittenAheadOfThisClockCanBeChanged() {
        Schema schema = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()));
        TableMetadata made = TableMetadata.newTableMetadata(schema, PartitionSpec.unpartitioned(), "s3://t", Map.of());
        long laterMs = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();
        ObjectNode metadata = JsonUtil.parse(TableMetadataParser.toJson(made), ObjectNode.class::cast);
        metadata.put("last-updated-ms", laterMs)
                .put("current-snapshot-id", 1)
                .put("last-sequence-number", 1)
                .remove("refs");
        metadata.putArray("snapshots")
                .addObject()
                .put("snapshot-id", 1)
                .put("sequence-number", 1)
                .put("timestamp-ms", laterMs)
                .put("manifest-list", "s3://t/list");
        metadata.putArray("snapshot-log").addObject().put("snapshot-id", 1).put("timestamp-ms", laterMs);
        metadata.putArray("metadata-log")
                .addObject()
                .put("metadata-file", "s3://t/1")
                .put("timestamp-ms", laterMs);
        JsonNode loaded =
                metadata.objectNode().put("metadata-location", "s3://t/2").set("metadata", metadata);

        TableMetadata base = UndatedMetadata.of(loaded);

        assertThat(base.replaceProperties(Map.of("a", "b")).properties()).containsEntry("a", "b");
        assertThat(base.currentSnapshot().snapshotId()).isOne();
    }
}
