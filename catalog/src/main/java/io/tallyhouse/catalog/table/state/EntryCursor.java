package io.tallyhouse.catalog.table.state;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks a table's live entries in key order, with the removed ones merged in if the snapshot may hold any. */
final class EntryCursor implements AutoCloseable {
    private static final class Source {
        private final byte[] prefix;
        private final Rows.Cursor rows;
        private byte @Nullable [] entryKey;

        Source(TableView table, RowKind kind, byte[] from) {
            prefix = table.key(kind).bytes();
            rows = table.scan(table.key(kind).add(from).bytes(), table.key(kind).end());
            load();
        }

        void load() {
            entryKey = rows.valid() ? Key.tail(rows.key(), prefix.length) : null;
        }

        boolean isBefore(byte @Nullable [] other) {
            return entryKey != null && (other == null || Arrays.compareUnsigned(entryKey, other) < 0);
        }
    }

    private final List<Source> sources = new ArrayList<>();

    EntryCursor(TableView table, long snapshotId, byte[] from) {
        sources.add(new Source(table, RowKind.LIVE, from));
        if (table.row.getLastRemoval() > snapshotId) {
            sources.add(new Source(table, RowKind.REMOVED, from));
        }
    }

    /** Null at the end. */
    byte @Nullable [] entryKey() {
        return current().entryKey;
    }

    ByteString encodedEntry() {
        return UnsafeByteOperations.unsafeWrap(current().rows.value());
    }

    boolean isLive() {
        return current().equals(sources.getFirst());
    }

    void next() {
        Source source = current();
        source.rows.next();
        source.load();
    }

    void seek(byte[] entryKey) {
        for (Source source : sources) {
            if (source.isBefore(entryKey)) {
                source.rows.seek(Bytes.concat(source.prefix, entryKey));
                source.load();
            }
        }
    }

    @Override
    public void close() {
        sources.forEach(source -> source.rows.close());
    }

    private Source current() {
        return sources.getLast().isBefore(sources.getFirst().entryKey) ? sources.getLast() : sources.getFirst();
    }
}
