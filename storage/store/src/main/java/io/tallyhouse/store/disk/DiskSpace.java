package io.tallyhouse.store.disk;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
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
        return usableBytes < reservedBytes;
    }

    public boolean isNearlyFull() {
        return usableBytes / 2 < reservedBytes;
    }

    /** Whether so many bytes could be written now, reserve or no, and leave as many free. */
    boolean fits(long bytes) {
        refresh();
        return usableBytes / 2 >= bytes;
    }

    /** @param completing whether the copy completes a write, which cannot be read until then */
    public boolean hasRoomFor(String key, boolean completing) {
        return usableBytes >= leftFreeBy(key, completing, false);
    }

    public void requireRoomFor(String key) {
        require(hasRoomFor(key, false));
    }

    public void requireRoomForLarge(String key, boolean completing) {
        require(usableBytes >= leftFreeBy(key, completing, true));
    }

    public void requireRoom() {
        require(!isFull());
    }

    /** What readers wait for may take part of the reserve. Large objects stop first, and so leave room for the rest. */
    private long leftFreeBy(String key, boolean completing, boolean large) {
        boolean isRendered = key.startsWith(RenderedObjects.DIRECTORY, key.indexOf('/') + 1);
        if (isRendered && !large) {
            // With the defaults, that is where the catalog stops taking loads.
            return reservedBytes / 8;
        }
        if (completing) {
            return reservedBytes / 2;
        }
        if (isRendered || key.startsWith(ObjectStore.QUERY_RESULTS)) {
            return reservedBytes / 2 + (large ? reservedBytes / 16 : 0);
        }
        return reservedBytes;
    }

    private static void require(boolean hasRoom) {
        if (!hasRoom) {
            throw FULL.because("the disk is full");
        }
    }
}
