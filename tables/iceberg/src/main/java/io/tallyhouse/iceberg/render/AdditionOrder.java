package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.util.Comparator;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/**
 * A stream resumes by a position among the data files that a snapshot added, so every rendering must list those in one order.
 * It is that of the commit, which takes a new manifest wherever the shelf changes. After many such cuts the rest go by shelf.
 */
final class AdditionOrder {
    /** Changing this moves streams' positions. It is above the manifests of any tail or runs. */
    private static final int MAX_CUTS = 128;

    private @Nullable Shelf shelf;
    private int cuts;
    private Position byShelfFrom = new Position(Long.MAX_VALUE, 0);

    static boolean concerns(FileEntry entry, long snapshotId) {
        return entry.getAddedSnapshot() == snapshotId && entry.getKind() == FileKind.DATA;
    }

    /** Takes each of those files in turn, and says whether it must not share a manifest with an earlier one. */
    boolean cutsBefore(FileEntry added) {
        Shelf previous = shelf;
        shelf = Shelf.of(added);
        if (previous == null || previous.equals(shelf) || cuts == MAX_CUTS) {
            return false;
        }
        if (++cuts == MAX_CUTS) {
            byShelfFrom = Position.of(added);
        }
        return true;
    }

    /** The files' order does not depend on where a manifest was full. */
    Comparator<ManifestFile> ofManifests() {
        return Comparator.comparing(
                RenderedManifest::of,
                Comparator.comparing((RenderedManifest run) ->
                                run.start().compareTo(byShelfFrom) < 0 ? run.start() : byShelfFrom)
                        .thenComparingInt(run -> run.shelf().specId())
                        .thenComparingLong(run -> run.shelf().nullFields())
                        .thenComparing(RenderedManifest::start));
    }
}
