package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.store.RenderedObjects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The paths of manifest lists, which a load shows whether or not they have been rendered. */
public final class PromisedNames {
    /** The manifest list of every stand-in for an expired snapshot. */
    public static final String EMPTY_LIST = emptyList(false);

    public static final String SUFFIX = ".avro";
    public static final String GUARDED_SUFFIX = ".guarded.avro";

    static final String LIST_PREFIX = RenderedObjects.DIRECTORY + "snap-";

    static final String UNREADABLE_PREFIX = LIST_PREFIX + "unreadable-before-";
    private static final String EITHER_SUFFIX = "(\\.guarded)?\\.avro";

    private static final Pattern LIST = Pattern.compile(
            RenderedObjects.DIRECTORY + "snap-([1-9][0-9]{0,17})(?:-([1-9][0-9]{0,8}))?" + EITHER_SUFFIX);

    private static final Pattern TAIL = Pattern.compile(RenderedObjects.DIRECTORY
            + "tail-([1-9][0-9]{0,17})-(0|[1-9][0-9]{0,8})(?:-n[0-9a-f]{1,16})?-[0-9a-f]{16}" + EITHER_SUFFIX);

    /** Engines cache by path, so each edition of a list has its own. */
    public record ListName(long snapshotId, int edition, boolean isGuarded) {
        public String path() {
            return LIST_PREFIX + snapshotId + listSuffix(edition, isGuarded);
        }

        /**
         * A manifest that is rendered with this list. Another release may render other bytes, which then have another name.
         *
         * @param shelf the part of a name that tells its null fields, which only a guarded list needs
         */
        public String tail(String shelf, String hash) {
            String stem = RenderedObjects.DIRECTORY + "tail-" + snapshotId + "-" + edition;
            return isGuarded ? stem + shelf + "-" + hash + GUARDED_SUFFIX : stem + "-" + hash + SUFFIX;
        }
    }

    private PromisedNames() {}

    public static String list(long snapshotId, int edition) {
        return new ListName(snapshotId, edition, false).path();
    }

    /** What follows the snapshot's id in a list's path. */
    static String listSuffix(int edition, boolean isGuarded) {
        return (edition == 0 ? "" : "-" + edition) + (isGuarded ? GUARDED_SUFFIX : SUFFIX);
    }

    static String emptyList(boolean isGuarded) {
        return LIST_PREFIX + "empty" + listSuffix(0, isGuarded);
    }

    public static boolean isEmptyList(String path) {
        return path.replace(GUARDED_SUFFIX, SUFFIX).equals(EMPTY_LIST);
    }

    public static Optional<ListName> parseList(String path) {
        return parse(LIST.matcher(path));
    }

    /** The list of the stand-in for the history that a replacement hides. Its snapshot is that replacement. */
    public static Optional<ListName> parseUnreadable(String path) {
        return path.startsWith(UNREADABLE_PREFIX)
                ? parseList(LIST_PREFIX + path.substring(UNREADABLE_PREFIX.length()))
                : Optional.empty();
    }

    /** The list that names this manifest. */
    public static Optional<ListName> parseTail(String path) {
        return parse(TAIL.matcher(path));
    }

    private static Optional<ListName> parse(Matcher name) {
        return name.matches()
                ? Optional.of(new ListName(
                        Long.parseLong(name.group(1)),
                        name.group(2) == null ? 0 : Integer.parseInt(name.group(2)),
                        name.group(3) != null))
                : Optional.empty();
    }
}
