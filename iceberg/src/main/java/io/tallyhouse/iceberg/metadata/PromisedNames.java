package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.store.RenderedObjects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The paths of manifest lists, which a load shows whether or not they have been rendered. */
public final class PromisedNames {
    /** The manifest list of every stand-in for an expired snapshot. */
    public static final String EMPTY_LIST = RenderedObjects.DIRECTORY + "snap-empty.avro";

    private static final Pattern LIST = Pattern.compile(RenderedObjects.DIRECTORY + "snap-([1-9][0-9]{0,17})\\.avro");

    private PromisedNames() {}

    public static String list(long snapshotId) {
        return RenderedObjects.DIRECTORY + "snap-" + snapshotId + ".avro";
    }

    public static Optional<Long> snapshotOfList(String path) {
        Matcher name = LIST.matcher(path);
        return name.matches() ? Optional.of(Long.parseLong(name.group(1))) : Optional.empty();
    }
}
