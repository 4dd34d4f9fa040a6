package io.tallyhouse.replication.rows;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.Scheduling;
import io.tallyhouse.model.Settings;
import io.tallyhouse.replication.ReplicationSettings;
import io.tallyhouse.replication.platform.DamagedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBufferManager;

/** The options and the memory that all of a node's databases share. */
public final class RocksTuning implements Databases {
    static {
        RocksDB.loadLibrary();
    }

    private static final int FLUSH_THREADS = 2;
    private static final int COMPACTION_THREADS = 2 * CompactionPace.AT_ONCE;
    private static final int BLOOM_BITS_PER_KEY = 10;
    private static final int DELETION_WINDOW_KEYS = 10_000;
    private static final int DELETIONS_TO_COMPACT = 5_000;
    private static final double DELETED_SHARE_TO_COMPACT = 0.3;

    private final Cache cache;
    private final WriteBufferManager writeBuffers;
    private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
    private final CompressionOptions fastCompression =
            new CompressionOptions().setLevel(1).setEnabled(true);
    private final CompactionPace pace = new CompactionPace();
    private final Options options;

    public RocksTuning(Settings settings) {
        startThreads();
        long writeBufferBytes = settings.get(ReplicationSettings.WRITE_BUFFER_BYTES);
        // Write buffers are charged to the cache, so its size is the whole budget.
        cache = new LRUCache(settings.get(ReplicationSettings.CACHE_BYTES) + writeBufferBytes, -1, false, 0.5);
        writeBuffers = new WriteBufferManager(writeBufferBytes, cache);
        options = new Options()
                .setCreateIfMissing(true)
                .setTableFormatConfig(tableFormat())
                .setWriteBufferManager(writeBuffers)
                .setWriteBufferSize(32 << 20)
                .setMaxWriteBufferNumber(4)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setAllowConcurrentMemtableWrite(false)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setBottommostCompressionOptions(fastCompression)
                .setMaxBytesForLevelBase(128 << 20)
                // Commits land all over the keys, so a level is rewritten whole. Nearer sizes rewrite less.
                .setMaxBytesForLevelMultiplier(4)
                .setTargetFileSizeBase(32 << 20)
                .setMaxBackgroundJobs(4)
                // A file synced all at once would hold up the shared log's syncs.
                .setBytesPerSync(1 << 20)
                .setAllowFAllocate(false)
                .setMaxFileOpeningThreads(2)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
        pace.govern(options);
        // Queues are deleted from their head, and every scan of one would step over the tombstones.
        options.setTablePropertiesCollectorFactory(
                List.of(TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                        DELETION_WINDOW_KEYS, DELETIONS_TO_COMPACT, DELETED_SHARE_TO_COMPACT)));
    }

    @Override
    public Database create(Path directory) {
        return pace.watch(new RocksDatabase(directory, options));
    }

    @Override
    public Database open(Path directory) {
        if (!Files.exists(directory.resolve("CURRENT"))) {
            throw new DamagedException(directory + " holds no database");
        }
        return pace.watch(new RocksDatabase(directory, options));
    }

    @Override
    public void tidy() {
        pace.adjust();
    }

    @Override
    public void close() {
        options.close();
        fastCompression.close();
        pace.close();
        filter.close();
        writeBuffers.close();
        cache.close();
    }

    /** RocksDB's threads would otherwise inherit the scheduling of whichever thread first opened a database. */
    private static void startThreads() {
        Thread starter = Scheduling.PATIENT.threads(Thread::new).newThread(() -> {
            Env.getDefault().setBackgroundThreads(FLUSH_THREADS, Priority.HIGH);
            Env.getDefault().setBackgroundThreads(COMPACTION_THREADS, Priority.LOW);
        });
        starter.start();
        Uninterruptibles.joinUninterruptibly(starter);
    }

    /** Indexes and filters are split and cached like data, so memory does not grow with the rows. */
    private BlockBasedTableConfig tableFormat() {
        return new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(8 << 10)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
    }
}
