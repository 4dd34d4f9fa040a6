package io.tallyhouse.iceberg.commit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdate.AddPartitionSpec;
import org.apache.iceberg.MetadataUpdate.AddSchema;
import org.apache.iceberg.MetadataUpdate.AddSortOrder;
import org.apache.iceberg.MetadataUpdate.SetCurrentSchema;
import org.apache.iceberg.MetadataUpdate.SetDefaultPartitionSpec;
import org.apache.iceberg.MetadataUpdate.SetDefaultSortOrder;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.JsonUtil;

/**
 * The id -1 means the schema, spec or sort order that the request added last. Iceberg's builder refuses it if the table
 * has that one already, as when another commit has just added the same.
 */
final class LastAdded {
    private static final int ID = -1;

    private LastAdded() {}

    /** The updates, with the table's own id in the place of each such -1. */
    static List<MetadataUpdate> resolved(List<MetadataUpdate> updates, TableMetadata table) {
        int schemaId = ID;
        int specId = ID;
        int orderId = ID;
        List<MetadataUpdate> resolved = new ArrayList<>();
        for (MetadataUpdate update : updates) {
            switch (update) {
                case AddSchema added -> schemaId = idOf(added, table);
                case AddPartitionSpec added -> specId = idOf(added, table);
                case AddSortOrder added -> orderId = idOf(added, table);
                default -> {}
            }
            resolved.add(
                    switch (update) {
                        case SetCurrentSchema set when set.schemaId() == ID -> new SetCurrentSchema(schemaId);
                        case SetDefaultPartitionSpec set when set.specId() == ID -> new SetDefaultPartitionSpec(specId);
                        case SetDefaultSortOrder set when set.sortOrderId() == ID -> new SetDefaultSortOrder(orderId);
                        default -> update;
                    });
        }
        return resolved;
    }

    private static int idOf(AddSchema added, TableMetadata table) {
        return table.schemas().stream()
                .filter(added.schema()::sameSchema)
                .map(Schema::schemaId)
                .findFirst()
                .orElse(ID);
    }

    private static int idOf(AddPartitionSpec added, TableMetadata table) {
        // Specs are compared by their fields alone, and this one need not fit the columns that the request replaces.
        PartitionSpec wanted = CoreInternals.bindUnchecked(added.spec(), new Schema());
        return table.specs().stream()
                .filter(wanted::compatibleWith)
                .map(PartitionSpec::specId)
                .findFirst()
                .orElse(ID);
    }

    private static int idOf(AddSortOrder added, TableMetadata table) {
        JsonNode wanted = fields(SortOrderParser.toJson(added.sortOrder()));
        return table.sortOrders().stream()
                .filter(order -> fields(SortOrderParser.toJson(order)).equals(wanted))
                .map(SortOrder::orderId)
                .findFirst()
                .orElse(ID);
    }

    private static JsonNode fields(String sortOrder) {
        return JsonUtil.parse(sortOrder, order -> order.required("fields"));
    }
}
