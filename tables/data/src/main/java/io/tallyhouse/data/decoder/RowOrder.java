package io.tallyhouse.data.decoder;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortField;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** A table's sort order, for rows as a {@link RowFile} gives them. */
public record RowOrder(int id, Comparator<StructLike> comparator) {
    /** Empty unless it sorts by plain columns. */
    public static Optional<RowOrder> of(SortOrder order) {
        if (!order.fields().stream()
                .allMatch(field -> field.transform().isIdentity()
                        && !positions(order.schema().asStruct(), field.sourceId())
                                .isEmpty())) {
            return Optional.empty();
        }
        return order.fields().stream()
                .map(field -> comparing(field, positions(order.schema().asStruct(), field.sourceId())))
                .reduce(Comparator::thenComparing)
                .map(comparator -> new RowOrder(order.orderId(), comparator));
    }

    private static Comparator<StructLike> comparing(SortField field, List<Integer> positions) {
        int direction = field.direction() == SortDirection.ASC ? 1 : -1;
        int nulls = field.nullOrder() == NullOrder.NULLS_LAST ? 1 : -1;
        return (leftRow, rightRow) -> {
            Object left = valueAt(positions, leftRow);
            Object right = valueAt(positions, rightRow);
            return left == null || right == null
                    ? nulls * Integer.signum(Boolean.compare(left == null, right == null))
                    : direction * compare(left, right);
        };
    }

    @SuppressWarnings("unchecked")
    private static int compare(Object left, Object right) {
        return left instanceof ByteBuffer bytes
                ? Comparators.unsignedBytes().compare(bytes, (ByteBuffer) right)
                : ((Comparable<Object>) left).compareTo(right);
    }

    private static @Nullable Object valueAt(List<Integer> positions, StructLike row) {
        Object value = row;
        for (int position : positions) {
            value = value instanceof StructLike struct ? struct.get(position, Object.class) : null;
        }
        return value;
    }

    /** The way to a field through structs. Empty if there is none. */
    private static List<Integer> positions(Types.StructType struct, int id) {
        for (int position = 0; position < struct.fields().size(); position++) {
            Types.NestedField field = struct.fields().get(position);
            List<Integer> way =
                    field.type().isStructType() ? positions(field.type().asStructType(), id) : new ArrayList<>();
            if (field.fieldId() == id || !way.isEmpty()) {
                way.addFirst(position);
                return way;
            }
        }
        return new ArrayList<>();
    }
}
