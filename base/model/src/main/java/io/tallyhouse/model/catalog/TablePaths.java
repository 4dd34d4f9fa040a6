package io.tallyhouse.model.catalog;

import com.google.common.base.Utf8;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Segments;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;

/** Converts between the three forms of a file's name: its URI, its object key, and its path within the table. */
public final class TablePaths {
    /** Where the parts of multipart uploads lie in a table's location. */
    public static final String UPLOADS = "uploads/";

    /** How the names of compaction's files begin. */
    public static final String COMPACTED = "data/compacted-";

    private static final int MAX_PATH_BYTES =
            ObjectStore.MAX_KEY_BYTES - new TableId(1, 1, 0).keyPrefix().length();

    private TablePaths() {}

    /** The path of a file that a tenant may commit; anything else, a second spelling included, is {@code INVALID}. */
    public static String committable(TableId table, String uri) {
        String prefix = uri(table, "");
        if (!uri.startsWith(prefix)) {
            throw Failure.INVALID.because("file '%s' is outside the table's location %s".formatted(uri, prefix));
        }
        String path = uri.substring(prefix.length());
        if (path.startsWith(UPLOADS) || path.startsWith(RenderedObjects.DIRECTORY)) {
            throw Failure.INVALID.because("file '%s' is in a reserved directory".formatted(uri));
        }
        if (!isPlain(path)) {
            throw Failure.INVALID.because(
                    "file path '%s' is not plain: it is too long, or has an empty, '.' or '..' segment, '?', '#', '\\' or a control character"
                            .formatted(uri));
        }
        return path;
    }

    public static String uri(TableId table, String path) {
        return TableId.BUCKET_URI + key(table, path);
    }

    public static String key(TableId table, String path) {
        return table.keyPrefix() + path;
    }

    public static String pathOfKey(String objectKey) {
        return objectKey.substring(objectKey.indexOf('/') + 1);
    }

    /** Some readers cut a URI at certain characters, and would read another file than the one that was checked. */
    private static boolean isUnambiguous(String path) {
        for (int index = 0; index < path.length(); index++) {
            char next = path.charAt(index);
            if (next == '?' || next == '#' || next == '\\' || Character.isISOControl(next)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isPlain(String path) {
        try {
            return Segments.allPlain(path) && isUnambiguous(path) && Utf8.encodedLength(path) <= MAX_PATH_BYTES;
        } catch (IllegalArgumentException unpairedSurrogate) {
            return false;
        }
    }
}
