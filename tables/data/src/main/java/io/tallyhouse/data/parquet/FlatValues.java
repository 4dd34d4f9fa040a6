package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Measures a column's plain values where they lie, page by page. It throws for one that the table's type cannot hold. */
final class FlatValues {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] BOOLEANS = {0, 1};

    /** The least or the greatest value so far. */
    private static final class Extreme {
        private byte[] bytes = BOOLEANS;
        private int start;
        private int end;
        private long rank;

        void set(byte[] bytes, int start, int end, long rank) {
            this.bytes = bytes;
            this.start = start;
            this.end = end;
            this.rank = rank;
        }

        int compareTo(byte[] other, int otherStart, int otherEnd, long otherRank) {
            return rank != otherRank
                    ? Long.compare(rank, otherRank)
                    : Arrays.compareUnsigned(bytes, start, end, other, otherStart, otherEnd);
        }

        ByteBuffer value() {
            return ByteBuffer.wrap(bytes, start, end - start);
        }
    }

    private final PlainValues plain;
    private final ChunkClaims claims;
    private final @Nullable FloatColumn floats;
    private final Type physical;
    private final boolean isText;
    private final boolean isDecimal;
    private final Extreme least = new Extreme();
    private final Extreme greatest = new Extreme();
    private boolean hasValue;
    private boolean hasNan;

    FlatValues(PlainValues plain, ChunkClaims claims, @Nullable FloatColumn floats) {
        this.plain = plain;
        this.claims = claims;
        this.floats = floats;
        this.physical = plain.stored().type;
        this.isText = plain.type() instanceof Types.StringType;
        this.isDecimal = plain.type() instanceof Types.DecimalType;
    }

    void addBoolean(boolean value) {
        order(BOOLEANS, value ? 1 : 0, value ? 2 : 1, 0);
    }

    void add(byte[] bytes, int start, int end, int times) {
        if (claims.hasFilter()) {
            claims.addValue(ByteBuffer.wrap(bytes, start, end - start));
        }
        switch (physical) {
            case INT32 -> order(bytes, start, end, (int) INTS.get(bytes, start));
            case INT64 -> order(bytes, start, end, (long) LONGS.get(bytes, start));
            case FLOAT -> addFloating(bytes, start, end, Float.intBitsToFloat((int) INTS.get(bytes, start)), times);
            case DOUBLE ->
                addFloating(bytes, start, end, Double.longBitsToDouble((long) LONGS.get(bytes, start)), times);
            default -> {
                checkArgument(!isText || Utf8.isWellFormed(bytes, start, end - start));
                // Decimals of one length sort by their bytes, but for the sign of the first.
                order(bytes, start, end, isDecimal ? bytes[start] : 0);
            }
        }
    }

    ObservedStatistics endPage(int nulls) {
        ObservedStatistics page = new ObservedStatistics(plain);
        page.addNulls(nulls);
        if (hasNan) {
            page.addNan();
        }
        if (hasValue) {
            checkArgument(plain.isInRange(least.value()) && plain.isInRange(greatest.value()));
            page.add(least.value());
            page.add(greatest.value());
        }
        hasValue = false;
        hasNan = false;
        return page;
    }

    private void addFloating(byte[] bytes, int start, int end, double value, int times) {
        if (floats != null) {
            floats.add(value, times);
        }
        if (Double.isNaN(value)) {
            hasNan = true;
        } else {
            long bits = Double.doubleToRawLongBits(value);
            order(bytes, start, end, bits < 0 ? bits ^ Long.MAX_VALUE : bits);
        }
    }

    /** Values sort by their ranks, and then by their bytes. */
    private void order(byte[] bytes, int start, int end, long rank) {
        if (!hasValue || least.compareTo(bytes, start, end, rank) > 0) {
            least.set(bytes, start, end, rank);
        }
        if (!hasValue || greatest.compareTo(bytes, start, end, rank) < 0) {
            greatest.set(bytes, start, end, rank);
        }
        hasValue = true;
    }
}
