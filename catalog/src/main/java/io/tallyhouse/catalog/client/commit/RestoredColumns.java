package io.tallyhouse.catalog.client.commit;

import static io.tallyhouse.model.catalog.DefinitionPart.Kind.SCHEMA;

import com.google.common.collect.Iterables;
import io.tallyhouse.data.columns.NameHistories;
import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Deduplication;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.NameHistory;
import io.tallyhouse.model.catalog.RowExpiry;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.Tables;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;

/**
 * The definition that a restore needs. Ordinary changes of schema keep old files readable, so they stay. A replacement
 * does not, so a restore across one brings back the snapshot's own columns, with partitioning that fits them.
 */
record RestoredColumns(Tables tables, TableId table, TableLayout now, Snapshot restored) {
    /** @param revived the files that the restore brings back to {@code head} */
    Optional<DefinitionChange> change(long head, RestoredFiles revived) {
        DefinitionPart own = schemaPart(restored.getSchemaId());
        Schema then = SchemaParser.fromJson(own.getJson());
        if (!hasUnreadableColumn(then) && !Redefinitions.cameAfter(tables, table, now, restored.getId(), head)) {
            return Optional.empty();
        }
        List<PartitionSpec> specs =
                now.specs().values().stream().map(this::withSources).toList();
        Schema schema = widened(then, specs);
        Definition present = now.definition();
        requireFit(present.getPropertiesMap(), schema);
        NameHistory names = NameHistories.moved(present.getNames(), now.schema(), schema);
        Definition.Builder next = present.toBuilder()
                .setCurrentSchemaId(schema.schemaId())
                .setRedefinedAfterSnapshot(head)
                .setNames(NameHistories.bounded(NameHistories.replaced(names, now.schema(), schema), schema))
                .clearSchemaIds()
                .addAllSchemaIds(Definitions.listedSchemas(
                        Iterables.concat(present.getSchemaIdsList(), List.of(schema.schemaId())), schema.schemaId()));
        next.getViewBuilder().clearEarlier().addAllEarlier(Definitions.versionsThrough(present));
        followSources(specs, schema, next);
        if (TypeChanges.changesAType(now.schema(), schema)) {
            Definitions.raiseEdition(present, next.getViewBuilder());
        }

        PartitionSpec spec = partitioning(schema, revived);
        Set<Integer> specIds = new TreeSet<>(present.getSpecIdsList());
        specIds.add(spec.specId());
        specIds.addAll(revived.specIds());
        next.setDefaultSpecId(spec.specId()).clearSpecIds().addAllSpecIds(specIds);

        SortOrder order = SortOrder.unsorted();
        Set<Integer> orderIds = new TreeSet<>(present.getSortOrderIdsList());
        orderIds.add(order.orderId());
        next.setDefaultSortOrderId(order.orderId()).clearSortOrderIds().addAllSortOrderIds(orderIds);

        // The table may have this schema already, but the columns that keep statistics are taken from an added one.
        DefinitionChange.Builder change = DefinitionChange.newBuilder()
                .setNext(next)
                .addAddedParts(schema.schemaId() == own.getId() ? own : Definitions.part(schema))
                .addAddedParts(Definitions.part(order));
        if (!now.specs().containsKey(spec.specId())) {
            change.addAddedParts(Definitions.part(spec));
        }
        return Optional.of(change.build());
    }

    /** Properties stay, and one that named a missing column would stop every post. */
    private void requireFit(Map<String, String> properties, Schema schema) {
        try {
            var _ = Deduplication.of(properties, schema);
            var _ = RowExpiry.of(properties, schema);
        } catch (RequestException misfit) {
            throw Failure.INVALID.because(
                    "the columns of snapshot %d cannot be brought back (%s); reset that property first"
                            .formatted(restored.getId(), misfit.getMessage()),
                    misfit);
        }
    }

    /** 0.1.0 did not note a replacement in the definition, and the snapshot that shows it may have expired. */
    private boolean hasUnreadableColumn(Schema then) {
        return TypeUtil.indexById(then.asStruct()).values().stream()
                .filter(field -> now.schema().findField(field.fieldId()) != null)
                .anyMatch(
                        field -> !TypeChanges.canRead(field.type(), now.schema().findType(field.fieldId())));
    }

    /** A column that has been partitioned by in a wider type keeps that type, since later snapshots' partitions need it. */
    private Schema widened(Schema then, List<PartitionSpec> specs) {
        Map<Integer, Type> wider = new HashMap<>();
        for (PartitionSpec spec : specs) {
            for (PartitionField field : spec.fields()) {
                Type type = wider.getOrDefault(field.sourceId(), then.findType(field.sourceId()));
                Type partitioned = spec.schema().findType(field.sourceId());
                if (type != null
                        && partitioned != null
                        && !type.equals(partitioned)
                        && TypeChanges.canRead(type, partitioned)) {
                    wider.put(field.sourceId(), partitioned);
                }
            }
        }
        return wider.isEmpty()
                ? then
                : new Schema(
                        Collections.max(now.definition().getSchemaIdsList()) + 1,
                        TypeUtil.replaceFieldTypes(then, wider).columns(),
                        then.identifierFieldIds());
    }

    private void followSources(List<PartitionSpec> specs, Schema schema, Definition.Builder next) {
        try {
            specs.forEach(spec -> TypeChanges.followSources(spec, schema, next.getViewBuilder()));
        } catch (RequestException clash) {
            throw Failure.INVALID.because(
                    "the columns of snapshot %d cannot be brought back (%s); copy that snapshot into a new table"
                            .formatted(restored.getId(), clash.getMessage()),
                    clash);
        }
    }

    /** Snapshots do not record their partitioning, so it is that of the newest rows if it still fits, or else none. */
    private PartitionSpec partitioning(Schema schema, RestoredFiles revived) {
        Stream<PartitionSpec> newest = revived.newestDataBySpec().entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(spec -> now.spec(spec.getKey()))
                .stream();
        return Stream.concat(
                        newest,
                        now.specs().values().stream()
                                .filter(spec -> spec.fields().isEmpty()))
                .filter(spec -> spec.fields().stream().allMatch(field -> schema.findField(field.sourceId()) != null))
                .findFirst()
                .orElseGet(() -> PartitionSpec.builderFor(schema)
                        .withSpecId(Collections.max(now.specs().keySet()) + 1)
                        .build());
    }

    private PartitionSpec withSources(PartitionSpec spec) {
        Integer schemaId = now.definition().getView().getSpecSchemaIdsMap().get(spec.specId());
        return schemaId == null
                ? spec
                : spec.toUnbound()
                        .bind(SchemaParser.fromJson(schemaPart(schemaId).getJson()), true);
    }

    private DefinitionPart schemaPart(int id) {
        return tables.parts(table, SCHEMA, List.of(id)).stream()
                .findAny()
                .orElseThrow(() -> Failure.EXPIRED.because("schema %d is no longer kept".formatted(id)));
    }
}
