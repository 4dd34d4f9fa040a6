package io.tallyhouse.replication;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows as commands see them: the stored ones, under the writes that still wait on the heap. A row that many commands
 * rewrite is encoded and stored once for them all, and stays parsed afterwards for as long as there is room.
 */
public final class RowBuffer implements WritableRows {
    private static final Logger LOG = LoggerFactory.getLogger(RowBuffer.class);

    /** Short keys name the few rows that every command on a thing reads. Long ones are mostly looked up once. */
    private static final int MAX_CACHED_KEY_BYTES = 16;

    /** @param before the write that was waiting under the key, if any */
    @SuppressWarnings("ArrayRecordComponent")
    private record Undo(byte[] key, @Nullable RowValue before) {}

    private final Rows stored;
    private final long maxCachedBytes;
    private final NavigableMap<byte[], RowValue> writes;
    private final LinkedHashMap<ByteBuffer, RowValue> cache = new LinkedHashMap<>(16, 0.75f, true);
    private final List<Undo> undoLog = new ArrayList<>();
    private int openAttempts;
    private boolean readFailed;
    private long waitingBytes;
    private long cachedBytes;

    /** Nothing else may change {@code stored}, unless the cache has no room at all. */
    public RowBuffer(Rows stored, long maxCachedBytes) {
        this(stored, maxCachedBytes, new TreeMap<>(Arrays::compareUnsigned));
    }

    private RowBuffer(Rows stored, long maxCachedBytes, NavigableMap<byte[], RowValue> writes) {
        this.stored = stored;
        this.writes = writes;
        this.maxCachedBytes = maxCachedBytes;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return find(key).encoded();
    }

    @Override
    public <T extends MessageLite> @Nullable T get(byte[] key, Parser<T> parser) {
        RowValue value = find(key);
        if (value.isAbsent()) {
            return null;
        }
        T message = value.parsedBy(parser);
        if (message == null) {
            message = RowValue.parse(value.encoded(), parser);
            if (message != null && key.length <= MAX_CACHED_KEY_BYTES) {
                remember(key, RowValue.of(message));
            }
        }
        return message;
    }

    @Override
    public Cursor scan(byte[] from, byte[] to) {
        NavigableMap<byte[], RowValue> ahead = new TreeMap<>(writes.comparator());
        if (Arrays.compareUnsigned(from, to) < 0) {
            ahead.putAll(writes.subMap(from, to));
        }
        return new BufferCursor(this, read(() -> stored.scan(from, to)), ahead);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        write(key, RowValue.of(value));
    }

    @Override
    public void put(byte[] key, MessageLite value) {
        write(key, RowValue.of(value));
    }

    @Override
    public void delete(byte[] key) {
        write(key.clone(), RowValue.ABSENT);
    }

    @Override
    public <T> T wholeOr(Function<WritableRows, T> work, Supplier<T> instead) {
        int mark = undoLog.size();
        openAttempts++;
        try {
            return work.apply(this);
        } catch (RuntimeException problem) {
            if (readFailed || problem instanceof IllegalStateException) {
                throw problem;
            }
            LOG.error("A catalog command failed, and has changed nothing", problem);
            undoTo(mark);
            return instead.get();
        } finally {
            if (--openAttempts == 0) {
                undoLog.clear();
            }
        }
    }

    public int waitingRows() {
        return writes.size();
    }

    public long waitingBytes() {
        return waitingBytes;
    }

    /** Lays the writes that wait now over a view of the stored rows. Any number of threads may use the result. */
    public UnaryOperator<Rows> overlay() {
        if (writes.isEmpty()) {
            return UnaryOperator.identity();
        }
        NavigableMap<byte[], RowValue> frozen = new TreeMap<>(writes);
        return view -> new RowBuffer(view, 0, frozen);
    }

    /** In key order, with null for a delete. */
    public void forEachWaiting(BiConsumer<byte[], byte @Nullable []> target) {
        writes.replaceAll((_, value) -> value.withBytes());
        writes.forEach((key, value) -> target.accept(key, value.encoded()));
    }

    /** They must be stored before the next read. */
    public void dropWaiting() {
        writes.clear();
        waitingBytes = 0;
    }

    public void drainTo(BiConsumer<byte[], byte @Nullable []> target) {
        forEachWaiting(target);
        dropWaiting();
    }

    public void drainTo(WritableRows target) {
        drainTo((key, value) -> {
            if (value == null) {
                target.delete(key);
            } else {
                target.put(key, value);
            }
        });
    }

    /** Every read of the stored rows comes through here, since its failure must not pass for a command's bug. */
    <T extends @Nullable Object> T read(Supplier<T> step) {
        try {
            return step.get();
        } catch (RuntimeException problem) {
            readFailed = true;
            throw problem;
        }
    }

    private RowValue find(byte[] key) {
        RowValue value = key.length > MAX_CACHED_KEY_BYTES ? null : cache.get(ByteBuffer.wrap(key));
        if (value == null) {
            value = writes.get(key);
        }
        if (value == null) {
            byte[] encoded = read(() -> stored.get(key));
            value = encoded == null ? RowValue.ABSENT : RowValue.of(encoded);
            remember(key, value);
        }
        return value;
    }

    private void write(byte[] key, RowValue value) {
        if (key.length > 0 && key[0] == (byte) 0xFF) {
            throw new IllegalArgumentException("keys starting with 0xFF are reserved");
        }
        RowValue before = writes.put(key, value);
        waitingBytes += value.size() - (before == null ? -key.length : before.size());
        if (openAttempts > 0) {
            undoLog.add(new Undo(key, before));
        }
        remember(key, value);
    }

    private void undoTo(int mark) {
        while (undoLog.size() > mark) {
            Undo undo = undoLog.removeLast();
            writes.compute(undo.key(), (_, _) -> undo.before());
            release(cache.remove(ByteBuffer.wrap(undo.key())));
        }
    }

    private void remember(byte[] key, RowValue value) {
        if (key.length <= MAX_CACHED_KEY_BYTES) {
            release(cache.put(ByteBuffer.wrap(key.clone()), value));
            cachedBytes += value.heapBytes();
            while (cachedBytes > maxCachedBytes) {
                release(cache.pollFirstEntry().getValue());
            }
        }
    }

    private void release(@Nullable RowValue cached) {
        cachedBytes -= cached == null ? 0 : cached.heapBytes();
    }
}
