package io.tallyhouse.data.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Digests one column's statistics after another, alike for a footer and for a commit. Each is begun, may be given its two
 * bounds, and is ended. Receipts carry these between releases, so a change of the bytes that are hashed costs
 * each commit a read of its footers while releases are mixed.
 */
public final class ColumnDigests {
    static final long UNCOUNTED = -1;

    private static final long UNFILTERED = -2;
    private static final int USUAL_BYTES = 64;

    private ByteBuffer input = ByteBuffer.allocate(USUAL_BYTES).order(ByteOrder.LITTLE_ENDIAN);

    /** Of a column in a list or a map, for which a commit may state anything. */
    public int ofUnfiltered(int fieldId) {
        return begin(fieldId, UNFILTERED, false).end();
    }

    public ColumnDigests begin(int fieldId, long nulls, boolean hasOnlyNullsAndNans) {
        input.clear().putInt(fieldId).putLong(nulls).put((byte) (hasOnlyNullsAndNans ? 1 : 0));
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
}
