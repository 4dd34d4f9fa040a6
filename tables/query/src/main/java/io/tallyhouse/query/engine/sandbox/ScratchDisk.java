package io.tallyhouse.query.engine.sandbox;

import java.nio.file.Path;

/** The disk that SQL shares with the node's catalog and store, which must never find it full because of a query. */
public record ScratchDisk(Path directory, long reservedBytes) {
    /** Negative once the reserve has been broken into. */
    public long spareBytes() {
        return directory.toFile().getUsableSpace() - reservedBytes;
    }
}
