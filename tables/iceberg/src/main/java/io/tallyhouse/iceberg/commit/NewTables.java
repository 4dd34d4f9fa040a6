package io.tallyhouse.iceberg.commit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.JsonUtil;

/** Turns a request to create a table into its first definition. */
public final class NewTables {
    /** A new table that asks for a location below this one leaves the choice to the server. */
    public static final String ANYWHERE = TableId.BUCKET_URI + "anywhere";

    private NewTables() {}

    public static DefinitionChange first(TableId table, ObjectNode request) {
        return IcebergRefusals.checked("table", () -> {
            if (request.hasNonNull("location")
                    && !JsonUtil.getString("location", request).startsWith(ANYWHERE + "/")) {
                Unsupported.refuseLocation(table, JsonUtil.getString("location", request));
            }
            Map<String, String> properties = new HashMap<>(Definitions.DEFAULT_PROPERTIES);
            if (request.hasNonNull("properties")) {
                properties.putAll(JsonUtil.getStringMap("properties", request));
            }
            Unsupported.refuseProperties(table, properties);

            Schema schema = SchemaParser.fromJson(JsonUtil.get("schema", request));
            DefinitionLimits.check(schema);
            PartitionSpec spec = request.get("partition-spec") instanceof ObjectNode given
                    ? PartitionSpecParser.fromJson(given.deepCopy().put("spec-id", 0))
                            .bind(schema)
                    : PartitionSpec.unpartitioned();
            SortOrder order = request.get("write-order") instanceof ObjectNode given
                            && !given.path("fields").isEmpty()
                    ? SortOrderParser.fromJson(given.deepCopy().put("order-id", 1))
                            .bind(schema)
                    : SortOrder.unsorted();
            TableMetadata metadata = TableMetadata.newTableMetadata(schema, spec, order, table.location(), properties);
            DefinitionLimits.check(metadata);
            DefinitionChange.Builder first =
                    Definitions.first(metadata.schema(), metadata.spec(), metadata.sortOrder(), metadata.properties())
                            .toBuilder();
            NameEdit.withSchema(first.getNextBuilder(), metadata.schema());
            return first.build();
        });
    }
}
