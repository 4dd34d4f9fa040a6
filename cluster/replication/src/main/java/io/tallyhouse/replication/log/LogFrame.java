package io.tallyhouse.replication.log;

import com.google.protobuf.CodedOutputStream;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.wire.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The records of one write and sync, which recovery takes whole or not at all. A frame is its position, length and
 * checksum, then records. Each record has a length and checksum too, so that it can be read back alone.
 */
final class LogFrame {
    static final int HEADER_BYTES = 16;
    static final int RECORD_HEADER_BYTES = 8;
    private static final int USUAL_BYTES = 1 << 20;

    private byte[] bytes = new byte[USUAL_BYTES];
    private int size = HEADER_BYTES;

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == HEADER_BYTES;
    }

    /** Returns the record's offset in the frame. */
    int add(LogRecord record) {
        int offset = size;
        int length = record.getSerializedSize();
        int body = offset + RECORD_HEADER_BYTES;
        if (body + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(body + length, 2 * bytes.length));
        }
        try {
            record.writeTo(CodedOutputStream.newInstance(bytes, body, length));
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        ByteBuffer.wrap(bytes)
                .putInt(offset, length)
                .putInt(offset + 4, checksum(ByteBuffer.wrap(bytes, body, length)));
        size = body + length;
        return offset;
    }

    ByteBuffer seal(long position, long logId) {
        int checksum = checksum(ByteBuffer.wrap(bytes, HEADER_BYTES, size - HEADER_BYTES)) ^ Long.hashCode(logId);
        return ByteBuffer.wrap(bytes, 0, size)
                .putLong(0, position)
                .putInt(8, size)
                .putInt(12, checksum);
    }

    void reset() {
        size = HEADER_BYTES;
        if (bytes.length > USUAL_BYTES) {
            bytes = new byte[USUAL_BYTES];
        }
    }

    /** The size of the whole frame at this offset, or zero. What a reused file held before has other positions. */
    static int sizeAt(ByteBuffer segment, int offset, long position, long logId) {
        if (segment.limit() - offset <= HEADER_BYTES || segment.getLong(offset) != position) {
            return 0;
        }
        int size = segment.getInt(offset + 8);
        if (size <= HEADER_BYTES || size > segment.limit() - offset) {
            return 0;
        }
        int checksum = checksum(segment.slice(offset + HEADER_BYTES, size - HEADER_BYTES)) ^ Long.hashCode(logId);
        return checksum == segment.getInt(offset + 12) ? size : 0;
    }

    static int storedBytes(LogRecord record) {
        return RECORD_HEADER_BYTES + record.getSerializedSize();
    }

    static LogRecord recordAt(ByteBuffer stored, int offset) throws IOException {
        int length = stored.getInt(offset);
        int body = offset + RECORD_HEADER_BYTES;
        if (length < 0
                || length > stored.limit() - body
                || checksum(stored.slice(body, length)) != stored.getInt(offset + 4)) {
            throw new DamagedException("a log record fails its checksum");
        }
        return LogRecord.parseFrom(stored.slice(body, length));
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
