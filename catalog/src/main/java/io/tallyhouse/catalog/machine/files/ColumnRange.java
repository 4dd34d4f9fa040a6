package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnStatistics;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The least and the greatest bound of one column in some files. */
final class ColumnRange {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    final BoundOrder order;
    private byte @Nullable [] lower;
    private byte @Nullable [] upper;

    ColumnRange(BoundOrder order) {
        this.order = order;
    }

    /** As {@link Bounds#compare}, but the common orders need no object. */
    static int compare(
            BoundOrder order, byte[] left, int leftFrom, int leftTo, byte[] right, int rightFrom, int rightTo) {
        if (order == BoundOrder.UNSIGNED_BYTES) {
            return Arrays.compareUnsigned(left, leftFrom, leftTo, right, rightFrom, rightTo);
        }
        if (order == BoundOrder.LITTLE_ENDIAN_INTEGER && leftFrom < leftTo && rightFrom < rightTo) {
            return Long.compare(integer(left, leftFrom, leftTo), integer(right, rightFrom, rightTo));
        }
        if (order == BoundOrder.FLOATING_POINT
                && leftTo - leftFrom == Double.BYTES
                && rightTo - rightFrom == Double.BYTES) {
            return Double.compare(
                    Double.longBitsToDouble(integer(left, leftFrom, leftTo)),
                    Double.longBitsToDouble(integer(right, rightFrom, rightTo)));
        }
        return Bounds.compare(
                order,
                UnsafeByteOperations.unsafeWrap(left, leftFrom, leftTo - leftFrom),
                UnsafeByteOperations.unsafeWrap(right, rightFrom, rightTo - rightFrom));
    }

    void widen(ColumnWalk column) {
        if (column.hasLower()) {
            lowerTo(column.bytes, column.lowerFrom, column.lowerTo);
        }
        if (column.hasUpper()) {
            raiseTo(column.bytes, column.upperFrom, column.upperTo);
        }
    }

    void widen(ColumnStatistics sums) {
        if (sums.hasLower()) {
            lowerTo(sums.getLower().toByteArray(), 0, sums.getLower().size());
        }
        if (sums.hasUpper()) {
            raiseTo(sums.getUpper().toByteArray(), 0, sums.getUpper().size());
        }
    }

    void clear() {
        lower = null;
        upper = null;
    }

    Optional<ByteString> lower() {
        return Optional.ofNullable(lower).map(UnsafeByteOperations::unsafeWrap);
    }

    Optional<ByteString> upper() {
        return Optional.ofNullable(upper).map(UnsafeByteOperations::unsafeWrap);
    }

    private void lowerTo(byte[] bytes, int from, int to) {
        if (lower == null || compare(order, bytes, from, to, lower, 0, lower.length) < 0) {
            lower = Arrays.copyOfRange(bytes, from, to);
        }
    }

    private void raiseTo(byte[] bytes, int from, int to) {
        if (upper == null || compare(order, bytes, from, to, upper, 0, upper.length) > 0) {
            upper = Arrays.copyOfRange(bytes, from, to);
        }
    }

    private static long integer(byte[] bytes, int from, int to) {
        if (to - from == Long.BYTES) {
            return (long) LONGS.get(bytes, from);
        }
        long value = bytes[to - 1];
        for (int at = to - 2; at >= from; at--) {
            value = (value << Byte.SIZE) | Byte.toUnsignedLong(bytes[at]);
        }
        return value;
    }
}
