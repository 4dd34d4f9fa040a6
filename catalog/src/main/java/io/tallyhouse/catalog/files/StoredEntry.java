package io.tallyhouse.catalog.files;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.table.StoredMessages;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.Comparator;

/** A file's entry as it is stored, with its {@link EntryKeys entry key}. It is never compared for equality. */
@SuppressWarnings("ArrayRecordComponent")
public record StoredEntry(byte[] key, ByteString encoded) {
    static final Comparator<StoredEntry> AS_ADDED = Comparator.comparing(StoredEntry::key, EntryKeys::compareOrigins);

    /** Two messages end to end are read as one with the fields of both. */
    public static StoredEntry of(FileEntry file, ByteString columns) {
        return new StoredEntry(EntryKeys.of(file), file.toByteString().concat(columns));
    }

    long addedSnapshot() {
        return EntryKeys.addedSnapshot(key);
    }

    public FileEntry parse() {
        return StoredMessages.parse(FileEntry.parser(), encoded.toByteArray());
    }

    /** All but its statistics. */
    public FileEntry sketch() {
        return StoredMessages.parse(FileEntry.parser(), EntrySketch.withoutStatistics(encoded));
    }
}
