package io.tallyhouse.data.columns;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The values and nulls that a Parquet footer shows each column to have, in the form of a table's statistics. A row group
 * without statistics adds nothing, so the file may have more.
 */
public final class FooterMetrics {
    private final List<SchemaElement> nodes;
    private final int[] leaves;
    private final Map<Integer, ColumnMetrics.Builder> byNode = new HashMap<>();

    FooterMetrics(List<SchemaElement> nodes) {
        this.nodes = nodes;
        this.leaves = IntStream.range(1, nodes.size())
                .filter(node -> nodes.get(node).isSetType() && nodes.get(node).num_children == 0)
                .toArray();
    }

    void add(int leaf, ColumnChunk chunk) {
        if (chunk.meta_data != null && chunk.meta_data.statistics != null) {
            add(leaves[leaf], chunk.meta_data.statistics);
        }
    }

    /** By the field ids in this tree of the footer's columns. No filter looks inside a list or a map. */
    Map<Integer, ColumnMetrics> byId(StoredColumn root) {
        Map<Integer, ColumnMetrics> byId = new HashMap<>();
        collect(root, false, byId);
        return byId;
    }

    private void collect(StoredColumn group, boolean isRepeated, Map<Integer, ColumnMetrics> byId) {
        for (StoredColumn column : group.children()) {
            if (column.children().isEmpty() && column.id() != null) {
                ColumnMetrics.Builder shown = isRepeated ? null : byNode.get(column.node());
                byId.put(
                        column.id(),
                        (shown == null ? ColumnMetrics.newBuilder() : shown)
                                .setFieldId(column.id())
                                .build());
            }
            collect(column, isRepeated || !column.type().equals(StoredColumn.STRUCT), byId);
        }
    }

    private void add(int node, Statistics stored) {
        SchemaElement leaf = nodes.get(node);
        BoundOrder order = order(leaf);
        ColumnMetrics.Builder sum =
                byNode.computeIfAbsent(node, _ -> ColumnMetrics.newBuilder().setOrder(order));
        if (stored.isSetNull_count()) {
            sum.setNullCount(sum.getNullCount() + stored.null_count);
        }
        // The older pair was chosen in another order, but its values are the column's too.
        for (byte[] value : new byte[][] {
            stored.isSetMin_value() ? stored.getMin_value() : stored.getMin(),
            stored.isSetMax_value() ? stored.getMax_value() : stored.getMax()
        }) {
            ByteString bound = value == null ? null : bound(leaf, value);
            if (bound != null && (!sum.hasLower() || Bounds.compare(order, bound, sum.getLower()) < 0)) {
                sum.setLower(bound);
            }
            if (bound != null && (!sum.hasUpper() || Bounds.compare(order, bound, sum.getUpper()) > 0)) {
                sum.setUpper(bound);
            }
        }
    }

    private static BoundOrder order(SchemaElement leaf) {
        if (leaf.converted_type == ConvertedType.DECIMAL
                || (leaf.isSetLogicalType() && leaf.logicalType.isSetDECIMAL())) {
            return BoundOrder.BIG_ENDIAN_INTEGER;
        }
        return switch (leaf.type) {
            case INT32, INT64 -> BoundOrder.LITTLE_ENDIAN_INTEGER;
            case FLOAT, DOUBLE -> BoundOrder.FLOATING_POINT;
            default -> BoundOrder.UNSIGNED_BYTES;
        };
    }

    private static @Nullable ByteString bound(SchemaElement leaf, byte[] value) {
        ByteString plain = ByteString.copyFrom(value);
        boolean isNumber = value.length == Integer.BYTES || value.length == Long.BYTES;
        return switch (leaf.type) {
            case INT96 -> null;
            case INT32, INT64 ->
                isNumber
                        ? whole(leaf, Conversions.<Long>fromByteBuffer(Types.LongType.get(), ByteBuffer.wrap(value)))
                        : null;
            case FLOAT, DOUBLE -> isNumber && !Bounds.isNan(BoundOrder.FLOATING_POINT, plain) ? plain : null;
            default -> value.length > 0 || order(leaf) == BoundOrder.UNSIGNED_BYTES ? plain : null;
        };
    }

    private static ByteString whole(SchemaElement leaf, long value) {
        return order(leaf) == BoundOrder.BIG_ENDIAN_INTEGER
                ? ByteString.copyFrom(BigInteger.valueOf(value).toByteArray())
                : ByteString.copyFrom(Conversions.toByteBuffer(Types.LongType.get(), inTablesUnit(leaf, value)));
    }

    private static long inTablesUnit(SchemaElement leaf, long value) {
        TimeUnit unit = new TimeUnit();
        if (leaf.isSetLogicalType() && leaf.logicalType.isSetTIMESTAMP()) {
            unit = leaf.logicalType.getTIMESTAMP().unit;
        } else if (leaf.isSetLogicalType() && leaf.logicalType.isSetTIME()) {
            unit = leaf.logicalType.getTIME().unit;
        }
        if (unit.isSetMILLIS()
                || leaf.converted_type == ConvertedType.TIMESTAMP_MILLIS
                || leaf.converted_type == ConvertedType.TIME_MILLIS) {
            return LongMath.saturatedMultiply(value, 1_000);
        }
        return unit.isSetNANOS() ? Math.floorDiv(value, 1_000) : value;
    }
}
