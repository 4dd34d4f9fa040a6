package io.tallyhouse.replication.rows;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.ConcurrentTaskLimiter;
import org.rocksdb.ConcurrentTaskLimiterImpl;
import org.rocksdb.FileOperationInfo;
import org.rocksdb.Options;
import org.rocksdb.TableFileCreationBriefInfo;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileCreationReason;

/**
 * Keeps RocksDB's compactions as slow as they can afford to be. Evenly loaded groups all reach a compaction together,
 * and at full speed those take the cores and the disk that commits need. Thread-safe.
 *
 * <p>A compaction's thread rests here after each write. RocksDB's own limiter would do the same, but it sleeps until a
 * time on the wall clock, and flushes queue in it too.
 */
final class CompactionPace extends AbstractEventListener {
    static final int AT_ONCE = 3;
    static final long LEAST_BYTES_PER_SECOND = 16 << 20;

    /** They span the few minutes for which an append's row lives, so that most such rows are never rewritten. */
    static final int FLUSHES_A_COMPACTION = 8;

    /** Each further one doubles the pace, long before RocksDB slows writes at 20. */
    private static final int TOLERATED_FILES = FLUSHES_A_COMPACTION + 1;

    private static final int MOST_DOUBLINGS = 8;

    /** With a warm-up, the limiter saves nothing up for a burst. */
    private final RateLimiter bytes = RateLimiter.create(LEAST_BYTES_PER_SECOND, Duration.ofMillis(1));

    /** Slow compactions must not hold every thread of the pool, which the store's index shares. */
    private final ConcurrentTaskLimiter threads = new ConcurrentTaskLimiterImpl("rows", AT_ONCE);

    private final Set<String> compactionOutputs = ConcurrentHashMap.newKeySet();

    CompactionPace() {
        super(
                EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED,
                EnabledEventCallback.ON_TABLE_FILE_CREATED,
                EnabledEventCallback.SHOULD_BE_NOTIFIED_ON_FILE_IO,
                EnabledEventCallback.ON_FILE_WRITE_FINISH);
    }

    void govern(Options options, ColumnFamilyOptions otherFamily) {
        otherFamily.setCompactionThreadLimiter(threads);
        options.setListeners(List.of(this)).setCompactionThreadLimiter(threads);
    }

    void adjust(int mostUncompactedFiles) {
        bytes.setRate((double)
                (LEAST_BYTES_PER_SECOND << Math.clamp(mostUncompactedFiles - TOLERATED_FILES, 0, MOST_DOUBLINGS)));
    }

    @Override
    public void onTableFileCreationStarted(TableFileCreationBriefInfo file) {
        if (file.getReason() == TableFileCreationReason.COMPACTION) {
            compactionOutputs.add(file.getFilePath());
        }
    }

    @Override
    public void onTableFileCreated(TableFileCreationInfo file) {
        compactionOutputs.remove(file.getFilePath());
    }

    @Override
    public boolean shouldBeNotifiedOnFileIO() {
        return true;
    }

    @Override
    public void onFileWriteFinish(FileOperationInfo write) {
        if (compactionOutputs.contains(write.getPath())) {
            bytes.acquire(Math.clamp(write.getLength(), 1, Integer.MAX_VALUE));
        }
    }

    @Override
    public void close() {
        super.close();
        threads.close();
    }
}
