package io.tallyhouse.model.catalog;

import com.google.common.collect.ImmutableMap;
import io.tallyhouse.model.Failure;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.JsonUtil;

/**
 * What it takes to read or write a table's file entries: its current schema, and every spec bound to it.
 *
 * @param measuredColumns the columns that have statistics, by field id
 */
public record TableLayout(
        Definition definition, Schema schema, Map<Integer, PartitionSpec> specs, Map<Integer, Type> measuredColumns) {
    public static final int MAX_MEASURED_COLUMNS = 100;

    public static TableLayout parse(Definition definition, String schemaJson, List<DefinitionPart> specs) {
        Schema schema = SchemaParser.fromJson(schemaJson);
        Map<Integer, PartitionSpec> bound = specs.stream()
                .collect(ImmutableMap.toImmutableMap(
                        DefinitionPart::getId,
                        spec -> JsonUtil.parse(spec.getJson(), json -> PartitionSpecParser.fromJson(schema, json))));
        return new TableLayout(definition, schema, bound, measuredColumns(schema));
    }

    /** The oldest primitive columns, so that adding a column never takes statistics from another. */
    public static Map<Integer, Type> measuredColumns(Schema schema) {
        return TypeUtil.indexById(schema.asStruct()).values().stream()
                .filter(field -> field.type().isPrimitiveType())
                .sorted(Comparator.comparingInt(NestedField::fieldId))
                .limit(MAX_MEASURED_COLUMNS)
                .collect(ImmutableMap.toImmutableMap(NestedField::fieldId, NestedField::type));
    }

    public PartitionSpec defaultSpec() {
        return spec(definition.getDefaultSpecId());
    }

    public PartitionSpec spec(int specId) {
        PartitionSpec spec = specs.get(specId);
        if (spec == null) {
            throw Failure.INVALID.because("the table has no partition spec " + specId);
        }
        return spec;
    }
}
