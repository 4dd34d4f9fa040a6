package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Partitions;
import org.apache.iceberg.ManifestContent;

/**
 * The files that may share a manifest.
 *
 * @param nullFields which of their partition values are null. Iceberg's Java library takes a null for less than any constant
 *     when it deletes by a filter, so only a manifest's ranges keep {@code DELETE WHERE day < X} away from such a file.
 */
record Shelf(ManifestContent content, int specId, long nullFields) {
    static Shelf of(FileEntry entry) {
        return new Shelf(
                entry.getKind() == FileKind.DATA ? ManifestContent.DATA : ManifestContent.DELETES,
                entry.getSpecId(),
                Partitions.nullFields(entry.getPartition()));
    }

    String namePart() {
        return "-n" + Long.toHexString(nullFields);
    }
}
