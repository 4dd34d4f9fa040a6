package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A document of many like records. If it may be compressed, only a little of its text is ever in memory. */
public final class MetadataText extends OutputStream {
    /** A place that recurs in each record, after which the text is likely to go on as it did the last time. */
    static final class Place {
        private final byte[] label;
        private int lastPosition = -1;

        Place(byte[] label) {
            this.label = label;
        }

        Place(String label) {
            this(label.getBytes(UTF_8));
        }
    }

    /** A smaller document is not worth its client's unpacking. */
    private static final int FIRST_PART_BYTES = 16 << 10;

    private static final int PART_BYTES = 28 << 10;

    /** Room for the record that fills a part, and how much of one part the next may refer to. */
    private static final int OVERLAP_BYTES = 4 << 10;

    private static final long[] POWERS_OF_TEN =
            IntStream.range(0, 19).mapToLong(power -> LongMath.pow(10, power)).toArray();

    private static final int[] FOUR_DIGITS = IntStream.range(10_000, 20_000)
            .map(number ->
                    Ints.fromByteArray(Integer.toString(number).substring(1).getBytes(UTF_8)))
            .toArray();
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final @Nullable HintedDeflater deflater;
    private final List<DeflatedText> pieces = new ArrayList<>();
    private ByteString plainParts = ByteString.EMPTY;
    private byte[] text = new byte[8 << 10];
    private int size;

    /** The position in the document of the array's start. */
    private int base;

    /** How much of the array has been compressed. */
    private int compressed;

    public MetadataText(boolean mayGzip) {
        deflater = mayGzip ? new HintedDeflater() : null;
    }

    @Override
    public void write(int value) {
        reserve(1);
        text[size++] = (byte) value;
    }

    @Override
    public void write(byte[] bytes) {
        write(bytes, 0, bytes.length);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
        reserve(length);
        System.arraycopy(bytes, from, text, size, length);
        size += length;
    }

    void write(Place place) {
        if (deflater != null && place.lastPosition >= 0) {
            deflater.hint(size, base + size - place.lastPosition);
        }
        place.lastPosition = base + size;
        write(place.label);
    }

    void write(Place place, long number) {
        write(place);
        if (number < 0) {
            write(Long.toString(number).getBytes(UTF_8));
            return;
        }
        // 1233 / 4096 is just below the logarithm of 2.
        int fewest = ((Long.SIZE - Long.numberOfLeadingZeros(number | 1)) * 1233) >>> 12;
        int digits = (number | 1) < POWERS_OF_TEN[fewest] ? fewest : fewest + 1;
        reserve(digits + Integer.BYTES);
        writeDigits(number, digits);
    }

    /** Four at a time, from the left, so that each store's spare bytes are overwritten by the next. */
    private void writeDigits(long number, int digits) {
        int last = Math.min(digits, 4);
        long before = number / FOUR_DIGITS.length;
        if (digits > last) {
            writeDigits(before, digits - last);
        }
        INTS.set(text, size, FOUR_DIGITS[(int) (number - before * FOUR_DIGITS.length)] << (Byte.SIZE * (4 - last)));
        size += last;
    }

    void endRecord() {
        if (size < (base == 0 ? FIRST_PART_BYTES : PART_BYTES)) {
            return;
        }
        if (deflater == null) {
            plainParts = plainParts.concat(UnsafeByteOperations.unsafeWrap(text, 0, size));
            text = new byte[PART_BYTES + OVERLAP_BYTES];
        } else {
            deflater.add(text, compressed, size);
            compressed = OVERLAP_BYTES;
            System.arraycopy(text, size - compressed, text, 0, compressed);
        }
        base += size - compressed;
        size = compressed;
    }

    boolean mayGzip() {
        return deflater != null;
    }

    /** Compresses and returns what was written since the last cut. Nothing later refers to it. */
    DeflatedText cut() {
        requireNonNull(deflater).add(text, compressed, size);
        pieces.add(deflater.cut());
        base += size;
        size = 0;
        compressed = 0;
        return pieces.getLast();
    }

    /** Only straight after a cut. */
    void splice(DeflatedText piece) {
        pieces.add(piece);
    }

    public boolean isGzip() {
        return compressed > 0 || !pieces.isEmpty();
    }

    /** Call it once. */
    public ByteString finish() {
        if (!isGzip()) {
            return plainParts.concat(UnsafeByteOperations.unsafeWrap(text, 0, size));
        }
        cut();
        return UnsafeByteOperations.unsafeWrap(DeflatedText.gzip(pieces));
    }

    private void reserve(int length) {
        if (length > text.length - size) {
            text = Arrays.copyOf(text, Math.max(2 * text.length, size + length));
        }
    }
}
