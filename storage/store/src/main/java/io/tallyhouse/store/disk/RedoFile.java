package io.tallyhouse.store.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedOutputStream;
import io.tallyhouse.store.format.Redo;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/**
 * One file of the {@link RedoLog}. It is overwritten lap after lap, since a sync that changes no file's size costs half
 * as much. Each record has a random id and names the one before it, so neither an earlier lap's records nor a tenant's
 * bytes inside them pass for the next. Each has pages of its own, so a torn write spoils no other.
 */
final class RedoFile implements Closeable {
    private static final int PAGE_BYTES = DirectWrites.PAGE_BYTES;
    private static final int GROWTH_BYTES = 256 << 10;
    /** An error that passes must not cost the rest of the log. */
    private static final int READ_TRIES = 3;
    /** The checksum of the rest, the body's length, the previous id and this one. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

    private static final byte[] ZEROS = new byte[GROWTH_BYTES];

    /** The place after the record that has this id. */
    record Position(long offset, long id) {}

    record Found(Redo redo, Position end) {}

    static final class UnreadableException extends IOException {
        private static final long serialVersionUID = 1;

        /** Whether a later try could succeed. */
        final boolean mayPass;

        UnreadableException(Path path, IOException cause, boolean mayPass) {
            super("cannot read " + path + ": " + cause.getMessage(), cause);
            this.mayPass = mayPass;
        }
    }

    private final Path path;
    private final Syncer syncer;
    private final FileChannel file;
    private final FileChannel pages;
    private final ByteBuffer scratch = DirectWrites.allocate(2 << 20);
    private volatile long size;

    RedoFile(Path path, Syncer syncer) throws IOException {
        this.path = path;
        this.syncer = syncer;
        file = FileChannel.open(path, CREATE, READ, WRITE);
        try {
            size = file.size();
            pages = DirectWrites.open(path);
        } catch (IOException problem) {
            file.close();
            throw problem;
        }
    }

    /** Syncs a record. After a failure, the next one takes its place. */
    Position write(Position at, Redo redo) throws IOException {
        int length = redo.getSerializedSize();
        int padded = padded(length);
        long id = ThreadLocalRandom.current().nextLong();
        int growth = at.offset() + padded > size ? GROWTH_BYTES : 0;
        ByteBuffer record =
                padded + growth <= scratch.capacity() ? scratch.clear() : ByteBuffer.allocate(padded + growth);
        record.putInt(0).putInt(length).putLong(at.id()).putLong(id);
        CodedOutputStream body = CodedOutputStream.newInstance(record);
        redo.writeTo(body);
        body.flush();
        record.putInt(0, checksum(record, length))
                .put(ZEROS, 0, padded - record.position())
                .put(ZEROS, 0, growth);
        store(pages, at.offset(), record.flip());
        return new Position(at.offset() + padded, id);
    }

    /** For a record whose sync may have failed. The kernel still shows it then, but no later sync would write it. */
    void writeAgain(Position from, Position to) throws IOException {
        store(file, from.offset(), read(from.offset(), Math.toIntExact(Math.min(to.offset(), size) - from.offset())));
    }

    private void store(FileChannel channel, long offset, ByteBuffer bytes) throws IOException {
        for (int done = 0; done < bytes.limit(); ) {
            // In pieces, since the JDK would keep a native copy as large as the largest record.
            done += channel.write(bytes.slice(done, Math.min(bytes.limit() - done, scratch.capacity())), offset + done);
        }
        sync();
        size = Math.max(size, offset + bytes.limit());
    }

    /** Empty unless a whole record follows. */
    Optional<Found> read(Position at) throws IOException {
        if (at.offset() + HEADER_BYTES > size) {
            return Optional.empty();
        }
        ByteBuffer header = read(at.offset(), HEADER_BYTES);
        int checksum = header.getInt();
        int length = header.getInt();
        if (header.getLong() != at.id() || length < 0 || at.offset() + HEADER_BYTES + length > size) {
            return Optional.empty();
        }
        ByteBuffer record = read(at.offset(), HEADER_BYTES + length);
        Position end = new Position(at.offset() + padded(length), header.getLong());
        if (checksum == checksum(record, length)) {
            return Optional.of(new Found(Redo.parseFrom(record.position(HEADER_BYTES)), end));
        }
        // A record is begun only once the one before it has been synced, so that one was no torn write.
        if (end.offset() + HEADER_BYTES <= size
                && read(end.offset(), HEADER_BYTES).getLong(2 * Integer.BYTES) == end.id()) {
            throw new UnreadableException(path, new IOException("a record is damaged"), false);
        }
        return Optional.empty();
    }

    void sync() throws IOException {
        syncer.sync(path, file);
    }

    /** The next record's sync makes it last. */
    void empty() throws IOException {
        size = file.truncate(0).size();
    }

    @Override
    public void close() throws IOException {
        try (file) {
            pages.close();
        }
    }

    private ByteBuffer read(long offset, int length) throws UnreadableException {
        for (int tries = 1; ; tries++) {
            try {
                return readOnce(offset, length);
            } catch (IOException problem) {
                if (tries == READ_TRIES) {
                    throw new UnreadableException(path, problem, true);
                }
            }
        }
    }

    private ByteBuffer readOnce(long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (file.read(bytes, offset + bytes.position()) < 0) {
                throw new IOException(path + " has been cut short");
            }
        }
        return bytes.flip();
    }

    private static int padded(int length) {
        return Math.ceilDiv(HEADER_BYTES + length, PAGE_BYTES) * PAGE_BYTES;
    }

    private static int checksum(ByteBuffer record, int length) {
        CRC32C crc = new CRC32C();
        crc.update(record.slice(Integer.BYTES, HEADER_BYTES - Integer.BYTES + length));
        return (int) crc.getValue();
    }
}
