package io.tallyhouse.store.repair;

import com.google.common.util.concurrent.RateLimiter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.KeyChange;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.FeedEntry;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;

/** Has the holders vote again on keys that this node missed. One does it for all feeds, which mostly name the same. */
public final class Repairer {
    private static final int ATTEMPTS = 3;

    private final StoreDisk disk;
    private final Coordinator coordinator;
    private final Holdings holdings;
    private final RateLimiter movedRowsPerSecond;
    private final ReentrantLock repairing = new ReentrantLock();

    public Repairer(StoreDisk disk, Coordinator coordinator, Holdings holdings, RateLimiter movedRowsPerSecond) {
        this.disk = disk;
        this.coordinator = coordinator;
        this.holdings = holdings;
        this.movedRowsPerSecond = movedRowsPerSecond;
    }

    /** Leaves this node with each entry's vote or a later one. */
    void repair(List<FeedEntry> entries) {
        for (int attempt = 0; !disk.index().missed(entries).isEmpty(); attempt++) {
            if (attempt == ATTEMPTS) {
                throw Failure.UNAVAILABLE.because("this node keeps missing the votes that would repair it");
            }
            throttle(voteAgain(entries));
        }
    }

    private List<String> voteAgain(List<FeedEntry> entries) {
        repairing.lock();
        try {
            // A slow disk may have the votes queued, and repairing those would slow it further.
            Futures.await(disk.writer().flush());
            List<String> keys = disk.index().missed(entries);
            coordinator.proposer().apply(keys.stream().map(KeyChange::repair).toList());
            Futures.await(disk.writer().flush());
            return keys;
        } finally {
            repairing.unlock();
        }
    }

    /** Only a move can take its time: any other repair is of an object that is short of a copy. */
    private void throttle(List<String> keys) {
        Set<Integer> arriving = holdings.incomplete();
        Placement placement = coordinator.placement();
        int moved = (int) keys.stream()
                .filter(key -> arriving.contains(placement.groupOf(key)))
                .count();
        if (moved > 0) {
            movedRowsPerSecond.acquire(moved);
        }
    }
}
