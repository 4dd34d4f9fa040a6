package io.tallyhouse.iceberg.metadata;

import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.Deflater;

/** Deflate blocks that refer to nothing before them and end on a whole byte, so that they fit anywhere in a stream. */
final class DeflatedText {
    private static final byte[] GZIP_HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, (byte) 0xff};
    private static final byte[] EMPTY_LAST_BLOCK = {3, 0};

    private final byte[] deflated;
    private final int length;
    private final JoinableCrc crc;

    DeflatedText(byte[] deflated, int length, int crc) {
        this.deflated = deflated;
        this.length = length;
        this.crc = JoinableCrc.of(crc, length);
    }

    /** For text in which only a search finds the repeats. */
    static DeflatedText of(byte[] text) {
        ByteArrayOutputStream deflated = new ByteArrayOutputStream();
        byte[] step = new byte[8 << 10];
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true)) {
            deflater.setInput(text);
            int count;
            do {
                count = deflater.deflate(step, 0, step.length, Deflater.SYNC_FLUSH);
                deflated.write(step, 0, count);
            } while (count == step.length);
        }
        return new DeflatedText(
                deflated.toByteArray(),
                text.length,
                Hashing.crc32().hashBytes(text).asInt());
    }

    /** One member, since some clients stop after the first. */
    static byte[] gzip(List<DeflatedText> pieces) {
        int deflatedBytes =
                pieces.stream().mapToInt(DeflatedText::deflatedBytes).sum();
        ByteBuffer out =
                ByteBuffer.allocate(GZIP_HEADER.length + deflatedBytes + EMPTY_LAST_BLOCK.length + 2 * Integer.BYTES);
        out.order(ByteOrder.LITTLE_ENDIAN).put(GZIP_HEADER);
        int crc = 0;
        int length = 0;
        for (DeflatedText piece : pieces) {
            out.put(piece.deflated);
            crc = piece.crc.after(crc);
            length += piece.length;
        }
        return out.put(EMPTY_LAST_BLOCK).putInt(crc).putInt(length).array();
    }

    int deflatedBytes() {
        return deflated.length;
    }
}
