package io.tallyhouse.runtime;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Waits out RocksDB's stalls outside it. Inside, a write waits for the recovery from a full disk, whose flush queues
 * behind that write for ever.
 *
 * <p>While RocksDB slows writes, it charges each attempt, even one that it refuses, with the size of the attempt before.
 * So this keeps to RocksDB's pace by itself, since trying early would only add to the wait.
 */
public final class RocksWriter implements AutoCloseable {
    private static final long LONGEST_PAUSE_MS = 32;
    /** RocksDB grants its budget in steps of this length, so a shorter wait is not worth a sleep. */
    private static final long REFILL_NANOS = 1_000_000;

    private final WriteOptions options;
    private volatile long lastBytes;
    private volatile long lastAttemptNanos;
    private volatile boolean slowed;

    public RocksWriter(WriteOptions options) {
        this.options = options.setNoSlowdown(true);
    }

    public void write(RocksDB database, WriteBatch batch) throws RocksDBException {
        long owedBytes = lastBytes;
        for (long pauseMs = 1; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
            if (slowed) {
                slowed = awaitBudget(database, owedBytes);
            }
            owedBytes = lastBytes + batch.getDataSize();
            lastBytes = batch.getDataSize();
            try {
                database.write(options, batch);
                return;
            } catch (RocksDBException problem) {
                if (!isStall(problem)) {
                    throw problem;
                }
            } finally {
                lastAttemptNanos = System.nanoTime();
            }
            slowed = true;
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(pauseMs));
        }
    }

    /** Returns false as soon as RocksDB no longer slows writes. */
    private boolean awaitBudget(RocksDB database, long bytes) throws RocksDBException {
        while (true) {
            long bytesPerSecond = database.getLongProperty("rocksdb.actual-delayed-write-rate");
            if (bytesPerSecond == 0) {
                return false;
            }
            long dueNanos = (long) (1e9 * bytes / bytesPerSecond);
            long leftNanos = dueNanos - (System.nanoTime() - lastAttemptNanos);
            if (leftNanos <= 0 || dueNanos < REFILL_NANOS) {
                return true;
            }
            Uninterruptibles.sleepUninterruptibly(
                    Comparators.min(Duration.ofNanos(leftNanos), Duration.ofMillis(LONGEST_PAUSE_MS)));
        }
    }

    /** A stall that an error has made endless has the same code, and that error's text. */
    private static boolean isStall(RocksDBException problem) {
        Status status = problem.getStatus();
        return status != null && status.getCode() == Status.Code.Incomplete && "Write stall".equals(status.getState());
    }

    @Override
    public void close() {
        options.close();
    }
}
