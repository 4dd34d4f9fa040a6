package io.tallyhouse.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** A table's pointer at one moment. An empty table's snapshot id is 0. */
public record Head(
        UUID tableUuid,
        long snapshotId,
        Schema schema,
        PartitionSpec partitionSpec,
        String location,
        int shard,
        long totalRecords,
        long totalDataFiles) {

    static Head parse(JsonNode json) {
        Schema schema = SchemaParser.fromJson(json.required("schema"));
        return new Head(
                UUID.fromString(json.required("table-uuid").asText()),
                json.required("snapshot-id").asLong(),
                schema,
                PartitionSpecParser.fromJson(schema, json.required("partition-spec")),
                json.required("location").asText(),
                json.required("shard").asInt(),
                json.required("total-records").asLong(),
                json.required("total-data-files").asLong());
    }
}
