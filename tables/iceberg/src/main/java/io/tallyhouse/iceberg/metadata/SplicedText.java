package io.tallyhouse.iceberg.metadata;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A document of freshly written bytes, with pieces between them that were deflated earlier. */
public final class SplicedText extends OutputStream {
    private static final byte[] GZIP_HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, (byte) 0xff};
    private static final int GZIP_TRAILER_BYTES = 8;
    private static final int STORED_HEADER_BYTES = 5;
    private static final int MAX_STORED_BYTES = 0xffff;

    /** @param offset how many fresh bytes come before the piece */
    private record Splice(int offset, DeflatedText piece) {}

    private final List<Splice> splices = new ArrayList<>();
    private byte[] fresh = new byte[8192];
    private int size;

    @Override
    public void write(int value) {
        reserve(1);
        fresh[size++] = (byte) value;
    }

    @Override
    public void write(byte[] bytes) {
        write(bytes, 0, bytes.length);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
        reserve(length);
        System.arraycopy(bytes, from, fresh, size, length);
        size += length;
    }

    void splice(DeflatedText piece) {
        splices.add(new Splice(size, piece));
    }

    public boolean gainsFromGzip() {
        return !splices.isEmpty();
    }

    public byte[] plain() {
        ByteBuffer out = ByteBuffer.allocate(size
                + splices.stream().mapToInt(splice -> splice.piece().length()).sum());
        int from = 0;
        for (Splice splice : splices) {
            out.put(fresh, from, splice.offset() - from);
            splice.piece().inflateTo(out);
            from = splice.offset();
        }
        out.put(fresh, from, size - from);
        return out.array();
    }

    /**
     * One gzip member, since some clients stop after the first. The fresh bytes are stored as they are, which costs only a
     * copy, and keeps the length from telling anything about credentials among them.
     */
    public byte[] gzip() {
        int storedBlocks = splices.size() + size / MAX_STORED_BYTES + 2;
        int deflatedBytes = splices.stream()
                .mapToInt(splice -> splice.piece().deflatedLength())
                .sum();
        ByteBuffer out = ByteBuffer.allocate(
                GZIP_HEADER.length + storedBlocks * STORED_HEADER_BYTES + size + deflatedBytes + GZIP_TRAILER_BYTES);
        out.order(ByteOrder.LITTLE_ENDIAN).put(GZIP_HEADER);
        int crc = 0;
        int length = size;
        int from = 0;
        for (Splice splice : splices) {
            crc = store(from, splice.offset(), crc, out);
            splice.piece().copyTo(out);
            crc = splice.piece().crc().after(crc);
            length += splice.piece().length();
            from = splice.offset();
        }
        crc = store(from, size, crc, out);
        startStored(0, true, out);
        out.putInt(crc).putInt(length);
        return Arrays.copyOf(out.array(), out.position());
    }

    /** Returns the CRC of the document up to the end of these fresh bytes. */
    private int store(int from, int to, int crcOfEarlier, ByteBuffer out) {
        for (int start = from; start < to; start += MAX_STORED_BYTES) {
            int length = Math.min(MAX_STORED_BYTES, to - start);
            startStored(length, false, out);
            out.put(fresh, start, length);
        }
        return JoinableCrc.of(fresh, from, to - from).after(crcOfEarlier);
    }

    private static void startStored(int length, boolean isLast, ByteBuffer out) {
        out.put((byte) (isLast ? 1 : 0)).putShort((short) length).putShort((short) ~length);
    }

    private void reserve(int length) {
        if (length > fresh.length - size) {
            fresh = Arrays.copyOf(fresh, Math.max(2 * fresh.length, size + length));
        }
    }
}
