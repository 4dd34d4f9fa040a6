package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;

/** The files that may share a manifest. */
record Shelf(ManifestContent content, int specId) {
    static Shelf of(FileEntry entry) {
        return new Shelf(
                entry.getKind() == FileKind.DATA ? ManifestContent.DATA : ManifestContent.DELETES, entry.getSpecId());
    }

    static Shelf of(ManifestFile manifest) {
        return new Shelf(manifest.content(), manifest.partitionSpecId());
    }
}
