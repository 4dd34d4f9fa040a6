package io.tallyhouse.iceberg.metadata;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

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
