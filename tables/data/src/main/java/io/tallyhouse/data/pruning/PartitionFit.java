package io.tallyhouse.data.pruning;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.partition.Derivation;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a file's rows lie where pruning looks for them, in the partition that its writer named. Bounds cannot show
 * that of a bucket, so they are taken to if they are in it themselves. See journal/design/proved-bounds.md.
 */
public final class PartitionFit {
    /** A bound of text or bytes that is shorter has not been cut short by any usual writer. */
    private static final int CUT_BYTES = 16;

    private record Field(int position, int sourceId, Type resultType, Filing filing) {
        @Nullable
        Object in(FileEntry file) {
            return Partitions.value(file.getPartition(), position, resultType);
        }

        Type type() {
            return filing.derivation().source();
        }

        boolean is(Derivation.Kind kind) {
            return filing.derivation().kind() == kind;
        }
    }

    private final Schema schema;
    private final List<Field> fields = new ArrayList<>();

    /** For new files. */
    public PartitionFit(PartitionSpec spec, Schema schema) {
        this(spec, schema, _ -> true, false);
    }

    /** For the fields by which this filter judges the table's files. */
    public PartitionFit(TableLayout table, int specId, Filter filter) {
        this(
                table.spec(specId),
                table.schema(),
                filter.fieldIds()::contains,
                Definitions.edition(table.definition()) > 0);
    }

    private PartitionFit(PartitionSpec spec, Schema schema, IntPredicate matters, boolean mayBeOfFirstRelease) {
        this.schema = schema;
        for (int position = 0; position < spec.fields().size(); position++) {
            PartitionField field = spec.fields().get(position);
            Type type = schema.findType(field.sourceId());
            Transform<?, ?> transform = field.transform();
            if (type != null
                    && matters.test(field.sourceId())
                    && !transform.isVoid()
                    && !(transform instanceof UnknownTransform)
                    && transform.canTransform(type)) {
                Filing filing = new Filing(new Derivation(transform, type), mayBeOfFirstRelease);
                fields.add(new Field(position, field.sourceId(), transform.getResultType(type), filing));
            }
        }
    }

    public static boolean concerns(FileEntry file) {
        return file.getKind() == FileKind.DATA && !file.getPartition().isEmpty();
    }

    public boolean isAlwaysRight() {
        return fields.isEmpty();
    }

    /** By the entry's statistics, which must have been proved. */
    public boolean isStatedBy(FileEntry file) {
        return fields.stream()
                .allMatch(field -> file.getColumnsList().stream()
                        .anyMatch(column -> column.getFieldId() == field.sourceId()
                                && isShownBy(
                                        TrustedMetrics.asStated(file, column, field.type()), field, field.in(file))));
    }

    /** @param footer has each column of the file, by its field id. One that it lacks is null, or the partition's value */
    public boolean isShownBy(Map<Integer, ColumnMetrics> footer, FileEntry file) {
        return fields.stream().allMatch(field -> {
            ColumnMetrics column = footer.get(field.sourceId());
            return column == null
                    ? field.is(Derivation.Kind.IDENTITY) || field.in(file) == null
                    : isShownBy(column, field, field.in(file));
        });
    }

    /** Those that {@link #misplacedColumn} needs of a row. */
    public Schema columns() {
        return TypeUtil.select(schema, fields.stream().map(Field::sourceId).collect(Collectors.toSet()));
    }

    /** Gives the name of a column whose value in a row is not in the file's partition. Text may come as bytes. */
    public Function<StructLike, Optional<String>> misplacedColumn(FileEntry file) {
        Schema columns = columns();
        List<@Nullable Object> partition = new ArrayList<>();
        fields.forEach(field -> partition.add(field.in(file)));
        List<List<Integer>> paths = fields.stream()
                .map(field -> positions(columns.asStruct(), field.sourceId()))
                .toList();
        return row -> {
            for (int index = 0; index < fields.size(); index++) {
                Field field = fields.get(index);
                Object value = row;
                for (int position : paths.get(index)) {
                    value = value instanceof StructLike struct ? struct.get(position, Object.class) : null;
                }
                if (value instanceof ByteBuffer text && field.type().typeId() == Type.TypeID.STRING) {
                    value = UTF_8.decode(text.duplicate()).toString();
                }
                if (!field.filing().holds(partition.get(index), value, value)) {
                    return Optional.of(columns.findColumnName(field.sourceId()));
                }
            }
            return Optional.empty();
        };
    }

    /** Iceberg's own accessors refuse text that comes as bytes. Empty if the struct lacks the field. */
    private static List<Integer> positions(Types.StructType struct, int fieldId) {
        for (int position = 0; position < struct.fields().size(); position++) {
            Types.NestedField field = struct.fields().get(position);
            List<Integer> inner =
                    field.type() instanceof Types.StructType nested ? positions(nested, fieldId) : List.of();
            if (field.fieldId() == fieldId || !inner.isEmpty()) {
                return Stream.concat(Stream.of(position), inner.stream()).toList();
            }
        }
        return List.of();
    }

    private static boolean isShownBy(ColumnMetrics column, Field field, @Nullable Object partition) {
        Filing filing = field.filing();
        if (!column.hasNullCount()
                || column.getNanCount() > 0
                || (column.getNullCount() > 0 && !filing.holds(partition, null, null))) {
            return false;
        }
        if (column.hasValueCount() && column.getNullCount() == column.getValueCount()) {
            return true;
        }
        boolean isBucket = field.is(Derivation.Kind.BUCKET) && partition != null;
        Object lower = column.hasLower() ? value(column.getLower(), column.getOrder(), field.type()) : null;
        Object upper = column.hasUpper() ? value(column.getUpper(), column.getOrder(), field.type()) : null;
        if (lower == null || upper == null) {
            return isBucket;
        }
        if (!isBucket) {
            return filing.holds(partition, lower, upper);
        }
        return (mayBeCut(column.getLower(), field) || filing.holds(partition, lower, lower))
                && (mayBeCut(column.getUpper(), field) || filing.holds(partition, upper, upper));
    }

    private static boolean mayBeCut(ByteString bound, Field field) {
        Type.TypeID type = field.type().typeId();
        return bound.size() >= CUT_BYTES && (type == Type.TypeID.STRING || type == Type.TypeID.BINARY);
    }

    /** Null if it is no value of the type. */
    private static @Nullable Object value(ByteString bound, BoundOrder order, Type type) {
        if (order != Bounds.orderOf(type)) {
            return null;
        }
        return switch (type.typeId()) {
            case INTEGER, DATE ->
                Bounds.integer(bound) == (int) Bounds.integer(bound) ? (int) Bounds.integer(bound) : null;
            case LONG, TIME, TIMESTAMP -> Bounds.integer(bound);
            case FLOAT, DOUBLE -> Bounds.floating(bound);
            case STRING -> bound.isValidUtf8() ? bound.toStringUtf8() : null;
            default -> Bounds.fits(type, bound) ? Conversions.fromByteBuffer(type, bound.asReadOnlyByteBuffer()) : null;
        };
    }
}
