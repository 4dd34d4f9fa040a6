package io.tallyhouse.store;

import io.tallyhouse.model.Failure;
import java.nio.file.Path;

/** Keeps a reserve of the disk from new objects, so that deletes, compaction and the catalog can still write. */
final class DiskSpace {
    /** How a holder tells a coordinator that trying again is no use. Callers of the store see {@code UNAVAILABLE}. */
    static final Failure FULL = Failure.TOO_LARGE;

    private final Path directory;
    private final long reservedBytes;
    private volatile boolean full;

    DiskSpace(Path directory, long reservedBytes) {
        this.directory = directory;
        this.reservedBytes = reservedBytes;
        refresh();
    }

    void refresh() {
        full = directory.toFile().getUsableSpace() < reservedBytes;
    }

    boolean isFull() {
        return full;
    }

    void requireRoom() {
        if (full) {
            throw FULL.because("the disk is full");
        }
    }
}
