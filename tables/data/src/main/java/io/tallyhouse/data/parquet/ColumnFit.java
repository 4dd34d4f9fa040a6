package io.tallyhouse.data.parquet;

import static io.tallyhouse.data.parquet.PostedFooter.refusal;

import io.tallyhouse.data.columns.EscapedNames;
import io.tallyhouse.data.columns.NameHistories;
import io.tallyhouse.data.columns.NewFileIds;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.NameHistory;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.Schema;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** Compares a posted file's columns with its table's. It refuses a file of which a value would be lost or changed. */
final class ColumnFit {
    /**
     * A column of the table that is outside lists and maps.
     *
     * @param position among the leaves of the file's schema
     * @param mayBeNull by the file's schema
     * @param provesPresence it, or a struct around it, is required in the table and optional in the file
     */
    record Leaf(
            int position,
            int fieldId,
            org.apache.iceberg.types.Type type,
            MetricsModes.MetricsMode mode,
            boolean mayBeNull,
            boolean provesPresence) {}

    /** What lies between the root and a column. */
    private record Way(boolean inList, boolean mayBeNull, boolean needsProof) {}

    private final TableLayout layout;
    private final MetricsConfig statistics;
    private final List<Leaf> leaves = new ArrayList<>();
    private MessageType withIds = new MessageType("unread");
    private int position;
    private boolean isStandard = true;
    private boolean hasNarrowColumn;

    private ColumnFit(TableLayout layout) {
        this.layout = layout;
        this.statistics = RowWriter.statistics(layout.definition(), layout.schema());
    }

    static ColumnFit of(List<SchemaElement> columns, TableLayout layout) {
        ColumnFit fit = new ColumnFit(layout);
        for (SchemaElement column : columns) {
            if (!Annotations.agree(column)) {
                if (column.isSetType()) {
                    throw refusal("the Parquet file is damaged: its footer gives column '%s' two types"
                            .formatted(column.name));
                }
                // Old writers mislabel a map's entries, which changes no value.
                fit.isStandard = false;
            }
        }
        try {
            MessageType stored = new ParquetMetadataConverter()
                    .fromParquetMetadata(new FileMetaData(1, columns, 0, List.of()))
                    .getFileMetaData()
                    .getSchema();
            if (layout.definition().getNames().getReplacedIdsCount() > 0) {
                NewFileIds ids =
                        new NewFileIds(layout.schema(), layout.definition().getNames());
                columns.stream()
                        .skip(1)
                        .filter(SchemaElement::isSetField_id)
                        .forEach(column -> ids.requireNotReplaced(column.field_id, column.name, "it"));
            }
            TableColumns names = TableColumns.of(naming(columns, layout));
            MessageType identified = names.identify(stored, "the file");
            fit.withIds = identified;
            fit.struct(stored, identified, layout.schema().asStruct(), new Way(false, false, false));
            for (Type column : new Decoder(identified, layout.schema(), layout.defaultSpec()).converted()) {
                throw refusal(
                        "column '%s' is stored as '%s', which tables do not have; write timestamps in microseconds, and integers as signed"
                                .formatted(column.getName(), column));
            }
        } catch (RequestException | IllegalArgumentException unfit) {
            throw refusal("the file does not fit the table: " + unfit.getMessage());
        } catch (IOException | RuntimeException damaged) {
            throw refusal("the Parquet file is damaged: its schema is not valid: " + damaged.getMessage());
        }
        return fit;
    }

    /**
     * The layout by whose names the file is read. In a stored file without ids, a name means the first column that had it.
     * One that is posted now, and will be stored with ids, means the column that has it or had it last, as in events.
     */
    static TableLayout naming(List<SchemaElement> columns, TableLayout layout) {
        if (columns.stream().skip(1).noneMatch(column -> column.isSetType() && !column.isSetField_id())) {
            return layout;
        }
        NameHistory names = withLatestKeepers(layout.definition().getNames(), layout.schema());
        return names.equals(layout.definition().getNames())
                ? layout
                : new TableLayout(
                        layout.definition().toBuilder().setNames(names).build(),
                        layout.schema(),
                        layout.specs(),
                        layout.measuredColumns());
    }

    private static NameHistory withLatestKeepers(NameHistory history, Schema schema) {
        // Of several keepers of a name, the last counts.
        NameHistory.Builder claimed = history.toBuilder();
        claimed.getFormerBuilderList().forEach(former -> former.setIsKeeper(true));
        NameHistory latest = NameHistories.withPresentKeepers(claimed.build(), schema);
        // A name that is still reused has been taken over in another case.
        return latest.getReusesNames() || latest.getAwaitsMapping() ? NameHistory.getDefaultInstance() : latest;
    }

    /** The file's columns, with the table's field ids. */
    MessageType withIds() {
        return withIds;
    }

    List<Leaf> leaves() {
        return leaves;
    }

    /** Whether every column has its id and is stored as Iceberg specifies, so that any engine reads it right. */
    boolean isStandard() {
        return isStandard;
    }

    boolean hasNarrowColumn() {
        return hasNarrowColumn;
    }

    private void struct(GroupType stored, GroupType identified, Types.StructType struct, Way way) {
        Set<Integer> found = new HashSet<>();
        for (int index = 0; index < stored.getFieldCount(); index++) {
            Type.ID id = identified.getType(index).getId();
            NestedField field = id == null ? null : struct.field(id.intValue());
            if (field == null) {
                dropped(stored.getType(index), struct);
            } else {
                found.add(field.fieldId());
                column(stored.getType(index), identified.getType(index), field, way);
            }
        }
        for (NestedField field : struct.fields()) {
            if (field.isRequired() && !found.contains(field.fieldId())) {
                throw refusal("it lacks the required column '%s'".formatted(name(field)));
            }
        }
    }

    /** A writer that knows the ids may not know of a drop yet, which it could as well have preceded. */
    private void dropped(Type column, Types.StructType struct) {
        int id = column.getId() == null ? -1 : column.getId().intValue();
        if (id == RowNumbers.FIELD_ID) {
            // A compacted file is posted again. Nothing will read its rows' former numbers.
            position += countLeaves(column);
            return;
        }
        if (id < 0
                || id > layout.definition().getLastColumnId()
                || layout.schema().findField(id) != null
                || !mayHaveBeenNamed(id, column.getName())) {
            throw refusal("the table has no column '%s'; add it, or leave it out".formatted(column.getName()));
        }
        for (NestedField present : struct.fields()) {
            if (isAlike(present.name(), column.getName())) {
                throw refusal("its column '%s' has the field id %d, which was dropped; that name is now field %d"
                        .formatted(column.getName(), id, present.fieldId()));
            }
        }
        position += countLeaves(column);
    }

    private boolean mayHaveBeenNamed(int id, String stored) {
        NameHistory names = layout.definition().getNames();
        return (names.hasPartlyKnownThroughId() && id <= names.getPartlyKnownThroughId())
                || names.getFormerList().stream()
                        .anyMatch(former -> former.getId() == id && isAlike(former.getName(), stored));
    }

    /** Iceberg's writers escape names. */
    private static boolean isAlike(String name, String stored) {
        return name.equalsIgnoreCase(stored) || EscapedNames.folded(name).equals(EscapedNames.folded(stored));
    }

    private void column(Type stored, Type identified, NestedField field, Way outer) {
        boolean isOptional = stored.isRepetition(Type.Repetition.OPTIONAL);
        Way way = new Way(
                outer.inList(),
                outer.mayBeNull() || isOptional,
                outer.needsProof() || (isOptional && field.isRequired()));
        int leavesBefore = leaves.size();
        isStandard &= Objects.equals(stored.getId(), identified.getId());
        if (stored.isPrimitive()) {
            primitive(stored, field, way);
        } else {
            group(stored.asGroupType(), identified.asGroupType(), field, way);
        }
        // Only a count of nulls outside lists and maps can show that a required value is there.
        isStandard &= !(isOptional && field.isRequired()) || leaves.size() > leavesBefore;
    }

    private void group(GroupType stored, GroupType identified, NestedField field, Way way) {
        Way inside = new Way(true, true, false);
        LogicalTypeAnnotation logical = stored.getLogicalTypeAnnotation();
        boolean hasEntries = stored.getFieldCount() == 1 && stored.getType(0).isRepetition(Type.Repetition.REPEATED);
        switch (field.type()) {
            case Types.StructType struct when logical == null -> struct(stored, identified, struct, way);
            case Types.ListType list
            when hasEntries && LogicalTypeAnnotation.listType().equals(logical) -> {
                Type element = ParquetSchemaUtil.determineListElementType(stored);
                isStandard &= !element.isRepetition(Type.Repetition.REPEATED);
                column(
                        element,
                        ParquetSchemaUtil.determineListElementType(identified),
                        list.fields().getFirst(),
                        inside);
            }
            case Types.MapType map
            when hasEntries
                    && logical != null
                    && stored.getType(0) instanceof GroupType entry
                    && entry.getFieldCount() == 2 -> {
                GroupType numbered = identified.getType(0).asGroupType();
                column(entry.getType(0), numbered.getType(0), map.fields().getFirst(), inside);
                column(entry.getType(1), numbered.getType(1), map.fields().getLast(), inside);
            }
            default -> throw refusal("column '%s' does not read as %s".formatted(name(field), field.type()));
        }
    }

    private void primitive(Type stored, NestedField field, Way way) {
        LogicalTypeAnnotation logical = stored.getLogicalTypeAnnotation();
        if (field.type() instanceof Types.TimestampType wanted
                && logical instanceof TimestampLogicalTypeAnnotation time
                && time.isAdjustedToUTC() != wanted.shouldAdjustToUTC()) {
            throw refusal("column '%s' has %s time zone, and the table's is a %s"
                    .formatted(name(field), time.isAdjustedToUTC() ? "a" : "no", wanted));
        }
        isStandard &= switch (logical) {
            case TimestampLogicalTypeAnnotation time -> time.getUnit() == TimeUnit.MICROS;
            case TimeLogicalTypeAnnotation time -> time.getUnit() == TimeUnit.MICROS;
            case LogicalTypeAnnotation.IntLogicalTypeAnnotation integer -> integer.isSigned();
            case LogicalTypeAnnotation.StringLogicalTypeAnnotation _ -> field.type() instanceof Types.StringType;
            case LogicalTypeAnnotation.UUIDLogicalTypeAnnotation _ -> field.type() instanceof Types.UUIDType;
            case LogicalTypeAnnotation.DateLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.DecimalLogicalTypeAnnotation _ -> true;
            case null -> !(field.type() instanceof Types.StringType);
            default -> false;
        };
        hasNarrowColumn |= ColumnTypes.isNarrower(stored.asPrimitiveType(), field.type());
        if (!way.inList()) {
            MetricsModes.MetricsMode mode = layout.measuredColumns().containsKey(field.fieldId())
                    ? statistics.columnMode(field.fieldId())
                    : MetricsModes.None.get();
            leaves.add(new Leaf(position, field.fieldId(), field.type(), mode, way.mayBeNull(), way.needsProof()));
        }
        position++;
    }

    private String name(NestedField field) {
        return layout.schema().findColumnName(field.fieldId());
    }

    private static int countLeaves(Type column) {
        return column.isPrimitive()
                ? 1
                : column.asGroupType().getFields().stream()
                        .mapToInt(ColumnFit::countLeaves)
                        .sum();
    }
}
