package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Key;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Entries in key order from one of the places that hold them, read a chunk at a time. */
final class EntrySource {
    /** Gives the first chunk whose key is at least this, or null. The keys only grow. */
    private final Function<byte[], @Nullable Chunk> chunks;

    private @Nullable Chunk chunk;
    private List<StoredEntry> entries;
    private int next;
    private @Nullable StoredEntry current;
    private boolean boundsAreJudged;

    private EntrySource(List<StoredEntry> entries, Function<byte[], @Nullable Chunk> chunks, byte[] from) {
        this.entries = entries;
        this.chunks = chunks;
        seek(from);
    }

    static EntrySource of(List<StoredEntry> entries, byte[] from) {
        return new EntrySource(entries.stream().sorted(StoredEntry.BY_KEY).toList(), _ -> null, from);
    }

    static EntrySource ofChunks(Function<byte[], @Nullable Chunk> chunks, byte[] from) {
        return new EntrySource(List.of(), chunks, from);
    }

    /** Null at the end. */
    @Nullable
    StoredEntry current() {
        return current;
    }

    boolean isBefore(byte[] entryKey) {
        return current != null && Arrays.compareUnsigned(current.key(), entryKey) < 0;
    }

    void next() {
        if (next == entries.size() && chunk != null) {
            load(new Key().add(chunk.key()).addByte(0).bytes());
        }
        current = next < entries.size() ? entries.get(next++) : null;
    }

    /** Moves to a key beyond its own. */
    void seek(byte[] target) {
        if (entries.isEmpty() || (chunk != null && Arrays.compareUnsigned(chunk.key(), target) < 0)) {
            load(target);
        }
        do {
            next();
        } while (isBefore(target));
    }

    /** Passes over the rest of the chunk if its bounds fail the test, and says how many entries that was. */
    int skipChunkUnless(Predicate<ByteString> mayMatch) {
        boolean skips =
                !boundsAreJudged && chunk != null && !chunk.bounds().isEmpty() && !mayMatch.test(chunk.bounds());
        boundsAreJudged = true;
        if (!skips) {
            return 0;
        }
        int skipped = entries.size() - next + 1;
        next = entries.size();
        next();
        return skipped;
    }

    private void load(byte[] from) {
        chunk = chunks.apply(from);
        entries = chunk == null ? List.of() : chunk.entries();
        next = 0;
        boundsAreJudged = false;
    }
}
