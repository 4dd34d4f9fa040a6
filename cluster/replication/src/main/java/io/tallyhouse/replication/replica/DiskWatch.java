package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.log.SharedLog;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.raft.FullDisks;
import io.tallyhouse.replication.raft.FullDisks.Room;
import java.io.IOException;
import java.nio.file.FileStore;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls the disk full while some room is still left, so that commands can be refused before a write fails. Half of
 * that reserve may go to what readers need. It also has the log try again after a write has failed.
 */
record DiskWatch(
        FileStore disk, long reservedBytes, SharedLog log, FullDisks disks, Platform platform, Runnable tellPeers) {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
    private static final Duration PERIOD = Duration.ofMillis(200);

    void watch() {
        platform.loop(Groups.ROOT).schedule(this::watch, PERIOD);
        Room room = room();
        boolean full = room != Room.FOR_ALL;
        if (full && !disks.ownIsFull()) {
            LOG.warn("The replicas' disk is full; a group takes commands only while a majority of its disks have room");
        } else if (!full && disks.ownIsFull()) {
            LOG.info("The replicas' disk has room again");
        }
        disks.setOwn(room);
        disks.forgetOldNews();
        if (full) {
            tellPeers.run();
            log.retryIfFailing();
        }
    }

    boolean hasRoomFor(long bytes) {
        return !disks.ownIsFull() && usableBytes() - bytes >= reservedBytes;
    }

    private Room room() {
        long usable = usableBytes();
        if (log.isFailing() || usable < Math.ceilDiv(reservedBytes, 2)) {
            return Room.NONE;
        }
        return usable < reservedBytes ? Room.FOR_READERS : Room.FOR_ALL;
    }

    /** The kernel answers from memory, so the loop may ask. */
    private long usableBytes() {
        try {
            return disk.getUsableSpace();
        } catch (IOException problem) {
            LOG.debug("Taking a disk that cannot be measured for full", problem);
            return 0;
        }
    }
}
