package io.tallyhouse.catalog.machine.files;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.ChunkRow;
import io.tallyhouse.catalog.protocol.tables.Newest;
import io.tallyhouse.replication.Rows;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.RandomAccess;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Files of one partition that were added one after another, in one row. A chunk never gains a file and its entries never
 * change: a removal only marks one, and it is cut out once no snapshot needs it. The row is {@code LIVE} while any file is, and
 * {@code REMOVED} afterwards.
 *
 * <p>Its key is the entry key of the last file that it was sealed with. A partition's chunks do not overlap, so seeking any
 * entry key finds the only chunk that can hold it. A lone file is stored as its bare entry, as all were before release 0.4.0.
 */
public final class Chunk {
    /** Fewer snapshots than this lie between a chunk's first file and its last. */
    static final int SPAN = 1024;

    private final byte[] key;
    private final ChunkRow row;

    private Chunk(byte[] key, ChunkRow row) {
        this.key = key;
        this.row = row;
    }

    /** @param header all of the row but its files and their bounds */
    static Chunk of(byte[] key, ChunkRow.Builder header, List<StoredEntry> entries) {
        entries.forEach(entry -> add(header, entry));
        return new Chunk(key, header.setBounds(ChunkBounds.of(entries)).build());
    }

    /** The one that a cursor over {@code LIVE} rows is on. */
    public static Chunk liveAt(Rows.Cursor rows) {
        return decode(RowKind.LIVE, Key.tail(rows.key(), Key.TABLE_PREFIX_BYTES), rows.value());
    }

    static Chunk decode(RowKind kind, byte[] key, byte[] value) {
        ByteString encoded = UnsafeByteOperations.unsafeWrap(value);
        if (StoredMessages.firstField(encoded) == ChunkRow.FILES_FIELD_NUMBER) {
            return new Chunk(key, StoredMessages.parseInPlace(ChunkRow.parser(), encoded));
        }
        long removed =
                kind == RowKind.LIVE ? 0 : EntrySketch.of(encoded, Set.of()).getRemovedSnapshot();
        return new Chunk(
                key,
                add(ChunkRow.newBuilder(), new StoredEntry(key, encoded, removed))
                        .build());
    }

    byte[] encode() {
        boolean isLone =
                row.getFilesCount() == 1 && row.getInterleavedThrough().isEmpty() && Arrays.equals(entry(0).key(), key);
        return isLone ? entry(0).listed().toByteArray() : row.toByteArray();
    }

    byte[] key() {
        return key;
    }

    RowKind kind() {
        return hasRemovedBy(0) ? RowKind.LIVE : RowKind.REMOVED;
    }

    boolean hasRemovedBy(long snapshotId) {
        return row.getRemovedList().contains(snapshotId);
    }

    /** In the order of their keys. Each is made when it is asked for. */
    public List<StoredEntry> entries() {
        return new EntryList();
    }

    public List<StoredEntry> live() {
        return removedBy(0);
    }

    public List<StoredEntry> removedBy(long snapshotId) {
        return entries().stream()
                .filter(entry -> entry.removedSnapshot() == snapshotId)
                .toList();
    }

    @Nullable
    StoredEntry find(byte[] entryKey) {
        int index = indexOf(entryKey);
        return index < 0 ? null : entry(index);
    }

    /** A {@code FileEntry} whose bounds hold those of every file, or empty. */
    ByteString bounds() {
        return row.getBounds();
    }

    Newest newest() {
        return row.getNewest();
    }

    boolean hasRevivedFiles() {
        return row.getRevived();
    }

    /** A chunk whose key has a later origin than this holds only later files. */
    byte[] interleavedThrough() {
        return row.getInterleavedThrough().isEmpty()
                ? EntryKeys.origin(key)
                : row.getInterleavedThrough().toByteArray();
    }

    /** With the removals that these of its entries show. */
    Chunk marking(List<StoredEntry> removed) {
        ChunkRow.Builder marked = row.toBuilder();
        removed.forEach(entry -> marked.setRemoved(indexOf(entry.key()), entry.removedSnapshot()));
        return new Chunk(key, marked.build());
    }

    /** The bounds are worked out again, so that no erased value lives on as one. */
    Chunk without(Predicate<StoredEntry> isGone) {
        return of(
                key,
                row.toBuilder().clearFiles().clearAdded().clearOrdinals().clearRemoved(),
                entries().stream().filter(isGone.negate()).toList());
    }

    private int indexOf(byte[] entryKey) {
        return Collections.binarySearch(
                Lists.transform(entries(), StoredEntry::key), entryKey, Arrays::compareUnsigned);
    }

    private StoredEntry entry(int index) {
        return new StoredEntry(
                EntryKeys.withOrigin(key, row.getAdded(index), row.getOrdinals(index)),
                row.getFiles(index),
                row.getRemoved(index));
    }

    private static ChunkRow.Builder add(ChunkRow.Builder row, StoredEntry entry) {
        return row.addFiles(entry.encoded())
                .addAdded(entry.addedSnapshot())
                .addOrdinals(EntryKeys.ordinal(entry.key()))
                .addRemoved(entry.removedSnapshot());
    }

    private final class EntryList extends AbstractList<StoredEntry> implements RandomAccess {
        @Override
        public StoredEntry get(int index) {
            return entry(index);
        }

        @Override
        public int size() {
            return row.getFilesCount();
        }
    }
}
