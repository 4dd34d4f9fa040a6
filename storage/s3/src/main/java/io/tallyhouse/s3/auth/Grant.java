package io.tallyhouse.s3.auth;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.s3.ObjectKeys;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.S3Exception;
import java.time.Instant;

/**
 * What a request's credentials allow. Every check is made on names alone, so a refusal tells nothing of what exists.
 *
 * @param visitNode the node whose Iceberg load gave them out, or empty
 */
public record Grant(TableId table, boolean writable, Instant expiresAt, String visitNode) {
    /** The key's path in the table's location; empty for the location itself, with or without its slash. */
    public String readablePath(String key) {
        String path = pathInLocation(key);
        if (path.startsWith(TablePaths.UPLOADS)) {
            throw S3Error.ACCESS_DENIED.because(TablePaths.UPLOADS + " is reserved for multipart uploads");
        }
        return path;
    }

    public void checkDelete(String key) {
        var _ = changeablePath(key);
    }

    public void checkWrite(String key) {
        String path = changeablePath(key);
        if (path.isEmpty() && !ObjectKeys.isDirectoryMarker(key)) {
            throw outside();
        }
        if (AttachedName.parse(table, path).isPresent()) {
            throw S3Error.ACCESS_DENIED.because(
                    "only the catalog gives such names, to files that are posted to the table");
        }
        // Clients restore a directory's marker after deleting from it, and markers are never stored.
        if (path.startsWith(RenderedObjects.DIRECTORY) && !ObjectKeys.isDirectoryMarker(key)) {
            throw S3Error.ACCESS_DENIED.because(RenderedObjects.DIRECTORY + " is written by the catalog alone");
        }
    }

    private String changeablePath(String key) {
        String path = readablePath(key);
        if (!writable) {
            throw S3Error.ACCESS_DENIED.because("these credentials are read-only");
        }
        return path;
    }

    private String pathInLocation(String key) {
        String prefix = table.keyPrefix();
        if (key.startsWith(prefix)) {
            return key.substring(prefix.length());
        }
        if (prefix.equals(key + "/")) {
            return "";
        }
        throw outside();
    }

    private S3Exception outside() {
        return S3Error.ACCESS_DENIED.because("these credentials reach only " + table.location() + "/");
    }
}
