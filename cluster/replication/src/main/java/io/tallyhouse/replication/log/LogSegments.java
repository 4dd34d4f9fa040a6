package io.tallyhouse.replication.log;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.replication.platform.Disk;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The log's files, each named by the position of its first byte. A file is filled before use and reused afterwards,
 * so a sync has no size or allocation to record.
 */
final class LogSegments implements Closeable {
    private static final String SUFFIX = ".log";
    private static final int READ_TRIES = 3;

    /** Linux caches a file in pieces as large as the writes that filled it, and each later sync walks a whole piece. */
    private static final int FILL_BYTES = 16 << 10;

    private static final int FILL_BYTES_PER_SYNC = 1 << 20;
    /** Opening the rows and the store's index writes a few small files. */
    private static final long START_BYTES = 8 << 20;

    private final Path directory;
    private final Path spare;
    private final int segmentBytes;
    private final ConcurrentNavigableMap<Long, FileChannel> files = new ConcurrentSkipListMap<>();
    /** The segment that starts here takes no more frames, once it has one. */
    private volatile long endedStart = -1;

    private long triedPosition;

    LogSegments(Path directory, int segmentBytes) throws IOException {
        this.directory = directory;
        this.spare = directory.resolve("spare");
        this.segmentBytes = segmentBytes;
        for (Path file : Disk.list(directory)) {
            String name = file.getFileName().toString();
            if (name.endsWith(SUFFIX)) {
                long start = Long.parseLong(name.substring(0, name.length() - SUFFIX.length()));
                files.put(start, open(start));
            }
        }
        if (Files.getFileStore(directory).getUsableSpace() < START_BYTES) {
            Files.deleteIfExists(spare);
        }
        // A process that was killed may have named a segment and not yet synced the name.
        Disk.sync(directory);
        if (files.isEmpty()) {
            prepareSpare();
            begin(0);
        }
    }

    List<Long> starts() {
        return List.copyOf(files.keySet());
    }

    long start() {
        return files.firstKey();
    }

    /** The start of the segment that holds {@code position}, or of the log if that is later. */
    long startOf(long position) {
        Long start = files.floorKey(position);
        return start == null ? start() : start;
    }

    /** Also syncs the segment: what a crashed process wrote may so far be only in memory. */
    ByteBuffer load(long start) throws IOException {
        FileChannel file = requireNonNull(files.get(start));
        file.force(false);
        int size = Math.toIntExact(file.size());
        for (int tries = 1; ; tries++) {
            try {
                return Disk.read(file, 0, size);
            } catch (IOException problem) {
                // An interrupt closes the file, and says nothing of the disk.
                if (!file.isOpen()) {
                    throw problem;
                }
                if (tries == READ_TRIES) {
                    throw new UnreadableLogException(path(start), problem);
                }
            }
        }
    }

    /** A frame is never split, so a segment's last one may lengthen it. */
    void writeAndSync(long position, ByteBuffer frame) throws IOException {
        long start = files.lastKey();
        // A frame that failed is written again in the same place, or a start could find it in two segments.
        boolean ended = start == endedStart && position > Math.max(start, triedPosition);
        if (ended || position - start >= segmentBytes) {
            begin(position);
        }
        triedPosition = position;
        store(position, frame);
    }

    /** Writes and syncs a frame in the segment that already has its position. */
    void store(long position, ByteBuffer frame) throws IOException {
        Map.Entry<Long, FileChannel> segment = requireNonNull(files.floorEntry(position));
        Disk.write(segment.getValue(), frame, position - segment.getKey());
        segment.getValue().force(false);
    }

    ByteBuffer read(long position, int length) throws IOException {
        Map.Entry<Long, FileChannel> segment = files.floorEntry(position);
        if (segment == null) {
            throw new EOFException("the log no longer holds position " + position);
        }
        return Disk.read(segment.getValue(), position - segment.getKey(), length);
    }

    /** Has the next frame begin a segment, in a file that was never used. */
    void endLast() throws IOException {
        fillSpare();
        endedStart = files.lastKey();
    }

    /** Cuts off what the ended segments still hold from an earlier use of their files. */
    void trimEnded() throws IOException {
        for (Map.Entry<Long, FileChannel> segment : files.entrySet()) {
            Long next = files.higherKey(segment.getKey());
            if (next != null && segment.getValue().size() > next - segment.getKey()) {
                segment.getValue().truncate(next - segment.getKey()).force(true);
            }
        }
    }

    /** Oldest first, with a sync after each, so that a crash leaves no hole. An expired file is never reused. */
    void dropBefore(long start, long expiredPosition) throws IOException {
        while (files.firstKey() < start) {
            Map.Entry<Long, FileChannel> oldest = files.pollFirstEntry();
            oldest.getValue().close();
            if (Files.exists(spare) || oldest.getKey() < expiredPosition) {
                Files.delete(path(oldest.getKey()));
                Disk.sync(directory);
            } else {
                Disk.rename(path(oldest.getKey()), spare);
            }
        }
    }

    void prepareSpare() throws IOException {
        if (!Files.exists(spare)) {
            fillSpare();
        }
    }

    /** Syncs as it goes, because one large sync would delay the commits that share the disk. */
    private void fillSpare() throws IOException {
        Path filling = directory.resolve("filling");
        ByteBuffer zeros = ByteBuffer.allocate(Math.min(segmentBytes, FILL_BYTES));
        try (FileChannel file = FileChannel.open(filling, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            for (long offset = 0; offset < segmentBytes; offset += zeros.capacity()) {
                Disk.write(file, zeros.clear(), offset);
                long end = offset + zeros.capacity();
                if (end % FILL_BYTES_PER_SYNC == 0 || end >= segmentBytes) {
                    file.force(false);
                }
            }
        }
        Disk.rename(filling, spare);
    }

    @Override
    public void close() throws IOException {
        for (FileChannel file : files.values()) {
            file.close();
        }
    }

    private void begin(long start) throws IOException {
        if (Files.exists(spare)) {
            Files.move(spare, path(start), StandardCopyOption.ATOMIC_MOVE);
        }
        FileChannel file = open(start);
        try {
            Disk.sync(directory);
        } catch (IOException problem) {
            file.close();
            throw problem;
        }
        files.put(start, file);
    }

    private FileChannel open(long start) throws IOException {
        return FileChannel.open(
                path(start), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    private Path path(long start) {
        String digits = Long.toString(start);
        return directory.resolve("0".repeat(19 - digits.length()) + digits + SUFFIX);
    }
}
