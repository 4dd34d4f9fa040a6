package io.tallyhouse.replication.rows;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.ConcurrentTaskLimiter;
import org.rocksdb.ConcurrentTaskLimiterImpl;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * Keeps RocksDB's compactions as slow as they can afford to be. Evenly loaded groups all reach a compaction together,
 * and at full speed those take the cores and the disk that commits need. Thread-safe.
 */
final class CompactionPace implements AutoCloseable {
    static final int AT_ONCE = 3;

    private static final long LEAST_BYTES_PER_SECOND = 16 << 20;
    /** One more than start a compaction. Each further one doubles the pace, long before RocksDB slows writes at 20. */
    private static final int TOLERATED_FILES = 5;

    private static final int MOST_DOUBLINGS = 8;
    private static final long REFILL_MICROS = 20_000;

    /** Only compactions' reads are charged, so a flush never waits. */
    private final RateLimiter limiter = new RateLimiter(
            LEAST_BYTES_PER_SECOND, REFILL_MICROS, RateLimiter.DEFAULT_FAIRNESS, RateLimiterMode.READS_ONLY);

    /** Slow compactions must not hold every thread of the pool, which the store's index shares. */
    private final ConcurrentTaskLimiter threads = new ConcurrentTaskLimiterImpl("rows", AT_ONCE);

    private final Set<RocksDatabase> databases = ConcurrentHashMap.newKeySet();

    void govern(Options options) {
        options.setRateLimiter(limiter).setCompactionThreadLimiter(threads);
    }

    RocksDatabase watch(RocksDatabase database) {
        databases.add(database);
        return database;
    }

    void adjust() {
        databases.removeIf(RocksDatabase::isClosed);
        int files = databases.stream()
                .mapToInt(RocksDatabase::uncompactedFiles)
                .max()
                .orElse(0);
        limiter.setBytesPerSecond(LEAST_BYTES_PER_SECOND << Math.clamp(files - TOLERATED_FILES, 0, MOST_DOUBLINGS));
    }

    @Override
    public void close() {
        limiter.close();
        threads.close();
    }
}
