package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A file's entry as it is stored, with its {@link EntryKeys entry key}. It is never compared for equality.
 *
 * @param encoded a {@code FileEntry}, which need not show the removal
 * @param removedSnapshot zero while the file is live
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredEntry(byte[] key, ByteString encoded, long removedSnapshot) {
    public static final Comparator<StoredEntry> AS_ADDED =
            Comparator.comparing(StoredEntry::key, EntryKeys::compareOrigins);
    static final Comparator<StoredEntry> BY_KEY = Comparator.comparing(StoredEntry::key, Arrays::compareUnsigned);

    /** Two messages end to end are read as one with the fields of both. */
    public static StoredEntry of(FileEntry file, ByteString columns) {
        return new StoredEntry(EntryKeys.of(file), joined(file.toByteString(), columns), 0);
    }

    public long addedSnapshot() {
        return EntryKeys.addedSnapshot(key);
    }

    public boolean isLive() {
        return removedSnapshot == 0;
    }

    public StoredEntry removedBy(long snapshotId) {
        return new StoredEntry(key, encoded, snapshotId);
    }

    /** As a listing gives it, with its removal. */
    public ByteString listed() {
        return isLive()
                ? encoded
                : joined(
                        encoded,
                        FileEntry.newBuilder()
                                .setRemovedSnapshot(removedSnapshot)
                                .build()
                                .toByteString());
    }

    boolean isData() {
        return EntryKeys.group(key) == EntryKeys.DATA;
    }

    /** All but its statistics. */
    public FileEntry sketch() {
        return StoredMessages.parse(FileEntry.parser(), EntrySketch.withoutStatistics(encoded));
    }

    /** A rope would be parsed through a stream, several times slower. */
    private static ByteString joined(ByteString first, ByteString second) {
        byte[] both = new byte[first.size() + second.size()];
        first.copyTo(both, 0);
        second.copyTo(both, first.size());
        return UnsafeByteOperations.unsafeWrap(both);
    }
}
