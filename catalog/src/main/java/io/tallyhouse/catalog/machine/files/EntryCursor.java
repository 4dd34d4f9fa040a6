package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks in key order the entries that a snapshot may hold. Some of them may have been added later, or removed earlier. */
public final class EntryCursor implements AutoCloseable {
    /** Up to this many chunks that have lost files since the snapshot are read by their keys, and no other removed ones. */
    private static final int MAX_NAMED_CHUNKS = 128;

    private final TableView table;
    private final List<Rows.Cursor> scans = new ArrayList<>();
    private final List<EntrySource> sources = new ArrayList<>();
    private EntrySource first;

    /** @param young those of the open chunk's entries that may be wanted */
    public EntryCursor(TableView table, long snapshotId, List<StoredEntry> young, byte[] from) {
        this.table = table;
        first = scanning(RowKind.LIVE, from);
        sources.add(first);
        sources.add(EntrySource.of(young, from));
        if (table.row.getLastRemoval() > snapshotId) {
            sources.add(removedAfter(snapshotId, from));
            sources.add(EntrySource.of(Runs.filesOf(table, snapshotId), from));
        }
        findFirst();
    }

    /** Null at the end. */
    @Nullable
    public StoredEntry entry() {
        StoredEntry stored = first.current();
        return stored == null ? null : Emptyings.seen(table, stored);
    }

    public void next() {
        first.next();
        findFirst();
    }

    public void seek(byte[] entryKey) {
        for (EntrySource source : sources) {
            if (source.isBefore(entryKey)) {
                source.seek(entryKey);
            }
        }
        findFirst();
    }

    /** Passes over the rest of the entry's chunk if its bounds fail the test, and says how many entries that was. */
    public int skipChunkUnless(Predicate<ByteString> mayMatch) {
        int skipped = first.skipChunkUnless(mayMatch);
        findFirst();
        return skipped;
    }

    @Override
    public void close() {
        scans.forEach(Rows.Cursor::close);
    }

    private EntrySource scanning(RowKind kind, byte[] from) {
        Rows.Cursor rows =
                table.scan(table.key(kind).add(from).bytes(), table.key(kind).end());
        scans.add(rows);
        return EntrySource.ofChunks(
                key -> {
                    byte[] wanted = table.key(kind).add(key).bytes();
                    // It is mostly the next row, and a step is far cheaper than a seek.
                    if (rows.valid() && Arrays.compareUnsigned(rows.key(), wanted) < 0) {
                        rows.next();
                        rows.seek(wanted);
                    }
                    return rows.valid()
                            ? Chunk.decode(kind, Key.tail(rows.key(), Key.TABLE_PREFIX_BYTES), rows.value())
                            : null;
                },
                from);
    }

    private EntrySource removedAfter(long snapshotId, byte[] from) {
        List<ScannedRow> removals = table.take(
                table.key(RowKind.REMOVAL).addLong(snapshotId + 1).bytes(),
                table.key(RowKind.REMOVAL).end(),
                MAX_NAMED_CHUNKS + 1);
        if (removals.size() > MAX_NAMED_CHUNKS) {
            return scanning(RowKind.REMOVED, from);
        }
        NavigableSet<byte[]> chunkKeys = new TreeSet<>(Arrays::compareUnsigned);
        removals.forEach(removal -> chunkKeys.add(removal.value()));
        return EntrySource.ofChunks(key -> firstRemoved(chunkKeys.tailSet(key)), from);
    }

    /** The others still have live files, so the scan of those finds them. */
    private @Nullable Chunk firstRemoved(Set<byte[]> chunkKeys) {
        for (byte[] chunkKey : chunkKeys) {
            Chunk chunk = table.chunks.get(RowKind.REMOVED, chunkKey);
            if (chunk != null) {
                return chunk;
            }
        }
        return null;
    }

    private void findFirst() {
        for (EntrySource source : sources) {
            StoredEntry least = first.current();
            if (least == null || source.isBefore(least.key())) {
                first = source;
            }
        }
    }
}
