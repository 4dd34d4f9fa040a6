package io.tallyhouse.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.store.format.Redo;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Records, written over the same bytes lap after lap, so that a sync has no metadata to commit. Each begins with its
 * lap's random number: what follows the last is left from the lap before, and may be an object made to look like one.
 */
final class RedoFile implements Closeable {
    static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private static final SecureRandom LAPS = new SecureRandom();

    private final Path path;
    private final FileChannel file;
    private long lap = LAPS.nextLong();
    private long endBytes;

    RedoFile(Path path) throws IOException {
        this.path = path;
        file = FileChannel.open(path, CREATE, READ, WRITE);
    }

    long lapBytes() {
        return endBytes;
    }

    /** Those of the last lap, up to the first that is torn or damaged. */
    List<Redo> records() throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
        List<Redo> records = new ArrayList<>();
        while (bytes.remaining() >= HEADER_BYTES && bytes.getLong() == bytes.getLong(0)) {
            int length = bytes.getInt();
            int checksum = bytes.getInt();
            if (length <= 0 || length > bytes.remaining()) {
                break;
            }
            ByteBuffer body = bytes.slice(bytes.position(), length);
            if (checksumOf(body.duplicate()) != checksum) {
                break;
            }
            records.add(Formats.parse(Redo.parser(), UnsafeByteOperations.unsafeWrap(body)));
            bytes.position(bytes.position() + length);
        }
        return records;
    }

    /** Returns once the record is synced. */
    void append(Redo record, ByteBuffer scratch) throws IOException {
        int length = record.getSerializedSize();
        CodedOutputStream body = CodedOutputStream.newInstance(scratch.clear().slice(HEADER_BYTES, length));
        record.writeTo(body);
        body.flush();
        scratch.putLong(lap).putInt(length).putInt(checksumOf(scratch.slice(HEADER_BYTES, length)));
        write(scratch.position(0).limit(HEADER_BYTES + length));
        file.force(false);
    }

    /** Blanks what the lap did not reach, so that no object's bytes outlast the next one. */
    void endLap() throws IOException {
        write(ByteBuffer.allocate((int) (file.size() - endBytes)));
        beginLap();
    }

    void empty() throws IOException {
        if (file.size() > 0) {
            file.truncate(0).force(true);
        }
        beginLap();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void beginLap() {
        lap = LAPS.nextLong();
        endBytes = 0;
    }

    private void write(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            endBytes += file.write(bytes, endBytes);
        }
    }

    private static int checksumOf(ByteBuffer body) {
        CRC32C crc = new CRC32C();
        crc.update(body);
        return (int) crc.getValue();
    }
}
