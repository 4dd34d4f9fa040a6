package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.protocol.tables.PathRow;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the sealed chunk that holds a file. It remembers what it has read, so it serves one request. */
public final class ChunkFinder {
    private final TableView table;
    private final NavigableMap<byte[], Chunk> read = new TreeMap<>(Arrays::compareUnsigned);
    private long bytesRead;

    public ChunkFinder(TableView table) {
        this.table = table;
    }

    /** For a chunk that an index names. It is not remembered. */
    public Chunk require(byte[] chunkKey, RowKind likely) {
        return Objects.requireNonNullElseGet(
                get(likely, chunkKey), () -> get(likely == RowKind.LIVE ? RowKind.REMOVED : RowKind.LIVE, chunkKey));
    }

    /** The object's newest entry, if that is live. */
    @Nullable
    StoredEntry findLive(PathRow object) {
        byte[] entryKey = object.getLiveEntry().toByteArray();
        Chunk chunk = entryKey.length == 0 ? null : holding(RowKind.LIVE, entryKey);
        StoredEntry entry = chunk == null ? null : chunk.find(entryKey);
        return entry != null && Emptyings.seen(table, entry).isLive() ? entry : null;
    }

    boolean holds(byte[] entryKey) {
        return holding(RowKind.LIVE, entryKey) != null || holding(RowKind.REMOVED, entryKey) != null;
    }

    /** It may also find a chunk of the other kind, if that was read before. */
    @Nullable
    Chunk holding(RowKind kind, byte[] entryKey) {
        Map.Entry<byte[], Chunk> known = read.ceilingEntry(entryKey);
        if (known != null && known.getValue().find(entryKey) != null) {
            return known.getValue();
        }
        // A get is far cheaper than a seek, and finds every lone file.
        Chunk chunk = get(kind, entryKey);
        if (chunk == null) {
            chunk = seek(kind, entryKey);
        }
        if (chunk == null || chunk.find(entryKey) == null) {
            return null;
        }
        read.put(chunk.key(), chunk);
        return chunk;
    }

    @Nullable
    Chunk get(RowKind kind, byte[] chunkKey) {
        byte[] value = table.get(table.key(kind).add(chunkKey));
        return value == null ? null : decode(kind, chunkKey, value);
    }

    /** For a chunk that is being changed. */
    void forget(Chunk chunk) {
        read.remove(chunk.key());
    }

    long bytesRead() {
        return bytesRead;
    }

    private @Nullable Chunk seek(RowKind kind, byte[] entryKey) {
        byte[] beyond = EntryKeys.withOrigin(entryKey, EntryKeys.addedSnapshot(entryKey) + Chunk.SPAN, 0);
        List<ScannedRow> next = table.take(
                table.key(kind).add(entryKey).bytes(),
                table.key(kind).add(beyond).bytes(),
                1);
        return next.isEmpty()
                ? null
                : decode(kind, next.getFirst().suffix(), next.getFirst().value());
    }

    private Chunk decode(RowKind kind, byte[] chunkKey, byte[] value) {
        bytesRead += value.length;
        return Chunk.decode(kind, chunkKey, value);
    }
}
