package io.tallyhouse.iceberg.commit;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Deduplication;
import io.tallyhouse.model.catalog.RowExpiry;
import io.tallyhouse.model.catalog.SchemaLimits;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/** What any table's schemas, specs and sort orders must satisfy, beyond Iceberg's own checks. */
final class DefinitionLimits {
    /** Iceberg reserves the highest ids for its metadata columns. */
    private static final int MAX_COLUMN_ID = Integer.MAX_VALUE - 201;

    private static final int MAX_PARTITION_FIELDS = 64;

    /** Every load lists them all. */
    private static final int MAX_SPECS_OR_ORDERS = 256;

    private DefinitionLimits() {}

    static void check(Schema schema) {
        Set<Integer> ids = new HashSet<>();
        checkIds(schema.asStruct(), ids);
        require(
                !ids.isEmpty() && ids.size() <= SchemaLimits.MAX_COLUMNS,
                "a schema has 1 to " + SchemaLimits.MAX_COLUMNS + " columns, nested ones included");
        require(!TypeUtil.indexByName(schema.asStruct()).containsKey(""), "a column needs a name");
    }

    static void check(TableMetadata metadata) {
        var _ = Deduplication.of(metadata.properties(), metadata.schema());
        var _ = RowExpiry.of(metadata.properties(), metadata.schema());
        for (PartitionSpec spec : metadata.specs()) {
            require(
                    spec.specId() < MAX_SPECS_OR_ORDERS,
                    "a table can have had at most " + MAX_SPECS_OR_ORDERS + " partition specs");
            require(
                    spec.fields().size() <= MAX_PARTITION_FIELDS,
                    "a partition spec has at most " + MAX_PARTITION_FIELDS + " fields");
            for (PartitionField field : spec.fields()) {
                require(
                        !(field.transform() instanceof UnknownTransform),
                        "unknown partition transform " + field.transform());
            }
        }
        Map<String, String> escapedNames = new HashMap<>();
        for (PartitionField field : metadata.spec().fields()) {
            String twin = escapedNames.put(AvroSchemaUtil.makeCompatibleName(field.name()), field.name());
            require(
                    twin == null,
                    "Iceberg's manifests cannot tell the partition fields '%s' and '%s' apart; rename one of them"
                            .formatted(twin, field.name()));
        }
        require(
                metadata.sortOrders().size() <= MAX_SPECS_OR_ORDERS,
                "a table has at most " + MAX_SPECS_OR_ORDERS + " sort orders");
    }

    /** Engines cannot read a table in which one id means two partition fields. One that is so already may still change. */
    static void checkPartitionIds(TableMetadata before, TableMetadata after) {
        for (PartitionSpec spec : after.specs()) {
            require(
                    before.specsById().containsKey(spec.specId())
                            || spec.fields().stream()
                                            .map(PartitionField::fieldId)
                                            .distinct()
                                            .count()
                                    == spec.fields().size(),
                    "two fields of a partition spec have the same id");
        }
        SetMultimap<Integer, String> known = partitionMeanings(before);
        partitionMeanings(after)
                .asMap()
                .forEach((id, meanings) -> require(
                        meanings.size() == 1 || known.get(id).containsAll(meanings),
                        "partition field id %d cannot mean each of %s; a new field needs a new id"
                                .formatted(id, meanings)));
    }

    /** A void field stands for one that was dropped, and keeps its id. */
    private static SetMultimap<Integer, String> partitionMeanings(TableMetadata table) {
        List<PartitionField> fields =
                table.specs().stream().flatMap(spec -> spec.fields().stream()).toList();
        SetMultimap<Integer, String> meanings = TreeMultimap.create();
        SetMultimap<Integer, Integer> sources = HashMultimap.create();
        for (PartitionField field : fields.stream()
                .sorted(Comparator.comparing(each -> each.transform().isVoid()))
                .toList()) {
            if (sources.put(field.fieldId(), field.sourceId())
                    || !field.transform().isVoid()) {
                meanings.put(field.fieldId(), "%s(%d)".formatted(field.transform(), field.sourceId()));
            }
        }
        return meanings;
    }

    private static void checkIds(Type type, Set<Integer> seen) {
        if (type.isNestedType()) {
            for (NestedField field : type.asNestedType().fields()) {
                require(
                        field.fieldId() >= 0 && field.fieldId() <= MAX_COLUMN_ID && seen.add(field.fieldId()),
                        "column '%s' has a repeated or reserved id".formatted(field.name()));
                checkIds(field.type(), seen);
            }
        }
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw Failure.INVALID.because(problem);
        }
    }
}
