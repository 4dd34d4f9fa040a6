package io.tallyhouse.ingest;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tallyhouse.ingest.rows.Columns;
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
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** The definitions that events give to tables. */
public final class EventDefinitions {
    static final String UNPARTITIONED = "none";

    /** Of several times in an event, the first that has one of these names says when it happened. */
    private static final List<String> EVENT_TIME_NAMES =
            List.of("event_time", "event_timestamp", "timestamp", "ts", "time", "occurred_at", "at");

    private EventDefinitions() {}

    static DefinitionChange first(Schema schema, Optional<String> partitionBy) {
        if (schema.columns().isEmpty()) {
            throw Failure.INVALID.because("the events have no values to make columns from");
        }
        return Definitions.first(
                schema, byDay(schema, partitionBy), SortOrder.unsorted(), Definitions.DEFAULT_PROPERTIES);
    }

    /** @param partitionBy a time column, or {@code none}; if absent, the one that says when an event happened */
    public static PartitionSpec byDay(Schema schema, Optional<String> partitionBy) {
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        if (!partitionBy.equals(Optional.of(UNPARTITIONED))) {
            String source = eventTime(schema, partitionBy).name();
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
        Schema schema = new Schema(id, columns.columns(), columns.identifierFieldIds());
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

    /** Where no field reads as a time, the field of numbers whose name says that it is one. */
    static Optional<String> numericEventTime(Schema schema) {
        List<NestedField> numbers = schema.columns().stream()
                .filter(column -> column.type() instanceof Types.LongType
                        || column.type() instanceof Types.DoubleType
                        || column.type() instanceof Types.DecimalType)
                .toList();
        return times(schema).isEmpty()
                ? firstNamed(numbers, EVENT_TIME_NAMES).map(NestedField::name)
                : Optional.empty();
    }

    private static List<NestedField> times(Schema schema) {
        return schema.columns().stream()
                .filter(column ->
                        column.type() instanceof Types.TimestampType || column.type() instanceof Types.DateType)
                .toList();
    }

    private static Optional<NestedField> firstNamed(List<NestedField> columns, List<String> names) {
        return names.stream()
                .flatMap(name -> columns.stream()
                        .filter(column -> Columns.fold(column.name()).equals(Columns.fold(name))))
                .findFirst();
    }

    private static NestedField eventTime(Schema schema, Optional<String> named) {
        List<NestedField> times = times(schema);
        if (named.isEmpty() && times.size() == 1) {
            return times.getFirst();
        }
        return firstNamed(times, named.map(List::of).orElse(EVENT_TIME_NAMES))
                .orElseThrow(() -> Failure.INVALID.because(
                        "set partition-by to the field that says when an event happened, or to none; these read as times: "
                                + Lists.transform(times, NestedField::name)));
    }
}
