package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.store.StoredObject;
import java.util.List;
import org.apache.iceberg.ManifestFile;

/** A snapshot's rendered list, and the manifests in it. */
public record ManifestList(long snapshotId, StoredObject object, List<ManifestFile> manifests) {
    private static final int MANIFEST_BYTES = 500;
    private static final int FIELD_SUMMARY_BYTES = 200;

    int weightBytes() {
        return MANIFEST_BYTES
                + manifests.stream()
                        .mapToInt(manifest -> MANIFEST_BYTES
                                + (manifest.partitions() == null
                                        ? 0
                                        : FIELD_SUMMARY_BYTES
                                                * manifest.partitions().size()))
                        .sum();
    }
}
