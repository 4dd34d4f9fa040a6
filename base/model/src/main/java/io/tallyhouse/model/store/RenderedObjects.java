package io.tallyhouse.model.store;

import io.tallyhouse.model.TableId;
import java.util.Optional;

/** Iceberg files that have a name before they have bytes. The S3 front asks here when a tenant reads one. */
public interface RenderedObjects {
    /** Where they lie in a table's location. Tenants can neither write nor commit files under it. */
    String DIRECTORY = "rendered/";

    /**
     * The file, rendered now if need be. The key of the object that holds its bytes may differ.
     *
     * @param path relative to the table's location, starting with {@link #DIRECTORY}
     * @param userAgent the reader's, or empty. Engines with different faults are given different manifest lists
     */
    Optional<FoundObject> resolve(TableId table, String path, String userAgent);

    /** Hears of a small object that a tenant has stored, which may be a manifest for its next commit. It never blocks. */
    default void noteUpload(String key, byte[] content) {}
}
