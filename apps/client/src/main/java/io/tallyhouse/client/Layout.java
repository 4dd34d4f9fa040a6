package io.tallyhouse.client;

import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.UUIDUtil;

/** What a handle last saw of its table. A head shows only the current spec, and a load all of them. */
record Layout(UUID uuid, String location, Schema schema, PartitionSpec spec, Map<Integer, PartitionSpec> specs) {
    static Layout of(Head head) {
        PartitionSpec spec = head.partitionSpec();
        return new Layout(head.tableUuid(), head.location(), head.schema(), spec, Map.of(spec.specId(), spec));
    }

    static Layout of(TableMetadata metadata) {
        return new Layout(
                UUID.fromString(metadata.uuid()),
                metadata.location(),
                metadata.schema(),
                metadata.spec(),
                metadata.specsById());
    }

    String newDataLocation() {
        return location + "/data/" + UUIDUtil.generateUuidV7() + ".parquet";
    }
}
