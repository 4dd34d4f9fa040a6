package io.tallyhouse.ingest;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedFiles;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.util.UUIDUtil;

/** A data file that has passed every check, and is not stored yet. */
final class NewObject {
    /** A node may be the home of no group. */
    private static final int MOST_DRAWS = 64;

    private final FileEntry entry;
    private final byte[] content;

    NewObject(FileEntry entry, byte[] content) {
        this.entry = entry;
        this.content = content;
    }

    /** Draws names until one has its home on this node, since putting that saves a round trip. */
    static String newLocation(TableId table, HomeGroups home) {
        for (int draws = 1; ; draws++) {
            String path = "data/" + UUIDUtil.generateUuidV7() + ".parquet";
            if (draws == MOST_DRAWS || home.has(TablePaths.key(table, path))) {
                return TablePaths.uri(table, path);
            }
        }
    }

    FileEntry entry() {
        return entry;
    }

    /** False if it is too large for that, and must be stored. */
    boolean attachTo(Commit.Builder commit) {
        return AttachedFiles.offer(commit, entry.getPath(), content);
    }

    CompletableFuture<KnownUpload> store(ObjectStore store, TableId table) {
        return store.beginPut(TablePaths.key(table, entry.getPath()), content, ByteString.EMPTY)
                .thenApply(object -> known(entry, object));
    }

    /** Spares a commit from looking up a file that this node has just stored, and from reading its footer back. */
    static KnownUpload known(FileEntry entry, StoredObject object) {
        return KnownUpload.newBuilder()
                .setPath(entry.getPath())
                .setWriteId(object.writeId())
                .setWrittenAtMs(object.writtenAtMs())
                .build();
    }
}
