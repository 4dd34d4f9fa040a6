package io.tallyhouse.data.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Digests one column's statistics after another, alike for a footer and for a commit. Each is begun, may be given its two
 * bounds, and is ended. Receipts carry these between releases, so the bytes that are hashed must not change.
 */
public final class ColumnDigests {
    private static final int USUAL_BYTES = 64;

    private ByteBuffer input = ByteBuffer.allocate(USUAL_BYTES).order(ByteOrder.LITTLE_ENDIAN);

    /** Of a column of which nothing is known. */
    public int ofBare(int fieldId) {
        return begin(fieldId, false, 0).end();
    }

    public ColumnDigests begin(int fieldId, boolean countsNulls, long nulls) {
        input.clear().putInt(fieldId).put(truth(countsNulls)).put(truth(countsNulls && nulls == 0));
        return this;
    }

    public ColumnDigests beginBounds(boolean hasOnlyNullsAndNans) {
        input.put(truth(hasOnlyNullsAndNans));
        return this;
    }

    public ColumnDigests addInteger(long bound) {
        roomFor(Long.BYTES).putLong(bound);
        return this;
    }

    public ColumnDigests addFloating(double bound) {
        // Adding zero takes the sign off a zero.
        return addInteger(Double.doubleToRawLongBits(bound + 0.0));
    }

    public ColumnDigests addDecimal(BigInteger unscaled) {
        byte[] shortest = unscaled.toByteArray();
        roomFor(shortest.length).put(shortest);
        return this;
    }

    public ColumnDigests addText(String bound) {
        byte[] bytes = bound.getBytes(UTF_8);
        return addBytes(bytes, 0, bytes.length);
    }

    public ColumnDigests addBytes(byte[] bytes, int start, int length) {
        roomFor(Integer.BYTES + length).putInt(length).put(bytes, start, length);
        return this;
    }

    public int end() {
        return Hashing.murmur3_32_fixed()
                .hashBytes(input.array(), 0, input.position())
                .asInt();
    }

    private ByteBuffer roomFor(int bytes) {
        if (input.remaining() < bytes) {
            input = ByteBuffer.allocate(2 * (input.position() + bytes))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put(input.flip());
        }
        return input;
    }

    private static byte truth(boolean value) {
        return (byte) (value ? 1 : 0);
    }
}
