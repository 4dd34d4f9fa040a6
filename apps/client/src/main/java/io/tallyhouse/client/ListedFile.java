package io.tallyhouse.client;

import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.PartitionSpec;

/**
 * A data or delete file of a snapshot.
 *
 * @param entry the file as the catalog holds it
 */
public record ListedFile(ContentFile<?> file, PartitionSpec spec, FileEntry entry) {
    /** It says which deletes reach which rows. */
    public long dataSequenceNumber() {
        return entry.getDataSequenceNumber();
    }

    /** Whether this delete file may delete rows of a data file, by Iceberg's rules. */
    public boolean deletesFrom(ListedFile data) {
        return entry.getKind() != FileKind.DATA && DeleteScope.applies(entry, data.entry);
    }

    public ListedFile withoutStatistics() {
        return new ListedFile(
                (ContentFile<?>) file.copyWithoutStats(),
                spec,
                entry.toBuilder().clearColumns().build());
    }
}
