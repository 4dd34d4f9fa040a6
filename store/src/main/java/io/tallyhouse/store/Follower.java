package io.tallyhouse.store;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.format.Response;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;

/** Repairs what this node missed of one partner's votes, at a cost that follows what was written since it looked. */
final class Follower {
    private final Disk disk;
    private final Proposer proposer;
    private final String partner;
    private final FeedReader feed;
    private final Acknowledgements acknowledgements;
    private final ReentrantLock repairing;
    private Response previous = Response.getDefaultInstance();

    /** A node's followers share {@code repairing}, since they have mostly missed the same keys. */
    Follower(
            Disk disk,
            Coordinator coordinator,
            String partner,
            Acknowledgements acknowledgements,
            ReentrantLock repairing) {
        this.disk = disk;
        this.proposer = coordinator.proposer();
        this.partner = partner;
        this.feed = new FeedReader(disk, coordinator.peers(), partner);
        this.acknowledgements = acknowledgements;
        this.repairing = repairing;
    }

    void follow() {
        // Staying a round behind leaves time for votes that are on their way here anyway.
        Response latest = feed.readThrough(previous.getHead(), this::repair);
        // Only now can none of the partner's tombstones lie ahead, to be copied back after this node has purged its
        // own.
        if (disk.index().cursorInto(partner) >= previous.getHead()) {
            acknowledgements.record(partner, previous.getCursor(), previous.getHead());
        }
        previous = latest;
    }

    private void repair(List<FeedEntry> entries) {
        for (int attempt = 0; !feed.missed(entries).isEmpty(); attempt++) {
            if (attempt == 3) {
                throw Failure.UNAVAILABLE.because("this node keeps missing the votes that would repair it");
            }
            repairing.lock();
            try {
                // A slow disk may have the votes queued, and repairing those would slow it further.
                Futures.await(disk.writer().flush());
                proposer.apply(feed.missed(entries).stream().map(Change::repair).toList());
                Futures.await(disk.writer().flush());
            } finally {
                repairing.unlock();
            }
        }
    }
}
