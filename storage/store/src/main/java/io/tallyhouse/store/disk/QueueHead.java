package io.tallyhouse.store.disk;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;

/**
 * Remembers where a queue that is ordered by time begins. RocksDB steps over each deleted entry until it has compacted
 * it away, so a look from time zero takes seconds once a million have been taken. Thread-safe.
 */
final class QueueHead {
    private final AtomicLong leastAddedMs = new AtomicLong(Long.MAX_VALUE);
    private final ReentrantLock looking = new ReentrantLock();
    private long startMs;

    /** Call it once a scan would find the entry. It never waits. */
    void added(long atMs) {
        leastAddedMs.accumulateAndGet(atMs, Math::min);
    }

    /** The time of the oldest entry. {@code firstFrom} gives the least time in the queue that is not below its own. */
    Optional<Long> find(LongFunction<Optional<Long>> firstFrom) {
        looking.lock();
        try {
            startMs = Math.min(startMs, leastAddedMs.getAndSet(Long.MAX_VALUE));
            Optional<Long> first = firstFrom.apply(startMs);
            startMs = first.orElse(startMs);
            return first;
        } finally {
            looking.unlock();
        }
    }
}
