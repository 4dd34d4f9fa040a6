package io.tallyhouse.iceberg.compat;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import org.apache.iceberg.Schema;

/** How a file's entry departs from the catalog's in one series of manifests. */
public record ShownEntries(TableId table, boolean areGuarded, int edition, Schema schema) {
    public FileEntry of(FileEntry file) {
        return areGuarded ? GuardedEntries.of(file, edition, schema) : NanDeletes.findable(table, file);
    }
}
