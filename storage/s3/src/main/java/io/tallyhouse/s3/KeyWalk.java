package io.tallyhouse.s3;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Walks the keys under a prefix as a tenant sees them. It jumps over reserved directories and over those that the
 * delimiter rolls up, so a page costs what it returns and not what they hold.
 */
record KeyWalk(ObjectStore store, TableId table, String prefix, String delimiter) {
    /** A batch may fall wholly inside one directory, so where there are directories it is kept small. */
    private static final int BATCH_AMONG_DIRECTORIES = 32;

    /** @param object null for a directory */
    record Entry(String name, @Nullable StoredObject object) {
        /** Where the walk goes on after this entry. */
        String position() {
            return object == null ? name + ObjectKeys.AFTER_ALL : name;
        }
    }

    List<Entry> first(int count, String after) {
        String storePrefix = prefix.startsWith(table.keyPrefix()) ? prefix : table.keyPrefix();
        List<Entry> found = new ArrayList<>();
        String position = after;
        int batchLimit = delimiter.isEmpty() ? count : BATCH_AMONG_DIRECTORIES;
        while (found.size() < count) {
            int limit = Math.min(batchLimit, count - found.size());
            List<StoredObject> batch = store.list(storePrefix, position, limit);
            for (StoredObject object : batch) {
                Optional<Entry> hidden = reservedDirectory(object.key());
                Entry entry = hidden.orElseGet(() -> entryOf(object));
                if (hidden.isEmpty() && (found.isEmpty() || !found.getLast().equals(entry))) {
                    found.add(entry);
                }
                position = entry.position();
                batchLimit = entry.object() == null ? BATCH_AMONG_DIRECTORIES : 2 * limit;
            }
            if (batch.size() < limit) {
                break;
            }
        }
        return found;
    }

    private Entry entryOf(StoredObject object) {
        int found = delimiter.isEmpty() ? -1 : object.key().indexOf(delimiter, prefix.length());
        return found < 0
                ? new Entry(object.key(), object)
                : new Entry(object.key().substring(0, found + delimiter.length()), null);
    }

    /** Rendered files are left out too: they are read by other names than those they are stored under. */
    private Optional<Entry> reservedDirectory(String key) {
        int pathStart = key.indexOf('/') + 1;
        return Stream.of(TablePaths.UPLOADS, RenderedObjects.DIRECTORY)
                .filter(directory -> key.startsWith(directory, pathStart))
                .findFirst()
                .map(directory -> new Entry(key.substring(0, pathStart) + directory, null));
    }
}
