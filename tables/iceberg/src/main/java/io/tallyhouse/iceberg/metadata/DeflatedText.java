package io.tallyhouse.iceberg.metadata;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** Deflate blocks that refer to nothing before them and end on a whole byte, so that they fit anywhere in a stream. */
final class DeflatedText {
    private static final int OVERHEAD_BYTES = 48;

    private final byte[] deflated;
    private final int length;
    private final JoinableCrc crc;

    DeflatedText(String text) {
        byte[] plain = text.getBytes(UTF_8);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true)) {
            deflater.setInput(plain);
            byte[] buffer = new byte[4096];
            int count;
            do {
                count = deflater.deflate(buffer, 0, buffer.length, Deflater.SYNC_FLUSH);
                out.write(buffer, 0, count);
            } while (count == buffer.length);
        }
        deflated = out.toByteArray();
        length = plain.length;
        crc = JoinableCrc.of(plain, 0, length);
    }

    int length() {
        return length;
    }

    int deflatedLength() {
        return deflated.length;
    }

    int weightBytes() {
        return OVERHEAD_BYTES + deflated.length;
    }

    JoinableCrc crc() {
        return crc;
    }

    void copyTo(ByteBuffer out) {
        out.put(deflated);
    }

    void inflateTo(ByteBuffer out) {
        try (Inflater inflater = new Inflater(true)) {
            inflater.setInput(deflated);
            checkState(inflater.inflate(out) == length, "the text has changed its length");
        } catch (DataFormatException problem) {
            throw new IllegalStateException(problem);
        }
    }

    String text() {
        ByteBuffer plain = ByteBuffer.allocate(length);
        inflateTo(plain);
        return new String(plain.array(), UTF_8);
    }
}
