package io.tallyhouse.catalog.files;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.retention.Garbage;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.catalog.table.proto.PathRow;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.PartitionId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps a file's entry and the rows that index it in step, from adding through removal to discarding. */
public final class Entries {
    private Entries() {}

    /** A file of the head, with the row of its object. */
    public record Live(FileEntry file, PathRow object) {}

    public static @Nullable Live findLive(TableView table, String path) {
        PathRow object = table.path(path);
        if (object == null || object.getLiveEntry().isEmpty()) {
            return null;
        }
        FileEntry file = table.find(liveKey(table, object), FileEntry.parser());
        return file == null ? null : new Live(file, object);
    }

    public static boolean isLive(TableView table, PathRow object) {
        return !object.getLiveEntry().isEmpty() && table.get(liveKey(table, object)) != null;
    }

    /** All unpartitioned specs count as one partition. */
    public static boolean hasLiveData(TableView table, PartitionId partition) {
        Key files = EntryKeys.partition(EntryKeys.DATA, partition.getSpecId(), partition.getPartition());
        return !table.take(table.key(RowKind.LIVE).add(files.bytes()), 1).isEmpty();
    }

    /** For an entry that an index names. */
    public static ByteString byKey(TableView table, byte[] entryKey) {
        return UnsafeByteOperations.unsafeWrap(Objects.requireNonNullElseGet(
                table.get(table.key(RowKind.LIVE).add(entryKey)),
                () -> table.get(table.key(RowKind.REMOVED).add(entryKey))));
    }

    /** Makes a file one that listings of changes find, which the tail does for its own. */
    public static void index(TableEdit table, byte[] entryKey) {
        table.put(table.key(RowKind.ADDITION).add(EntryKeys.origin(entryKey)), entryKey);
    }

    public static void add(TableEdit table, StoredEntry entry, String path, PathRow.Builder object) {
        byte[] entryKey = entry.key();
        table.put(table.key(RowKind.LIVE).add(entryKey), entry.encoded().toByteArray());
        KnownObjects.put(
                table, path, object.setEntries(object.getEntries() + 1).setLiveEntry(ByteString.copyFrom(entryKey)));
    }

    public static void remove(TableEdit table, FileEntry live, long snapshotId) {
        remove(table, new Live(live, pathRow(table, live)), snapshotId);
    }

    public static void remove(TableEdit table, Live live, long snapshotId) {
        byte[] entryKey = EntryKeys.of(live.file());
        FileEntry removed =
                live.file().toBuilder().setRemovedSnapshot(snapshotId).build();
        table.delete(table.key(RowKind.LIVE).add(entryKey));
        table.put(table.key(RowKind.REMOVED).add(entryKey), removed);
        table.put(removalKey(table, removed), entryKey);
        KnownObjects.put(table, removed.getPath(), live.object().toBuilder().clearLiveEntry());
        Garbage.retireFile(table, entryKey, snapshotId);
        countRemoved(table, 1, snapshotId);
    }

    static void countRemoved(TableEdit table, int files, long snapshotId) {
        table.row
                .setRemovedFiles(table.row.getRemovedFiles() + files)
                .setLastRemoval(Math.max(table.row.getLastRemoval(), snapshotId));
    }

    /** For a removed entry that no readable snapshot holds. */
    public static void discard(TableEdit table, byte[] entryKey) {
        Key key = table.key(RowKind.REMOVED).add(entryKey);
        FileEntry file = table.require(key, FileEntry.parser());
        table.delete(key);
        table.delete(removalKey(table, file));
        table.row.setRemovedFiles(table.row.getRemovedFiles() - 1);
        unlink(table, file, pathRow(table, file));
    }

    /** For a dropped table's entry that no pin holds; it skips the queue. */
    public static void discardLive(TableEdit table, FileEntry live) {
        table.delete(table.key(RowKind.LIVE).add(EntryKeys.of(live)));
        unlink(table, live, pathRow(table, live).toBuilder().clearLiveEntry().build());
    }

    private static void unlink(TableEdit table, FileEntry file, PathRow object) {
        table.delete(additionKey(table, file));
        KnownObjects.dropEntry(table, file.getPath(), object);
    }

    private static Key liveKey(TableView table, PathRow object) {
        return table.key(RowKind.LIVE).add(object.getLiveEntry().toByteArray());
    }

    private static PathRow pathRow(TableView table, FileEntry file) {
        return Objects.requireNonNull(table.path(file.getPath()));
    }

    private static Key additionKey(TableView table, FileEntry file) {
        return table.key(RowKind.ADDITION).addLong(file.getAddedSnapshot()).addInt(file.getOrdinal());
    }

    private static Key removalKey(TableView table, FileEntry file) {
        return table.key(RowKind.REMOVAL)
                .addLong(file.getRemovedSnapshot())
                .addLong(file.getAddedSnapshot())
                .addInt(file.getOrdinal());
    }
}
