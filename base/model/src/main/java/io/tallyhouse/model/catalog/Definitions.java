package io.tallyhouse.model.catalog;

import com.google.common.collect.Ordering;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableProperties;

/** Turns Iceberg's schemas, specs and sort orders into the catalog's rows. */
public final class Definitions {
    /** We merge manifests ourselves and discard an engine's, so it would merge the same ones at every commit. */
    public static final Map<String, String> DEFAULT_PROPERTIES =
            Map.of(TableProperties.MANIFEST_MERGE_ENABLED, "false");

    /** The table property under which an engine's append lands on whatever the head is. */
    public static final String BLIND_APPENDS = "commit.blind-appends.enabled";

    /** Older schemas are listed only while a listed snapshot uses them. */
    private static final int LISTED_SCHEMAS = 20;

    /** Iceberg numbers partition fields from 1000. */
    private static final int BEFORE_FIRST_PARTITION_FIELD = 999;

    private Definitions() {}

    /**
     * Which set of manifests engines are shown. A table of release 0.1.0 starts at the second, since what that release
     * rendered has bounds that some engines misread.
     */
    public static int edition(DefinitionOrBuilder definition) {
        return definition.getView().hasEdition() ? definition.getView().getEdition() : 1;
    }

    public static void raiseEdition(DefinitionOrBuilder present, DefinitionView.Builder next) {
        next.setEdition(edition(present) + 1).setHadEditionZero(!mayBeOfFirstRelease(present));
    }

    /** True also if a column's type changed under 0.2.0 or 0.3.0, which did not note where the edition began. */
    public static boolean mayBeOfFirstRelease(DefinitionOrBuilder definition) {
        return edition(definition) > 0 && !definition.getView().getHadEditionZero();
    }

    public static boolean allowsBlindAppends(Definition definition) {
        return Boolean.parseBoolean(
                definition.getPropertiesOrDefault(BLIND_APPENDS, "false").strip());
    }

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
                        .putAllProperties(properties)
                        .setView(DefinitionView.newBuilder().setEdition(0))
                        .setNames(NameHistory.getDefaultInstance()))
                .addAddedParts(part(schema))
                .addAddedParts(part(spec))
                .addAddedParts(part(order))
                .build();
    }

    /** The current schema and the newest few. The very newest must be there, since the next is numbered after it. */
    public static Set<Integer> listedSchemas(Iterable<Integer> ids, int currentId) {
        Set<Integer> listed = new TreeSet<>(Ordering.<Integer>natural().greatestOf(ids, LISTED_SCHEMAS));
        listed.add(currentId);
        return listed;
    }

    /** Whether the table's columns have been replaced since the snapshot, so that only its own schema reads it. */
    public static boolean isFromBeforeRedefinition(Definition definition, long snapshotId) {
        return snapshotId > 0 && snapshotId <= definition.getRedefinedAfterSnapshot();
    }

    /** What the successor of this definition must remember, for Iceberg's metadata log. */
    public static List<EarlierDefinition> versionsThrough(Definition definition) {
        List<EarlierDefinition> all = new ArrayList<>(definition.getView().getEarlierList());
        all.add(EarlierDefinition.newBuilder()
                .setVersion(definition.getVersion())
                .setCreatedAtMs(definition.getCreatedAtMs())
                .build());
        return all.subList(
                Math.max(0, all.size() - TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT), all.size());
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

    /** Iceberg takes any value but true for false. */
    public static boolean allowsExpiry(DefinitionOrBuilder definition) {
        return Boolean.parseBoolean(definition
                .getPropertiesOrDefault(TableProperties.GC_ENABLED, "true")
                .strip());
    }
}
