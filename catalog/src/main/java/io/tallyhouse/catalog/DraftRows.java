package io.tallyhouse.catalog;

import io.tallyhouse.replication.WritableRows;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a command's writes back until it has returned, so that one that meets a bug changes nothing. */
public final class DraftRows implements WritableRows {
    private static final Logger LOG = LoggerFactory.getLogger(DraftRows.class);

    private final WritableRows rows;

    /** Null stands for a delete. */
    private final NavigableMap<byte[], byte @Nullable []> writes = new TreeMap<>(Arrays::compareUnsigned);

    private boolean readFailed;

    private DraftRows(WritableRows rows) {
        this.rows = rows;
    }

    /**
     * A bug fails alike on every replica, so all of them give {@code instead} and go on. What may be this replica's own
     * trouble is thrown, and halts it: a failed read, or an {@link IllegalStateException}, which the machines keep for a
     * damaged row or an unknown command.
     */
    public static <T> T wholeOr(WritableRows rows, Function<WritableRows, T> work, Supplier<T> instead) {
        DraftRows draft = new DraftRows(rows);
        T result;
        try {
            result = work.apply(draft);
        } catch (RuntimeException problem) {
            if (draft.readFailed || problem instanceof IllegalStateException) {
                throw problem;
            }
            LOG.error("A catalog command failed, and has changed nothing", problem);
            return instead.get();
        }
        draft.writes.forEach((key, value) -> {
            if (value == null) {
                rows.delete(key);
            } else {
                rows.put(key, value);
            }
        });
        return result;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] written = writes.get(key);
        return written != null || writes.containsKey(key) ? written : read(() -> rows.get(key));
    }

    @Override
    public Cursor scan(byte[] from, byte[] to) {
        return new Merged(from, to);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        writes.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        writes.put(key.clone(), null);
    }

    private <T extends @Nullable Object> T read(Supplier<T> step) {
        try {
            return step.get();
        } catch (RuntimeException problem) {
            readFailed = true;
            throw problem;
        }
    }

    /** The stored rows under the writes that were made before it was opened. */
    private final class Merged implements Cursor {
        private final Cursor stored;
        private final NavigableMap<byte[], byte @Nullable []> ahead = new TreeMap<>(Arrays::compareUnsigned);

        /** Whether the present row is the first of {@link #ahead}. */
        private boolean onWrite;

        Merged(byte[] from, byte[] to) {
            stored = read(() -> rows.scan(from, to));
            if (Arrays.compareUnsigned(from, to) < 0) {
                ahead.putAll(writes.subMap(from, to));
            }
            read(this::settle);
        }

        @Override
        public boolean valid() {
            return onWrite || read(stored::valid);
        }

        @Override
        public byte[] key() {
            return onWrite ? ahead.firstKey().clone() : read(stored::key);
        }

        @Override
        public byte[] value() {
            byte[] written = onWrite ? ahead.firstEntry().getValue() : null;
            return written != null ? written.clone() : read(stored::value);
        }

        @Override
        public void next() {
            read(() -> {
                if (onWrite) {
                    ahead.pollFirstEntry();
                } else {
                    stored.next();
                }
                return settle();
            });
        }

        @Override
        public void seek(byte[] key) {
            ahead.headMap(key).clear();
            read(() -> {
                stored.seek(key);
                return settle();
            });
        }

        @Override
        public void close() {
            stored.close();
        }

        /** Steps over deletes and the stored rows that writes hide. Returns {@link #onWrite}. */
        private boolean settle() {
            onWrite = false;
            while (!onWrite && !ahead.isEmpty()) {
                Map.Entry<byte[], byte @Nullable []> write = ahead.firstEntry();
                int order = stored.valid() ? Arrays.compareUnsigned(write.getKey(), stored.key()) : -1;
                if (order > 0) {
                    break;
                }
                if (order == 0) {
                    stored.next();
                }
                onWrite = write.getValue() != null;
                if (!onWrite) {
                    ahead.pollFirstEntry();
                }
            }
            return onWrite;
        }
    }
}
