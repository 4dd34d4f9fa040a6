package io.tallyhouse.worker.ingest;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.io.ByteArrayInputStream;
import org.apache.iceberg.util.UUIDUtil;

/** A data file that has passed every check, and is not stored yet. */
final class NewObject {
    private final FileEntry entry;
    private final byte[] content;

    NewObject(FileEntry entry, byte[] content) {
        this.entry = entry;
        this.content = content;
    }

    static String newLocation(TableId table) {
        return TablePaths.uri(table, "data/" + UUIDUtil.generateUuidV7() + ".parquet");
    }

    FileEntry entry() {
        return entry;
    }

    KnownUpload store(ObjectStore store, TableId table) {
        StoredObject object = store.put(TablePaths.key(table, entry.getPath()), new ByteArrayInputStream(content));
        return KnownUpload.newBuilder()
                .setPath(entry.getPath())
                .setWriteId(object.writeId())
                .setWrittenAtMs(object.writtenAtMs())
                .build();
    }
}
