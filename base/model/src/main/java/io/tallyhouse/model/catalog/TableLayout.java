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

    private static final int BYTES_PER_FIELD = 500;

    /** @param parts the current schema, then the specs */
    public static TableLayout parse(Definition definition, List<DefinitionPart> parts) {
        Schema schema = SchemaParser.fromJson(parts.getFirst().getJson());
        Map<Integer, PartitionSpec> bound = parts.stream()
                .skip(1)
                .collect(ImmutableMap.toImmutableMap(
                        DefinitionPart::getId,
                        spec -> JsonUtil.parse(spec.getJson(), json -> PartitionSpecParser.fromJson(schema, json))));
        return new TableLayout(definition, schema, bound, measuredColumns(schema));
    }

    /** The oldest primitive columns, so that adding a column never takes statistics from another. */
    public static Map<Integer, Type> measuredColumns(Schema schema) {
        return new ColumnsById(TypeUtil.indexById(schema.asStruct()).values().stream()
                .filter(field -> field.type().isPrimitiveType())
                .sorted(Comparator.comparingInt(NestedField::fieldId))
                .limit(MAX_MEASURED_COLUMNS)
                .toList());
    }

    /** Roughly what it takes on the heap, for caches. */
    public int estimatedBytes() {
        return 4 * definition.getSerializedSize()
                + BYTES_PER_FIELD * (schema.idToName().size() + 4 * specs.size());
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
