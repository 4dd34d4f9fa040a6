package io.tallyhouse.ingest;

import com.google.common.collect.Iterables;
import io.tallyhouse.ingest.rows.Columns;
import io.tallyhouse.ingest.rows.EventTime;
import io.tallyhouse.ingest.rows.FirstColumns;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;

/** The definitions that events give to tables. */
public final class EventDefinitions {
    private EventDefinitions() {}

    static DefinitionChange first(FirstColumns columns, Optional<String> partitionBy) {
        Schema schema = columns.schema();
        if (schema.columns().isEmpty()) {
            throw Failure.INVALID.because("the events have no values to make columns from");
        }
        Map<String, String> properties = new HashMap<>(Definitions.DEFAULT_PROPERTIES);
        properties.putAll(columns.properties());
        return Definitions.first(schema, byDay(schema, partitionBy), SortOrder.unsorted(), properties);
    }

    /** @param partitionBy a time column, or {@code none}; if absent, the one that says when an event happened */
    public static PartitionSpec byDay(Schema schema, Optional<String> partitionBy) {
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        if (!partitionBy.equals(Optional.of(EventTime.NONE))) {
            String source = EventTime.in(schema, partitionBy);
            String name = source + "_day";
            while (schema.caseInsensitiveFindField(name) != null) {
                name += "_";
            }
            spec.day(source, name);
        }
        return spec.build();
    }

    /** @param columns the layout's, and then new ones */
    static DefinitionChange widened(TableLayout layout, Schema columns) {
        Definition present = layout.definition();
        int id = Collections.max(present.getSchemaIdsList()) + 1;
        Schema schema = new Schema(
                id,
                FirstColumns.inTheirPlaces(
                        columns.columns(), layout.schema().columns().size(), present.getPropertiesMap()),
                columns.identifierFieldIds());
        Definition.Builder next = present.toBuilder()
                .setCurrentSchemaId(id)
                .setLastColumnId(schema.highestFieldId())
                .clearSchemaIds()
                .addAllSchemaIds(
                        Definitions.listedSchemas(Iterables.concat(present.getSchemaIdsList(), List.of(id)), id));
        next.getViewBuilder()
                .setHighestUsedColumnId(schema.highestFieldId())
                .clearEarlier()
                .addAllEarlier(Definitions.versionsThrough(present));
        return DefinitionChange.newBuilder()
                .setNext(next)
                .addAddedParts(Definitions.part(schema))
                .build();
    }

    /** The last field id of each name that a top-level column has given up, by its folded name. */
    static Map<String, Integer> formerIds(Definition definition) {
        Map<String, Integer> ids = new HashMap<>();
        definition.getNames().getFormerList().stream()
                .filter(former -> former.getParentId() < 0)
                .forEach(former -> ids.put(Columns.fold(former.getName()), former.getId()));
        return ids;
    }
}
