package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.protocol.tables.PathRow;
import io.tallyhouse.model.catalog.FileEntry;

/**
 * A file on its way into a chunk.
 *
 * @param object what the {@link PathIndex} is to say of its path
 */
public record IncomingFile(StoredEntry entry, String path, PathRow object) {
    public static IncomingFile uploaded(StoredEntry entry, FileEntry file, long writtenWallMs, long knownAtIndex) {
        return another(
                entry,
                file.getPath(),
                PathRow.newBuilder()
                        .setWriteId(file.getWriteId())
                        .setWrittenWallMs(writtenWallMs)
                        .setKnownAtIndex(knownAtIndex));
    }

    /** One more entry of this object. */
    public static IncomingFile another(StoredEntry entry, String path, PathRow.Builder object) {
        object.setEntries(object.getEntries() + 1).setLiveEntry(UnsafeByteOperations.unsafeWrap(entry.key()));
        return new IncomingFile(entry, path, object.build());
    }

    /** Whether a restore has brought it back. */
    boolean isRevived() {
        return object.getEntries() > 1;
    }

    IncomingFile removedBy(long snapshotId) {
        return new IncomingFile(entry.removedBy(snapshotId), path, object);
    }
}
