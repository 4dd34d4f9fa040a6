package io.tallyhouse.store.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.store.format.Location;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The log of small objects, in files of bounded size. Only the writer's thread appends, seals and deletes. */
public final class Packs implements Closeable {
    private static final long PACK_BYTES = 64L << 20;
    private static final long NUMBERS_PER_MS = 1_000_000;

    public record Use(long pack, long bytes, long liveBytes) {
        public long garbageBytes() {
            return Math.max(0, bytes - liveBytes);
        }
    }

    private final PackFiles files;
    private final InstantSource clock;
    private final Map<Long, Long> fileBytes = new ConcurrentHashMap<>();
    private final Map<Long, Long> liveBytes = new ConcurrentHashMap<>();
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);
    private @Nullable FileChannel open;
    private long openPack;
    private long openBytes;
    private boolean unwritten;

    Packs(PackFiles files, Index index, InstantSource clock) throws IOException {
        this.files = files;
        this.clock = clock;
        index.liveBytesByPack().forEach(use -> liveBytes.put(use.getKey(), use.getValue()));
        try (Stream<Path> found = Files.list(DurableFiles.createDirectories(files.directory()))) {
            for (Path file : found.toList()) {
                Long pack = Longs.tryParse(file.getFileName().toString());
                if (pack != null) {
                    fileBytes.put(pack, Files.size(file));
                }
            }
        }
    }

    /** A pack is numbered by the wall clock and chance. A ballot would do, but stays ahead after one wrong clock. */
    static long startedAtMs(long pack) {
        return pack / NUMBERS_PER_MS;
    }

    /** The packs that rows name and the disk lacks, as when the index is older than their compaction. */
    Set<Long> missing() {
        return Set.copyOf(Sets.difference(liveBytes.keySet(), fileBytes.keySet()));
    }

    Path path(long pack) {
        return files.path(pack);
    }

    long liveBytes(long pack) {
        return liveBytes.getOrDefault(pack, 0L);
    }

    public List<Use> uses() {
        return fileBytes.entrySet().stream()
                .map(file -> new Use(file.getKey(), file.getValue(), liveBytes(file.getKey())))
                .toList();
    }

    /** Starts a batch. Bytes that a failed one left may not have reached the file, so nothing goes after them. */
    void begin() {
        if (unwritten || openBytes >= PACK_BYTES) {
            seal(openPack);
        }
    }

    Location append(ByteString blocks) {
        if (blocks.isEmpty()) {
            return Location.getDefaultInstance();
        }
        try {
            FileChannel file = open == null ? create() : open;
            unwritten = true;
            if (blocks.size() > buffer.remaining()) {
                drain(file);
            }
            blocks.copyTo(buffer);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        openBytes += blocks.size();
        return Location.newBuilder()
                .setPack(openPack)
                .setOffset(openBytes - blocks.size())
                .build();
    }

    /** Syncing is left to the {@link RedoLog}. */
    void write() throws IOException {
        if (open != null && unwritten) {
            drain(open);
            unwritten = false;
        }
    }

    void committed(Map<Long, Long> liveBytesByPack) {
        liveBytesByPack.forEach((pack, bytes) -> liveBytes.compute(pack, (_, _) -> bytes > 0 ? bytes : null));
        if (open != null) {
            fileBytes.put(openPack, openBytes);
        }
    }

    /** Within a batch: ends {@code pack} if it is the one being appended to. */
    void finish(long pack) {
        try {
            write();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        seal(pack);
    }

    /** Any thread, for a finished pack. */
    void deleteIfUnused(long pack) throws IOException {
        if (liveBytes(pack) == 0) {
            Files.deleteIfExists(path(pack));
            fileBytes.remove(pack);
        }
    }

    @Override
    public void close() {
        seal(openPack);
    }

    private void seal(long pack) {
        FileChannel file = open;
        if (file == null || pack != openPack) {
            return;
        }
        fileBytes.put(pack, openBytes);
        open = null;
        openBytes = 0;
        unwritten = false;
        buffer.clear();
        try {
            file.close();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private FileChannel create() throws IOException {
        openPack = clock.millis() * NUMBERS_PER_MS + ThreadLocalRandom.current().nextLong(NUMBERS_PER_MS);
        Files.createFile(path(openPack));
        fileBytes.put(openPack, 0L);
        DurableFiles.sync(files.directory());
        open = FileChannel.open(path(openPack), WRITE);
        return open;
    }

    private void drain(FileChannel file) throws IOException {
        for (buffer.flip(); buffer.hasRemaining(); ) {
            file.write(buffer);
        }
        buffer.clear();
    }
}
