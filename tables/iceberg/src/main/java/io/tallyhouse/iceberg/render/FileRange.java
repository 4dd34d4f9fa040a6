package io.tallyhouse.iceberg.render;

import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.model.store.RenderedObjects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files that a snapshot has from after an earlier one, and all else that decides the bytes of their manifests. A run's name
 * spells it out, so any node can render that again after both snapshots have expired.
 */
public record FileRange(long afterId, PromisedNames.ListName list, int schemaId, long shownId, long timestampMs) {
    private static final Pattern RUN = Pattern.compile(RenderedObjects.DIRECTORY
            + "run-([0-9]{1,18})-([0-9]{1,18})-([0-9]{1,9})-([0-9]{1,9})-([0-9a-f]{1,16})-([0-9a-f]{1,15})"
            + "-n[0-9a-f]{1,16}-[0-9a-f]{16}(\\.guarded)?\\.avro");

    private static final int HEX = 16;

    FileRange(Series series, long afterId, ListedSnapshot snapshot) {
        this(afterId, series.listName(snapshot.id()), snapshot.schemaId(), snapshot.shownId(), snapshot.timestampMs());
    }

    /** Empty unless the path is a run's. */
    public static Optional<FileRange> ofRun(String path) {
        Matcher name = RUN.matcher(path);
        return name.matches()
                ? Optional.of(new FileRange(
                        Long.parseLong(name.group(1)),
                        new PromisedNames.ListName(
                                Long.parseLong(name.group(2)), Integer.parseInt(name.group(3)), name.group(7) != null),
                        Integer.parseInt(name.group(4)),
                        Long.parseUnsignedLong(name.group(5), HEX),
                        Long.parseLong(name.group(6), HEX)))
                : Optional.empty();
    }

    long snapshotId() {
        return list.snapshotId();
    }

    String runPath(String shelf, String hash) {
        return RenderedObjects.DIRECTORY + "run-" + afterId + "-" + snapshotId() + "-" + list.edition() + "-" + schemaId
                + "-"
                + Long.toHexString(shownId) + "-" + Long.toHexString(timestampMs) + shelf + "-" + hash
                + (list.isGuarded() ? PromisedNames.GUARDED_SUFFIX : PromisedNames.SUFFIX);
    }
}
