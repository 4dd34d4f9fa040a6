package io.tallyhouse.data.parquet;

import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;

/** A footer shows neither NaNs nor the sign of a zero, and Spark answers min() and max() with a file's bounds. */
public final class FloatColumn {
    private long nans;
    private double least = Double.POSITIVE_INFINITY;
    private double greatest = Double.NEGATIVE_INFINITY;

    void add(double value, int times) {
        if (Double.isNaN(value)) {
            nans += times;
        } else {
            least = Math.min(least, value);
            greatest = Math.max(greatest, value);
        }
    }

    long nans() {
        return nans;
    }

    /** Puts the true bounds in the place of a footer's. */
    void correct(int fieldId, Type type, Map<Integer, ByteBuffer> lower, Map<Integer, ByteBuffer> upper) {
        lower.computeIfPresent(fieldId, (_, _) -> least <= greatest ? bound(least, type) : null);
        upper.computeIfPresent(fieldId, (_, _) -> least <= greatest ? bound(greatest, type) : null);
    }

    private static ByteBuffer bound(double value, Type type) {
        return type.typeId() == Type.TypeID.FLOAT
                ? Conversions.toByteBuffer(type, (float) value)
                : Conversions.toByteBuffer(type, value);
    }
}
