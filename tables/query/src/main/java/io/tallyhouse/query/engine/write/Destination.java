package io.tallyhouse.query.engine.write;

import io.tallyhouse.query.engine.StoredBody;
import io.tallyhouse.query.engine.scan.PinnedTable;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;

/** Where new files go, and in what form. */
public record Destination(
        String tableUuid, String location, Schema schema, PartitionSpec spec, Map<String, String> properties) {
    static Destination of(PinnedTable table) {
        return new Destination(
                table.uuid().toString(), table.location(), table.schema(), table.spec(), table.properties());
    }

    static Destination of(TableMetadata table) {
        return new Destination(table.uuid(), table.location(), table.schema(), table.spec(), table.properties());
    }

    Destination with(Schema columns) {
        return new Destination(tableUuid, location, columns, spec, properties);
    }

    /** Where a change's body goes if it is too large for the checkpoint. */
    StoredBody.Builder forLargeBody() {
        return StoredBody.newBuilder().setTableUuid(tableUuid).setLocation(location);
    }
}
