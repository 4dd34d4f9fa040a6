package io.tallyhouse.query.engine.scan;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.OutageRetries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;

/**
 * Copies one statement's files from the store into the cache, in ranges, of which it has only so many in memory. A
 * range may wait out its tenant's limit, so statements share no permits.
 */
final class Downloads {
    private static final int RANGE_BYTES = 4 << 20;
    private static final int RANGES_AT_ONCE = 8;
    private static final int RANGES_OF_A_FILE = 4;

    /** DuckDB remembers a file's footer only if the file has not changed lately. */
    private static final FileTime LONG_AGO = FileTime.fromMillis(86_400_000);

    private final Semaphore memory = new Semaphore(RANGES_AT_ONCE, true);

    /** If another statement is at it, this waits, and takes over should that one stop. */
    void fill(CachedFile cached, TableFile file, Storage storage) throws IOException, InterruptedException {
        cached.filling.lockInterruptibly();
        try {
            if (!cached.isFilled) {
                download(cached, file, storage);
                cached.isFilled = true;
            }
        } finally {
            cached.filling.unlock();
        }
    }

    private void download(CachedFile cached, TableFile file, Storage storage) throws IOException {
        List<Long> offsets = LongStream.iterate(0, offset -> offset < file.sizeBytes(), offset -> offset + RANGE_BYTES)
                .boxed()
                .toList();
        try (FileChannel local = FileChannel.open(cached.path, CREATE, WRITE)) {
            ParallelSteps.map(
                    offsets, RANGES_OF_A_FILE, offset -> OutageRetries.run(() -> copy(file, offset, storage, local)));
        }
        Files.setLastModifiedTime(cached.path, LONG_AGO);
    }

    private int copy(TableFile file, long offset, Storage storage, FileChannel local)
            throws IOException, InterruptedException {
        int length = (int) Math.min(RANGE_BYTES, file.sizeBytes() - offset);
        memory.acquire();
        try {
            ByteBuffer range = ByteBuffer.wrap(storage.read(file.location(), offset, length));
            if (range.remaining() != length) {
                throw Failure.UNAVAILABLE.because("the store gave only part of " + file.location());
            }
            while (range.hasRemaining()) {
                local.write(range, offset + range.position());
            }
            return length;
        } finally {
            memory.release();
        }
    }
}
