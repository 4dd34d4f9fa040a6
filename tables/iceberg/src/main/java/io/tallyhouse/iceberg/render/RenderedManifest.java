package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TablePaths;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.ManifestFile;

/**
 * A rendered manifest: the files of one shelf from a position up to the next manifest's. Its name holds that position
 * and the shelf's null fields, so a removed file's manifest is found without reading any.
 *
 * @param removedPaths those of its files that the snapshot being rendered no longer has
 */
record RenderedManifest(ManifestFile manifest, Shelf shelf, Position start, Set<String> removedPaths) {
    private static final Pattern NAME = Pattern.compile("/m-([0-9]+)-([0-9]+)-[^/]*$");

    static RenderedManifest of(ManifestFile manifest) {
        Matcher name = NAME.matcher(manifest.path());
        if (!name.find()) {
            throw new IllegalStateException("not a rendered manifest: " + manifest.path());
        }
        return new RenderedManifest(
                manifest,
                new Shelf(manifest.content(), manifest.partitionSpecId(), ManifestList.nullFields(manifest)),
                new Position(Long.parseLong(name.group(1)), Integer.parseInt(name.group(2))),
                new HashSet<>());
    }

    static String namePrefix(Shelf shelf, Position start) {
        return "m-" + start.snapshotId() + "-" + start.ordinal() + shelf.namePart();
    }

    /** In the table's location. */
    static String path(TableId table, ManifestFile manifest) {
        return manifest.path().substring(TablePaths.uri(table, "").length());
    }

    static int liveFiles(ManifestFile manifest) {
        return ConflictMarks.listsMarks(manifest) ? 0 : manifest.addedFilesCount() + manifest.existingFilesCount();
    }

    int remainingFiles() {
        return liveFiles(manifest) - removedPaths.size();
    }

    long remainingBytes() {
        return manifest.length() * remainingFiles() / liveFiles(manifest);
    }
}
