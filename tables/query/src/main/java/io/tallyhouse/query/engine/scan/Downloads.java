package io.tallyhouse.query.engine.scan;

import static java.nio.file.StandardOpenOption.WRITE;

import io.micrometer.core.instrument.Counter;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.child.SparseInput;
import io.tallyhouse.runtime.OutageRetries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * Copies one statement's files from the store into the cache, in ranges, of which it has only so many in memory. A
 * range may wait out its tenant's limit, so statements share no permits.
 */
final class Downloads {
    interface Sink {
        void accept(byte[] range) throws IOException;
    }

    private static final int RANGES_AT_ONCE = 16;
    private static final int RANGES_OF_A_FILE = 4;
    private static final Duration OUTAGE_MEMORY = Duration.ofSeconds(5);
    /** DuckDB remembers a file's footer only if the file has not changed lately. */
    private static final FileTime LONG_AGO = FileTime.fromMillis(86_400_000);

    private final Semaphore memory = new Semaphore(RANGES_AT_ONCE, true);
    private final Counter fetchedBytes;
    private final BooleanSupplier isCheapToRerun;

    Downloads(Counter fetchedBytes, BooleanSupplier isCheapToRerun) {
        this.isCheapToRerun = isCheapToRerun;
        this.fetchedBytes = fetchedBytes;
    }

    static void delete(CachedFile cached) throws IOException {
        Files.deleteIfExists(cached.path);
        Files.deleteIfExists(SparseInput.mapOf(cached.path));
    }

    /** Writes whole blocks, or up to the file's end. The map follows the bytes, since a child may be reading both. */
    static void store(TableFile file, Path path, long offset, byte[] range) throws IOException {
        write(path, offset, range);
        Files.setLastModifiedTime(path, LONG_AGO);
        if (file.isSparse()) {
            byte[] present = new byte[Math.ceilDiv(range.length, SparseInput.BLOCK_BYTES)];
            Arrays.fill(present, (byte) 1);
            write(SparseInput.mapOf(path), offset / SparseInput.BLOCK_BYTES, present);
        }
    }

    /** If another statement is at it, this waits, and takes over should that one stop. */
    void fill(CachedFile cached, TableFile file, Storage storage) throws IOException, InterruptedException {
        cached.filling.lockInterruptibly();
        try {
            if (!cached.isFilled) {
                downloadUnlessHopeless(cached, file, storage);
                cached.isFilled = true;
            }
        } finally {
            cached.filling.unlock();
        }
    }

    /** The range is cut off at the file's end. */
    void fetch(TableFile file, long offset, int maxLength, Storage storage, Sink sink)
            throws IOException, InterruptedException {
        int length = (int) Math.min(maxLength, file.sizeBytes() - offset);
        OutageRetries.run(
                () -> {
                    memory.acquire();
                    try {
                        byte[] range = isCheapToRerun.getAsBoolean()
                                ? storage.readHurriedly(file.location(), offset, length)
                                : storage.read(file.location(), offset, length);
                        if (range.length != length) {
                            throw Failure.UNAVAILABLE.because("the store gave only part of " + file.location());
                        }
                        fetchedBytes.increment(length);
                        sink.accept(range);
                        return length;
                    } finally {
                        memory.release();
                    }
                },
                isCheapToRerun);
    }

    /** Statements that want one file would otherwise each wait out the same outage, in turn. */
    private void downloadUnlessHopeless(CachedFile cached, TableFile file, Storage storage) throws IOException {
        CachedFile.Outage known = cached.outage;
        if (known != null
                && System.nanoTime() - known.atNanos() < OUTAGE_MEMORY.toNanos()
                && isCheapToRerun.getAsBoolean()) {
            throw Failure.UNAVAILABLE.because(known.message());
        }
        try {
            download(cached, file, storage);
        } catch (RequestException failed) {
            if (failed.failure() == Failure.UNAVAILABLE) {
                cached.outage = new CachedFile.Outage(failed.getMessage(), System.nanoTime());
            }
            throw failed;
        }
    }

    private void download(CachedFile cached, TableFile file, Storage storage) throws IOException {
        delete(cached);
        Files.createFile(cached.path);
        if (file.isSparse()) {
            Files.createFile(SparseInput.mapOf(cached.path));
        }
        List<Long> offsets = LongStream.iterate(
                        file.sizeBytes() - file.eagerBytes(),
                        offset -> offset < file.sizeBytes(),
                        offset -> offset + SparseInput.MAX_RANGE_BYTES)
                .boxed()
                .toList();
        ParallelSteps.map(offsets, RANGES_OF_A_FILE, offset -> {
            fetch(file, offset, SparseInput.MAX_RANGE_BYTES, storage, range -> store(file, cached.path, offset, range));
            return offset;
        });
    }

    private static void write(Path path, long offset, byte[] bytes) throws IOException {
        try (FileChannel local = FileChannel.open(path, WRITE)) {
            for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
                local.write(rest, offset + rest.position());
            }
        }
    }
}
