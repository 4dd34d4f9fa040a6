package io.tallyhouse.replication.rows;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.replication.ReplicationSettings;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.runtime.FlushWatch;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.tombstones.Tombstones;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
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
    private static final int DELETION_WINDOW_KEYS = 50_000;
    private static final int DELETIONS_TO_COMPACT = 49_000;

    private final Cache cache;
    private final WriteBufferManager writeBuffers;
    private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
    private final CompressionOptions fastCompression =
            new CompressionOptions().setLevel(1).setEnabled(true);
    private final CompactionPace pace = new CompactionPace();
    private final Set<RocksDatabase> databases = ConcurrentHashMap.newKeySet();
    private final Options options;
    private final Counter skippedKeys;

    /** These rows are read about once and soon deleted, so neither compressing nor caching them would pay. */
    private final ColumnFamilyOptions bulky = new ColumnFamilyOptions()
            .setTableFormatConfig(new BlockBasedTableConfig()
                    .setNoBlockCache(true)
                    .setBlockSize(16 << 10)
                    .setFilterPolicy(filter))
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setMaxWriteBufferNumber(4);

    public RocksTuning(Settings settings, MeterRegistry metrics) {
        startThreads();
        skippedKeys = metrics.counter(Tombstones.COUNTER, "of", "rows");
        long writeBufferBytes = settings.get(ReplicationSettings.WRITE_BUFFER_BYTES);
        // Write buffers are charged to the cache, so its size is the whole budget.
        cache = new LRUCache(settings.get(ReplicationSettings.CACHE_BYTES) + writeBufferBytes, -1, false, 0.5);
        writeBuffers = new WriteBufferManager(writeBufferBytes, cache);
        // Even an idle group's buffer has a filter and a block. If those used up the budget, every write would flush.
        long bufferBytes = Math.min(32 << 20, writeBufferBytes / 16);
        bulky.setWriteBufferSize(2 * bufferBytes).setArenaBlockSize(bufferBytes / 128);
        options = withFreshManifests()
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                // There is no log to bring the families to the same entry after a crash.
                .setAtomicFlush(true)
                .setTableFormatConfig(tableFormat())
                .setWriteBufferManager(writeBuffers)
                .setWriteBufferSize(bufferBytes)
                .setArenaBlockSize(bufferBytes / 32)
                .setMaxWriteBufferNumber(4)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setAllowConcurrentMemtableWrite(false)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setBottommostCompressionOptions(fastCompression)
                .setLevel0FileNumCompactionTrigger(CompactionPace.FLUSHES_A_COMPACTION)
                .setMaxBytesForLevelBase(256 << 20)
                // Commits land all over the keys, so a level is rewritten whole. Nearer sizes rewrite less, and let
                // more rows die above the last level: journal/design/growing-rows.md.
                .setMaxBytesForLevelMultiplier(2)
                .setTargetFileSizeBase(32 << 20)
                // Otherwise a purge would leave deleted values in any blob file that has a live one.
                .setEnableBlobGarbageCollection(true)
                .setBlobGarbageCollectionAgeCutoff(1)
                .setMaxBackgroundJobs(4)
                // A file synced all at once would hold up the shared log's syncs.
                .setBytesPerSync(1 << 20)
                .setAllowFAllocate(false)
                .setMaxFileOpeningThreads(2)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
        pace.govern(options, bulky);
        // A scan would step over a long run of tombstones. Shorter runs are in every flush, and pushing each of those
        // to the bottom would rewrite all the idle tables' rows.
        options.setTablePropertiesCollectorFactory(
                List.of(TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                        DELETION_WINDOW_KEYS, DELETIONS_TO_COMPACT, 0)));
        Gauge.builder(
                        FlushWatch.GAUGE,
                        () -> anyFlushIsStuck(metrics.config().clock().monotonicTime()) ? 1 : 0)
                .tag("of", "rows")
                .register(metrics);
    }

    @Override
    public Database create(Path directory) {
        RocksDatabase database = new RocksDatabase(directory, options, bulky, new Tombstones(skippedKeys::increment));
        databases.add(database);
        return database;
    }

    @Override
    public Database open(Path directory) {
        if (!Files.exists(directory.resolve("CURRENT"))) {
            throw new DamagedException(directory + " holds no database");
        }
        return create(directory);
    }

    @Override
    public void tidy() {
        databases.removeIf(RocksDatabase::isClosed);
        pace.adjust(databases.stream()
                .mapToInt(RocksDatabase::uncompactedFiles)
                .max()
                .orElse(0));
    }

    @Override
    public void close() {
        options.close();
        bulky.close();
        fastCompression.close();
        pace.close();
        filter.close();
        writeBuffers.close();
        cache.close();
    }

    @VisibleForTesting
    Options options() {
        return options;
    }

    /** A manifest names the first and last key of each file that it ever listed, so every change begins a new one. */
    private static Options withFreshManifests() {
        Properties properties = new Properties();
        properties.setProperty("max_manifest_file_size", "1");
        // The Java binding has no setter for this one.
        properties.setProperty("max_manifest_space_amp_pct", "0");
        try (DBOptions database = DBOptions.getDBOptionsFromProps(properties);
                ColumnFamilyOptions family = new ColumnFamilyOptions()) {
            return new Options(database, family);
        }
    }

    private boolean anyFlushIsStuck(long nowNanos) {
        boolean stuck = false;
        // Each must be looked at every time, to see its progress.
        for (RocksDatabase database : databases) {
            stuck |= database.flushIsStuck(nowNanos);
        }
        return stuck;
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
                // A large row gets a block of its own, so that reading the small one before it stays cheap.
                .setBlockSizeDeviation(99)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
    }
}
