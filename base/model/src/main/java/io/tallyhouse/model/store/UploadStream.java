package io.tallyhouse.model.store;

import io.tallyhouse.model.Futures;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ref.Cleaner;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.iceberg.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes an object of any size in bounded memory. The store pulls, so a large one is handed to it in chunks. */
final class UploadStream extends PositionOutputStream {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int FAILURE_CHECK_MS = 50;
    private static final Cleaner ABANDONED = Cleaner.create();

    private final ObjectStore store;
    private final String key;
    private final Predicate<byte[]> taker;
    private final ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    private final BlockingQueue<byte[]> chunks = new ArrayBlockingQueue<>(1);
    private @Nullable CompletableFuture<StoredObject> streaming;
    private @Nullable StoredObject stored;
    private boolean isTaken;
    private long position;

    UploadStream(ObjectStore store, String key, Predicate<byte[]> taker) {
        this.taker = taker;
        this.store = store;
        this.key = key;
    }

    boolean isTaken() {
        return isTaken;
    }

    StoredObject stored() {
        if (stored == null) {
            throw new IllegalStateException(key + " is still being written");
        }
        return stored;
    }

    @Override
    public long getPos() {
        return position;
    }

    @Override
    public void write(int value) throws IOException {
        chunk.write(value);
        if (++position % CHUNK_BYTES == 0) {
            sendChunk();
        }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            int count = Math.min(length - done, CHUNK_BYTES - chunk.size());
            chunk.write(bytes, offset + done, count);
            done += count;
            if (chunk.size() == CHUNK_BYTES) {
                sendChunk();
            }
        }
        position += length;
    }

    @Override
    public void close() throws IOException {
        if (stored != null || isTaken) {
            return;
        }
        if (streaming == null) {
            byte[] whole = chunk.toByteArray();
            isTaken = taker.test(whole);
            if (!isTaken) {
                stored = store.put(key, new ByteArrayInputStream(whole));
            }
            return;
        }
        if (chunk.size() > 0) {
            sendChunk();
        }
        sendChunk(); // An empty one marks the end.
        stored = Futures.await(streaming);
    }

    private void sendChunk() throws IOException {
        if (streaming == null) {
            streaming = start(store, key, chunks, this);
        }
        byte[] bytes = chunk.toByteArray();
        chunk.reset();
        try {
            while (!chunks.offer(bytes, FAILURE_CHECK_MS, TimeUnit.MILLISECONDS)) {
                if (streaming.isCompletedExceptionally()) {
                    Futures.await(streaming);
                }
            }
        } catch (InterruptedException interrupted) {
            streaming.cancel(true);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("writing " + key);
        }
    }

    /** Static, so that the uploading thread does not keep an abandoned stream reachable, and ends with it. */
    private static CompletableFuture<StoredObject> start(
            ObjectStore store, String key, BlockingQueue<byte[]> chunks, Object writer) {
        return CompletableFuture.supplyAsync(() -> store.put(key, new Chunks(chunks)), task -> {
            Thread thread = Thread.ofVirtual().name("upload").start(task);
            ABANDONED.register(writer, thread::interrupt);
        });
    }

    private static final class Chunks extends InputStream {
        private final BlockingQueue<byte[]> chunks;
        private InputStream current = InputStream.nullInputStream();
        private boolean ended;

        Chunks(BlockingQueue<byte[]> chunks) {
            this.chunks = chunks;
        }

        @Override
        public int read() throws IOException {
            return unread().read();
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            return length == 0 ? 0 : unread().read(target, offset, length);
        }

        private InputStream unread() throws IOException {
            if (!ended && current.available() == 0) {
                try {
                    byte[] next = chunks.take();
                    ended = next.length == 0;
                    current = new ByteArrayInputStream(next);
                } catch (InterruptedException abandoned) {
                    throw new InterruptedIOException("the writer gave up");
                }
            }
            return current;
        }
    }
}
