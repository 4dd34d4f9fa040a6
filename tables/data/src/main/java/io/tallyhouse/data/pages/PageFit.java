package io.tallyhouse.data.pages;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.Encoding;

/**
 * Finds a page that was written for other levels than its footer gives. No checksum covers a footer, and one bit of it says
 * whether a column is required. With that bit flipped, a decoder takes levels for values, or values for nulls.
 */
public record PageFit(ColumnDescriptor column, int count, Encoding encoding) {
    /** fastparquet ends a page with this many zeros. */
    private static final int PADDING_BYTES = Long.BYTES;

    /** @param page of the first version, in which each kind of level follows its length */
    public void require(ByteBuffer page, boolean mayBePadded) {
        require(maxLevel -> {
            ByteBuffer rest = little(page);
            if (column.getMaxRepetitionLevel() > 0 && !skipSized(rest)) {
                return false;
            }
            int present = maxLevel == 0 ? count : present(sized(rest), maxLevel);
            return present >= 0
                    && skipValues(rest, present)
                    && (!rest.hasRemaining() || (mayBePadded && isPadding(rest)));
        });
    }

    public void require(ByteBuffer levels, ByteBuffer values) {
        require(maxLevel -> {
            ByteBuffer rest = little(values);
            int present = maxLevel == 0 && !levels.hasRemaining() ? count : present(little(levels), maxLevel);
            return present >= 0 && skipValues(rest, present) && !rest.hasRemaining();
        });
    }

    /** A page that fits no levels at all may only have an untidy writer, so it is left to the decoder. */
    private void require(IntPredicate fits) {
        int stated = column.getMaxDefinitionLevel();
        checkArgument(
                fits.test(stated) || !(fits.test(stated + 1) || (stated > 0 && fits.test(stated - 1))),
                "its footer is damaged: it and the pages disagree on whether %s is required",
                Arrays.asList(column.getPath()));
    }

    /** How many values are not null. Negative unless the bytes are exactly the page's levels. */
    private int present(ByteBuffer levels, int maxLevel) {
        int width = BytesUtils.getWidthFromMaxInt(maxLevel);
        int[] counts = new int[1 << width];
        boolean fit = PackedRuns.read(levels, width, count, (level, times) -> counts[level] += times)
                && !levels.hasRemaining()
                && Arrays.stream(counts, 0, maxLevel + 1).sum() == count;
        return fit ? counts[maxLevel] : -1;
    }

    private boolean skipValues(ByteBuffer bytes, int values) {
        if (!bytes.hasRemaining()) {
            return values == 0;
        }
        return switch (encoding) {
            case PLAIN, BYTE_STREAM_SPLIT -> skipPlain(bytes, values);
            case PLAIN_DICTIONARY, RLE_DICTIONARY -> {
                int width = Byte.toUnsignedInt(bytes.get());
                yield width <= Integer.SIZE && PackedRuns.read(bytes, width, values, null);
            }
            case RLE -> skip(bytes, Integer.BYTES) && PackedRuns.read(bytes, 1, values, null);
            case DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY, DELTA_BYTE_ARRAY -> {
                long blockValues = PackedRuns.varint(bytes);
                long miniblocks = PackedRuns.varint(bytes);
                yield blockValues > 0
                        && miniblocks > 0
                        && PackedRuns.varint(bytes) == values
                        && skip(bytes, bytes.remaining());
            }
            default -> false;
        };
    }

    private boolean skipPlain(ByteBuffer bytes, long values) {
        return switch (column.getPrimitiveType().getPrimitiveTypeName()) {
            case BOOLEAN -> skip(bytes, Math.ceilDiv(values, Byte.SIZE));
            case INT32, FLOAT -> skip(bytes, values * Integer.BYTES);
            case INT64, DOUBLE -> skip(bytes, values * Long.BYTES);
            case INT96 -> skip(bytes, values * (Long.BYTES + Integer.BYTES));
            case FIXED_LEN_BYTE_ARRAY ->
                skip(bytes, values * column.getPrimitiveType().getTypeLength());
            case BINARY -> {
                long left = values;
                while (left > 0 && skipSized(bytes)) {
                    left--;
                }
                yield left == 0;
            }
        };
    }

    private static boolean isPadding(ByteBuffer rest) {
        return rest.remaining() == PADDING_BYTES && rest.getLong(rest.position()) == 0;
    }

    /** Empty if the length is impossible. */
    private static ByteBuffer sized(ByteBuffer bytes) {
        int start = bytes.position() + Integer.BYTES;
        return skipSized(bytes) ? bytes.slice(start, bytes.position() - start) : ByteBuffer.allocate(0);
    }

    private static boolean skipSized(ByteBuffer bytes) {
        return bytes.remaining() >= Integer.BYTES && skip(bytes, Integer.toUnsignedLong(bytes.getInt()));
    }

    private static boolean skip(ByteBuffer bytes, long length) {
        if (length < 0 || length > bytes.remaining()) {
            return false;
        }
        bytes.position(bytes.position() + (int) length);
        return true;
    }

    private static ByteBuffer little(ByteBuffer bytes) {
        return bytes.duplicate().order(ByteOrder.LITTLE_ENDIAN);
    }
}
