package io.tallyhouse.data.pages;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.Encoding;

/**
 * Refuses a page that does not hold what its header and footer say. Java's decoder reads zeros past the end of a run, and takes
 * any level, where other engines fail.
 *
 * <p>No checksum covers a footer, and one bit of it says whether a column is required. With that bit flipped, a decoder takes
 * levels for values, or values for nulls.
 */
public record PageFit(ColumnDescriptor column, int count, Encoding encoding) {
    /** fastparquet ends a page with this many zeros. */
    private static final int PADDING_BYTES = Long.BYTES;

    private enum Fit {
        NONE,
        WITH_BYTES_LEFT,
        EXACT
    }

    /**
     * Returns how many rows begin in it.
     *
     * @param page of the first version, in which each kind of level follows its length
     */
    public int require(ByteBuffer page, boolean mayBePadded) {
        ByteBuffer unread = little(page);
        ByteBuffer repetitions = levels(unread, column.getMaxRepetitionLevel());
        require(maxLevel -> {
            ByteBuffer rest = little(unread);
            return fit(levels(rest, maxLevel), maxLevel, rest, mayBePadded);
        });
        return rows(repetitions);
    }

    public int require(ByteBuffer repetitions, ByteBuffer definitions, ByteBuffer values) {
        require(maxLevel -> fit(little(definitions), maxLevel, little(values), false));
        return rows(little(repetitions));
    }

    public void requireDictionary(ByteBuffer entries) {
        requireSound(skipPlain(little(entries), count));
    }

    /** Bytes that are left over may only mean an untidy writer, unless other levels explain them. */
    private void require(IntFunction<Fit> fitWithMaxLevel) {
        int stated = column.getMaxDefinitionLevel();
        Fit fit = fitWithMaxLevel.apply(stated);
        if (fit == Fit.EXACT) {
            return;
        }
        checkArgument(
                fitWithMaxLevel.apply(stated + 1) != Fit.EXACT
                        && (stated == 0 || fitWithMaxLevel.apply(stated - 1) != Fit.EXACT),
                "its footer is damaged: it and the pages disagree on whether %s is required",
                Arrays.asList(column.getPath()));
        requireSound(fit != Fit.NONE);
    }

    private void requireSound(boolean isSound) {
        checkArgument(isSound, "a page of %s is damaged", Arrays.asList(column.getPath()));
    }

    private Fit fit(ByteBuffer levels, int maxLevel, ByteBuffer values, boolean mayBePadded) {
        int present = countAt(maxLevel, levels, maxLevel);
        if (present < 0 || !skipValues(values, present)) {
            return Fit.NONE;
        }
        boolean isUsedUp = !levels.hasRemaining() && (!values.hasRemaining() || (mayBePadded && isPadding(values)));
        return isUsedUp ? Fit.EXACT : Fit.WITH_BYTES_LEFT;
    }

    private int rows(ByteBuffer repetitions) {
        int rows = countAt(0, repetitions, column.getMaxRepetitionLevel());
        requireSound(rows >= 0);
        return rows;
    }

    /** How many of the page's values have the wanted level. Negative if a level is missing or too high. */
    private int countAt(int wanted, ByteBuffer levels, int maxLevel) {
        if (maxLevel == 0) {
            return count;
        }
        int width = BytesUtils.getWidthFromMaxInt(maxLevel);
        int[] counts = new int[1 << width];
        boolean isWhole = PackedRuns.read(levels, width, count, (level, times) -> counts[level] += times);
        int allowed = 0;
        for (int level = 0; level <= maxLevel; level++) {
            allowed += counts[level];
        }
        return isWhole && allowed == count ? counts[wanted] : -1;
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
                long stored = PackedRuns.varint(bytes);
                yield blockValues > 0
                        && miniblocks > 0
                        && stored >= values
                        && skip(bytes, stored == values ? bytes.remaining() : 0);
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

    /** Empty if there are none, or their length is impossible. */
    private static ByteBuffer levels(ByteBuffer bytes, int maxLevel) {
        int start = bytes.position() + Integer.BYTES;
        return maxLevel > 0 && skipSized(bytes) ? bytes.slice(start, bytes.position() - start) : ByteBuffer.allocate(0);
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
