package io.tallyhouse.store.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.model.Failure;
import io.tallyhouse.store.agreement.BallotClock;
import io.tallyhouse.store.format.Append;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Objects that have a file each, and the uploads that make them. A file is written where it stays. The index lists it
 * as loose from before it is created until a row names it, so no crash can leak one.
 */
public final class LargeFiles {
    private static final int SUBDIRECTORIES = 256;
    private static final int MAX_UPLOADS = 10_000;
    /** Syncing as the upload goes keeps the last sync short, and other writers' syncs too. */
    private static final long SYNC_BLOCKS = (16 << 20) / Blocks.BLOCK_BYTES;

    private static final Duration IDLE_LIMIT = Duration.ofMinutes(10);

    private enum Stage {
        WAITING,
        WRITING,
        COMPLETE,
        CLAIMED,
        DROPPED
    }

    private record Upload(long file, AtomicReference<Stage> stage, AtomicLong touchedAtMs) {}

    private final Path directory;
    private final BallotClock numbers;
    private final InstantSource clock;
    private final Map<Long, Upload> uploads = new ConcurrentHashMap<>();

    LargeFiles(Path directory, BallotClock numbers, InstantSource clock) throws IOException {
        this.directory = DurableFiles.createDirectories(directory);
        this.numbers = numbers;
        this.clock = clock;
    }

    Path path(long file) {
        return subdirectory(file).resolve(Long.toString(file));
    }

    /** Writes an upload's next chunk. {@code recordLoose} must sync a new file's number before it returns. */
    public void append(Append append, LongConsumer recordLoose) throws IOException {
        boolean first = append.getFirstBlock() == 0;
        if (first && uploads.size() < MAX_UPLOADS) {
            uploads.putIfAbsent(
                    append.getUpload(),
                    new Upload(numbers.next(), new AtomicReference<>(Stage.WAITING), new AtomicLong(clock.millis())));
        }
        Upload upload = uploads.get(append.getUpload());
        if (upload == null || !upload.stage().compareAndSet(Stage.WAITING, Stage.WRITING)) {
            throw Failure.UNAVAILABLE.because(first ? "too many uploads are under way" : "the upload was dropped");
        }
        try {
            if (first) {
                recordLoose.accept(upload.file());
                create(upload.file());
            }
            write(upload.file(), append);
        } catch (IOException | RuntimeException problem) {
            forget(append.getUpload());
            throw problem;
        }
        upload.touchedAtMs().set(clock.millis());
        upload.stage().set(append.getLast() ? Stage.COMPLETE : Stage.WAITING);
    }

    /** The file of a complete upload, which nothing else can then take or drop. */
    OptionalLong claim(long uploadId) {
        Upload upload = uploads.get(uploadId);
        return upload != null && upload.stage().compareAndSet(Stage.COMPLETE, Stage.CLAIMED)
                ? OptionalLong.of(upload.file())
                : OptionalLong.empty();
    }

    void forget(long uploadId) {
        uploads.remove(uploadId);
    }

    public void discard(long uploadId) {
        Upload upload = uploads.get(uploadId);
        if (upload != null
                && (upload.stage().compareAndSet(Stage.WAITING, Stage.DROPPED)
                        || upload.stage().compareAndSet(Stage.COMPLETE, Stage.DROPPED))) {
            forget(uploadId);
        }
    }

    public void discardIdleUploads() {
        long limitMs = clock.millis() - IDLE_LIMIT.toMillis();
        uploads.forEach((uploadId, upload) -> {
            if (upload.touchedAtMs().get() < limitMs) {
                discard(uploadId);
            }
        });
    }

    public Set<Long> filesBeingUploaded() {
        return uploads.values().stream().map(Upload::file).collect(Collectors.toSet());
    }

    public void delete(List<Long> files) throws IOException {
        Set<Path> changed = new HashSet<>();
        for (long file : files) {
            if (Files.deleteIfExists(path(file))) {
                changed.add(subdirectory(file));
            }
        }
        for (Path subdirectory : changed) {
            DurableFiles.sync(subdirectory);
        }
    }

    private Path subdirectory(long file) {
        int number = Math.floorMod(Hashing.murmur3_32_fixed().hashLong(file).asInt(), SUBDIRECTORIES);
        return directory.resolve(Integer.toString(number));
    }

    private void create(long file) throws IOException {
        synchronized (this) {
            DurableFiles.createDirectories(subdirectory(file));
        }
        Files.createFile(path(file));
    }

    private void write(long file, Append append) throws IOException {
        try (FileChannel channel = FileChannel.open(path(file), WRITE)) {
            channel.position(append.getFirstBlock() * Blocks.FRAMED_BLOCK_BYTES);
            if (channel.position() != channel.size()) {
                throw new IOException("a chunk of " + append.getKey() + " arrived out of order");
            }
            for (ByteBuffer blocks = append.getBlocks().asReadOnlyByteBuffer(); blocks.hasRemaining(); ) {
                channel.write(blocks);
            }
            if (append.getLast() || (append.getFirstBlock() + Blocks.CHUNK_BLOCKS) % SYNC_BLOCKS == 0) {
                channel.force(false);
            }
        }
        if (append.getLast()) {
            DurableFiles.sync(subdirectory(file));
        }
    }
}
