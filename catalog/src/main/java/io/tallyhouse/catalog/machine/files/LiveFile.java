package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.catalog.protocol.tables.PathRow;
import io.tallyhouse.model.catalog.FileEntry;
import org.jspecify.annotations.Nullable;

/**
 * A file of the head.
 *
 * @param sketch its entry without the statistics
 */
public record LiveFile(StoredEntry entry, FileEntry sketch) {
    public static @Nullable LiveFile find(TableView table, String path) {
        LiveFile young = table.openChunk.findLive(path);
        if (young != null) {
            return young;
        }
        PathRow object = table.path(path);
        StoredEntry entry = object == null ? null : table.chunks.findLive(object);
        return entry == null ? null : new LiveFile(entry, entry.sketch());
    }
}
