package io.tallyhouse.iceberg.render;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;

/**
 * A streaming read numbers the data files in a snapshot's own manifests, added or not, and takes as many of the first as
 * the snapshot added. So no older file may be counted before an added one, and only one manifest may hold both kinds.
 */
final class AdditionsFirst {
    private AdditionsFirst() {}

    /**
     * Whether the snapshot's own files must not share manifests with the older ones on these shelves.
     *
     * @param needSeveral whether they may need several manifests, of which a shared one would come out of order
     */
    static boolean mustSeparate(Collection<Shelf> ofOlderFiles, boolean needSeveral) {
        return needSeveral
                || ofOlderFiles.stream()
                                .filter(shelf -> shelf.content() == ManifestContent.DATA)
                                .distinct()
                                .count()
                        > 1;
    }

    /** Otherwise keeps their order. */
    static List<ManifestFile> sorted(List<ManifestFile> manifests, long snapshotId) {
        return manifests.stream()
                .sorted(Comparator.comparingInt(manifest -> rank(manifest, snapshotId)))
                .toList();
    }

    private static int rank(ManifestFile manifest, long snapshotId) {
        if (manifest.sequenceNumber() != snapshotId || !manifest.hasAddedFiles()) {
            return 2;
        }
        return manifest.hasExistingFiles() ? 1 : 0;
    }
}
