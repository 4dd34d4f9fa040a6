package io.tallyhouse.catalog.files;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.replication.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Walks a table's live entries in key order, with the removed ones merged in if the snapshot may hold any. */
final class EntryCursor implements AutoCloseable {
    private abstract static class Source {
        /** Null at the end. */
        byte @Nullable [] entryKey;

        abstract ByteString entry();

        abstract void next();

        /** Moves to a key beyond its own. */
        abstract void seek(byte[] target);

        void close() {}

        final boolean isBefore(byte @Nullable [] other) {
            return entryKey != null && (other == null || Arrays.compareUnsigned(entryKey, other) < 0);
        }
    }

    private static final class Range extends Source {
        private final byte[] prefix;
        private final Rows.Cursor rows;

        Range(TableView table, RowKind kind, byte[] from) {
            prefix = table.key(kind).bytes();
            rows = table.scan(table.key(kind).add(from).bytes(), table.key(kind).end());
            load();
        }

        @Override
        ByteString entry() {
            return UnsafeByteOperations.unsafeWrap(rows.value());
        }

        @Override
        void next() {
            rows.next();
            load();
        }

        @Override
        void seek(byte[] target) {
            rows.seek(Bytes.concat(prefix, target));
            load();
        }

        @Override
        void close() {
            rows.close();
        }

        private void load() {
            entryKey = rows.valid() ? Key.tail(rows.key(), prefix.length) : null;
        }
    }

    private static final class InRuns extends Source {
        private final Queue<StoredEntry> entries;

        InRuns(List<StoredEntry> sorted, byte[] from) {
            entries = new ArrayDeque<>(sorted);
            load();
            seek(from);
        }

        @Override
        ByteString entry() {
            return entries.element().encoded();
        }

        @Override
        void next() {
            entries.remove();
            load();
        }

        @Override
        void seek(byte[] target) {
            while (isBefore(target)) {
                next();
            }
        }

        private void load() {
            entryKey = entries.isEmpty() ? null : entries.element().key();
        }
    }

    private final List<Source> sources = new ArrayList<>();
    private Source current;

    EntryCursor(TableView table, long snapshotId, byte[] from) {
        sources.add(new Range(table, RowKind.LIVE, from));
        if (table.row.getLastRemoval() > snapshotId) {
            sources.add(new Range(table, RowKind.REMOVED, from));
            sources.add(new InRuns(Runs.filesOf(table, snapshotId), from));
        }
        current = first(sources);
    }

    /** Null at the end. */
    byte @Nullable [] entryKey() {
        return current.entryKey;
    }

    ByteString encodedEntry() {
        return current.entry();
    }

    boolean isLive() {
        return current.equals(sources.getFirst());
    }

    void next() {
        current.next();
        current = first(sources);
    }

    void seek(byte[] entryKey) {
        for (Source source : sources) {
            if (source.isBefore(entryKey)) {
                source.seek(entryKey);
            }
        }
        current = first(sources);
    }

    @Override
    public void close() {
        sources.forEach(Source::close);
    }

    private static Source first(List<Source> sources) {
        Source first = sources.getFirst();
        for (Source source : sources.subList(1, sources.size())) {
            if (source.isBefore(first.entryKey)) {
                first = source;
            }
        }
        return first;
    }
}
