package io.tallyhouse.maintenance.audit;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.partition.Partitioner;
import io.tallyhouse.data.pruning.TrustedMetrics;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Holds a file's rows against the partition and the statistics in its entry. */
final class EntryAudit {
    private final Schema schema;
    private final Predicate<StructLike> belongs;
    private final Map<Integer, ColumnMetrics> stated = new HashMap<>();
    private final Set<String> untrueColumns = new TreeSet<>();
    private long misfiledRows;

    EntryAudit(TableLayout layout, FileEntry file) {
        schema = layout.schema();
        belongs = belonging(layout.spec(file.getSpecId()), file.getPartition());
        for (ColumnMetrics column : file.getColumnsList()) {
            Type type = schema.findType(column.getFieldId());
            if (type != null && type.isPrimitiveType()) {
                stated.put(column.getFieldId(), Bounds.widened(type, TrustedMetrics.asStated(file, column, type)));
            }
        }
    }

    void add(StructLike row) {
        misfiledRows += belongs.test(row) ? 0 : 1;
        visit(row, schema.columns());
    }

    long misfiledRows() {
        return misfiledRows;
    }

    Set<String> untrueColumns() {
        return untrueColumns;
    }

    /** Filters still prune by the fields whose columns are left. The others are null on both sides. */
    private static Predicate<StructLike> belonging(PartitionSpec spec, ByteString partition) {
        Partitioner partitioner = Partitioner.byRemainingColumns(spec);
        ByteString filedIn = Partitions.encode(spec, Partitions.values(spec, partition));
        return row -> {
            try {
                return Partitions.encode(spec, partitioner.of(row)).equals(filedIn);
            } catch (RequestException noPartitionCanHoldIt) {
                return false;
            }
        };
    }

    private void visit(@Nullable StructLike struct, List<Types.NestedField> fields) {
        for (int position = 0; position < fields.size(); position++) {
            Types.NestedField field = fields.get(position);
            Object value = struct == null ? null : struct.get(position, Object.class);
            ColumnMetrics column = stated.get(field.fieldId());
            if (field.type() instanceof Types.StructType inner) {
                visit((StructLike) value, inner.fields());
            } else if (column != null && !admits(column, field.type(), value)) {
                untrueColumns.add(schema.findColumnName(field.fieldId()));
            }
        }
    }

    private static boolean admits(ColumnMetrics column, Type type, @Nullable Object value) {
        if (value == null) {
            return !column.hasNullCount() || column.getNullCount() > 0;
        }
        if (column.hasNullCount() && column.hasValueCount() && column.getNullCount() >= column.getValueCount()) {
            return false;
        }
        if (value instanceof Number number && Double.isNaN(number.doubleValue())) {
            return !column.hasNanCount() || column.getNanCount() > 0;
        }
        ByteString bytes = switch (value) {
            case ByteBuffer buffer -> ByteString.copyFrom(buffer.duplicate());
            case byte[] array -> ByteString.copyFrom(array);
            default -> ByteString.copyFrom(Conversions.toByteBuffer(type, value));
        };
        return (!column.hasLower() || isAtMost(column.getLower(), bytes, type))
                && (!column.hasUpper() || isAtMost(bytes, column.getUpper(), type));
    }

    /** The two zeros are equal, as they are to a filter. */
    private static boolean isAtMost(ByteString left, ByteString right, Type type) {
        BoundOrder order = Bounds.orderOf(type);
        return Bounds.compare(order, left, right) <= 0
                || (order == BoundOrder.FLOATING_POINT
                        && Stream.of(left, right)
                                .allMatch(
                                        bound -> Conversions.<Number>fromByteBuffer(type, bound.asReadOnlyByteBuffer())
                                                        .doubleValue()
                                                == 0));
    }
}
