package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.store.RenderedObjects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The paths of manifest lists, which a load shows whether or not they have been rendered. */
public final class PromisedNames {
    /** The manifest list of every stand-in for an expired snapshot. */
    public static final String EMPTY_LIST = RenderedObjects.DIRECTORY + "snap-empty.avro";

    private static final Pattern LIST =
            Pattern.compile(RenderedObjects.DIRECTORY + "snap-([1-9][0-9]{0,17})(?:-([1-9][0-9]{0,8}))?\\.avro");

    private static final Pattern TAIL = Pattern.compile(
            RenderedObjects.DIRECTORY + "tail-([1-9][0-9]{0,17})-(0|[1-9][0-9]{0,8})-[0-9a-f]{16}\\.avro");

    /** Engines cache by path, so each edition of a list has its own. */
    public record ListName(long snapshotId, int edition) {}

    private PromisedNames() {}

    public static String list(long snapshotId, int edition) {
        return RenderedObjects.DIRECTORY + "snap-" + snapshotId + (edition == 0 ? "" : "-" + edition) + ".avro";
    }

    /** A manifest that is rendered with its list. Another release may render other bytes, which then have another name. */
    public static String tail(long snapshotId, int edition, String hash) {
        return RenderedObjects.DIRECTORY + "tail-" + snapshotId + "-" + edition + "-" + hash + ".avro";
    }

    public static Optional<ListName> parseList(String path) {
        return parse(LIST.matcher(path));
    }

    /** The list that names this manifest. */
    public static Optional<ListName> parseTail(String path) {
        return parse(TAIL.matcher(path));
    }

    private static Optional<ListName> parse(Matcher name) {
        return name.matches()
                ? Optional.of(new ListName(
                        Long.parseLong(name.group(1)), name.group(2) == null ? 0 : Integer.parseInt(name.group(2))))
                : Optional.empty();
    }
}
