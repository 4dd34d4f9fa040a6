package io.tallyhouse.replication.raft;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** The bytes of a {@link RequestQueue}'s unanswered requests, by tenant. Only {@link Share#release} is thread-safe. */
final class QueueRoom {
    private static final long MAX_BYTES = 16 << 20;
    /** For the light tenants, when what fills the queue has begun and cannot be turned away. */
    private static final long RESERVE_BYTES = 4 << 20;

    private static final long LIGHT_BYTES = RESERVE_BYTES / 16;

    /** What one tenant holds. */
    final class Share {
        final int tenant;
        private final AtomicLong bytes = new AtomicLong();

        private Share(int tenant) {
            this.tenant = tenant;
        }

        boolean fits(long more) {
            return total.get() + more <= MAX_BYTES;
        }

        boolean fitsInReserve(long more) {
            long held = bytes.get();
            return (held == 0 || held + more <= LIGHT_BYTES) && total.get() + more <= MAX_BYTES + RESERVE_BYTES;
        }

        /** Those that would still hold more than this one, the heaviest first. */
        List<Share> heavierWith(long more) {
            heavy.removeIf(share -> share.bytes.get() <= LIGHT_BYTES);
            record Weighed(Share share, long bytes) {}
            long own = bytes.get() + more;
            return heavy.stream()
                    .map(share -> new Weighed(share, share.bytes.get()))
                    .filter(other -> other.bytes() > own)
                    .sorted(Comparator.comparingLong(Weighed::bytes).reversed())
                    .map(Weighed::share)
                    .toList();
        }

        void take(long more) {
            total.addAndGet(more);
            if (bytes.addAndGet(more) > LIGHT_BYTES) {
                heavy.add(this);
            }
        }

        void release(long fewer) {
            total.addAndGet(-fewer);
            bytes.addAndGet(-fewer);
        }
    }

    private final AtomicLong total = new AtomicLong();
    private final Map<Integer, Share> shares = new HashMap<>();
    /** Few fit, so a full queue need not look at every tenant. */
    private final Set<Share> heavy = new LinkedHashSet<>();

    Share of(int tenant) {
        return shares.computeIfAbsent(tenant, Share::new);
    }

    void forgetIdle() {
        shares.values().removeIf(share -> share.bytes.get() == 0);
        heavy.removeIf(share -> share.bytes.get() <= LIGHT_BYTES);
    }
}
