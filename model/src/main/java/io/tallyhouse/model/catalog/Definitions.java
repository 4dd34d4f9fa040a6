package io.tallyhouse.model.catalog;

import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;

/** Turns Iceberg's schemas, specs and sort orders into the catalog's rows. */
public final class Definitions {
    /** Iceberg numbers partition fields from 1000. */
    private static final int BEFORE_FIRST_PARTITION_FIELD = 999;

    private Definitions() {}

    public static DefinitionChange first(
            Schema schema, PartitionSpec spec, SortOrder order, Map<String, String> properties) {
        return DefinitionChange.newBuilder()
                .setNext(Definition.newBuilder()
                        .setCurrentSchemaId(schema.schemaId())
                        .setDefaultSpecId(spec.specId())
                        .setDefaultSortOrderId(order.orderId())
                        .setLastColumnId(schema.highestFieldId())
                        .setLastPartitionId(spec.fields().stream()
                                .mapToInt(field -> field.fieldId())
                                .max()
                                .orElse(BEFORE_FIRST_PARTITION_FIELD))
                        .addSchemaIds(schema.schemaId())
                        .addSpecIds(spec.specId())
                        .addSortOrderIds(order.orderId())
                        .putAllProperties(properties))
                .addAddedParts(part(schema))
                .addAddedParts(part(spec))
                .addAddedParts(part(order))
                .build();
    }

    public static DefinitionPart part(Schema schema) {
        return part(DefinitionPart.Kind.SCHEMA, schema.schemaId(), SchemaParser.toJson(schema));
    }

    public static DefinitionPart part(PartitionSpec spec) {
        return part(DefinitionPart.Kind.SPEC, spec.specId(), PartitionSpecParser.toJson(spec));
    }

    public static DefinitionPart part(SortOrder order) {
        return part(DefinitionPart.Kind.SORT_ORDER, order.orderId(), SortOrderParser.toJson(order));
    }

    private static DefinitionPart part(DefinitionPart.Kind kind, int id, String json) {
        return DefinitionPart.newBuilder().setKind(kind).setId(id).setJson(json).build();
    }
}
