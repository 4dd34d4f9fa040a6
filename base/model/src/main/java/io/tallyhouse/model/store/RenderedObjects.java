package io.tallyhouse.model.store;

import com.google.protobuf.ByteString;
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

    /**
     * Hears of an object that an engine has stored for its next commit. It never blocks.
     *
     * @param content empty unless it is small, and may be a manifest
     */
    default void noteUpload(String key, String receipt, ByteString content) {}

    /** The same, as served by the node that an engine loaded its table from, which will get its commit too. */
    default RenderedObjects on(String visitNode) {
        return this;
    }
}
