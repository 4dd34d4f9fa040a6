package io.tallyhouse.store.disk;

import io.tallyhouse.model.Failure;
import java.nio.file.Path;

/** Keeps a reserve of the disk from new objects, so that deletes, compaction and the catalog can still write. */
public final class DiskSpace {
    /** How a holder tells a coordinator that trying again is no use. Callers of the store see {@code UNAVAILABLE}. */
    public static final Failure FULL = Failure.TOO_LARGE;

    private static final int BYTES_PER_LOOK = 256 << 10;

    private final Path directory;
    private final long reservedBytes;
    private volatile long usableBytes;
    private long unseenBytes;

    DiskSpace(Path directory, long reservedBytes) {
        this.directory = directory;
        this.reservedBytes = reservedBytes;
        refresh();
    }

    public void refresh() {
        usableBytes = directory.toFile().getUsableSpace();
    }

    /** The writer's thread only. It looks after every so many bytes, and a job does in between. */
    void wrote(long bytes) {
        unseenBytes += bytes;
        if (unseenBytes >= BYTES_PER_LOOK) {
            unseenBytes = 0;
            refresh();
        }
    }

    public boolean isFull() {
        return !hasRoom(false);
    }

    public boolean isNearlyFull() {
        return usableBytes / 2 < reservedBytes;
    }

    /** Whether so many bytes could be written now, reserve or no, and leave as many free. */
    boolean fits(long bytes) {
        refresh();
        return usableBytes / 2 >= bytes;
    }

    /** What readers wait for may take half of the reserve: a copy that completes a write, or a small result. */
    public boolean hasRoom(boolean forReads) {
        return usableBytes >= (forReads ? reservedBytes / 2 : reservedBytes);
    }

    public void requireRoom() {
        requireRoom(false);
    }

    public void requireRoom(boolean forReads) {
        if (!hasRoom(forReads)) {
            throw FULL.because("the disk is full");
        }
    }
}
