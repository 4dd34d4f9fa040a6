package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.store.FoundObject;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot's rendered list, and the manifests in it.
 *
 * @param tail null if all of it is in the store
 */
public record ManifestList(
        long snapshotId,
        FoundObject file,
        List<ManifestFile> manifests,
        @Nullable Tail tail) {
    private static final int MANIFEST_BYTES = 500;
    private static final int FIELD_SUMMARY_BYTES = 200;
    private static final Pattern NULL_FIELDS = Pattern.compile("-n([0-9a-f]+)-[^/]*$");

    /**
     * The files that the snapshot has beyond those of its base.
     *
     * @param manifests by path in the table's location
     */
    record Tail(TailBase base, int files, long entryBytes, Map<String, FoundObject> manifests) {}

    public Optional<FoundObject> tailManifest(String path) {
        return Optional.ofNullable(tail).map(found -> found.manifests().get(path));
    }

    /** Which partition values are null in all the files of one of a guarded list's manifests. Its name says. */
    public static long nullFields(ManifestFile manifest) {
        Matcher name = NULL_FIELDS.matcher(manifest.path());
        if (!name.find()) {
            throw new IllegalStateException("not a rendered manifest: " + manifest.path());
        }
        return Long.parseUnsignedLong(name.group(1), 16);
    }

    /** Itself, or what its tail continues. */
    TailBase base() {
        return tail == null ? new TailBase(Optional.of(this), List.of()) : tail.base();
    }

    long liveFiles() {
        return manifests.stream().mapToLong(RenderedManifest::liveFiles).sum();
    }

    int weightBytes() {
        long bytes = MANIFEST_BYTES;
        for (ManifestFile manifest : manifests) {
            int summaries =
                    manifest.partitions() == null ? 0 : manifest.partitions().size();
            bytes += MANIFEST_BYTES + (long) FIELD_SUMMARY_BYTES * summaries;
        }
        if (tail != null) {
            bytes += file.object().size()
                    + tail.manifests().values().stream()
                            .mapToLong(manifest -> manifest.object().size())
                            .sum();
        }
        return Math.toIntExact(bytes);
    }
}
