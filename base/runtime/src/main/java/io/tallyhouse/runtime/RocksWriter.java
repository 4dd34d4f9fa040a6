package io.tallyhouse.runtime;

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
 */
public final class RocksWriter implements AutoCloseable {
    private static final long LONGEST_PAUSE_MS = 32;

    private final WriteOptions options;

    public RocksWriter(WriteOptions options) {
        this.options = options.setNoSlowdown(true);
    }

    public void write(RocksDB database, WriteBatch batch) throws RocksDBException {
        for (long pauseMs = 1; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
            try {
                database.write(options, batch);
                return;
            } catch (RocksDBException problem) {
                if (!isStall(problem)) {
                    throw problem;
                }
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(pauseMs));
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
