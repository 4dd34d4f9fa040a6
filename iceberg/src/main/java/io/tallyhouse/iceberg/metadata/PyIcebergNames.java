package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.RenderedObjects;
import java.util.Optional;

/** The paths of PyIceberg's copies of lists and manifests. Each is that of its original, in another directory. */
public final class PyIcebergNames {
    private static final String DIRECTORY = RenderedObjects.DIRECTORY + "pyiceberg/";

    /** As {@link ListedSnapshot} writes it. No property or summary can hold this text. */
    private static final String BEFORE_LIST = "},\"manifest-list\":\"";

    private PyIcebergNames() {}

    /** The table's metadata JSON, with each snapshot's list replaced by the copy. */
    public static byte[] inMetadata(TableId table, byte[] json) {
        return new String(json, ISO_8859_1)
                .replace(
                        BEFORE_LIST + TablePaths.uri(table, RenderedObjects.DIRECTORY),
                        BEFORE_LIST + TablePaths.uri(table, DIRECTORY))
                .getBytes(ISO_8859_1);
    }

    public static String copyLocation(TableId table, String location) {
        return moved(location, TablePaths.uri(table, RenderedObjects.DIRECTORY), TablePaths.uri(table, DIRECTORY))
                .orElseThrow();
    }

    /** Empty unless the location is a copy's. */
    public static Optional<String> originalLocation(TableId table, String location) {
        return moved(location, TablePaths.uri(table, DIRECTORY), TablePaths.uri(table, RenderedObjects.DIRECTORY));
    }

    /** Empty unless the path is a copy's. */
    public static Optional<String> originalPath(String path) {
        return moved(path, DIRECTORY, RenderedObjects.DIRECTORY).filter(original -> original.endsWith(".avro"));
    }

    private static Optional<String> moved(String name, String from, String to) {
        return name.startsWith(from) ? Optional.of(to + name.substring(from.length())) : Optional.empty();
    }
}
