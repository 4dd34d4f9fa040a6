package io.tallyhouse.replication.rows;

import java.util.List;
import java.util.Optional;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Rewrites the files that may hold what was deleted or overwritten up to some write, and no others. A value is gone once
 * the write that replaced it has been merged into the last level, so it pushes down the files that still have such writes.
 * In a busy group the usual compactions have mostly done that already. See journal/design/erasing-the-catalog.md.
 */
final class RocksPurge implements AutoCloseable {
    /** The row that says what has been applied. It holds nothing of a tenant's, and each purge writes it. */
    private static final byte RESERVED = (byte) 0xFF;

    /** RocksDB's default for the input of one compaction. */
    private static final int USUAL_LIMIT_IN_FILES = 25;

    private record Placed(int level, SstFileMetaData file) {}

    private final RocksDB database;
    private final long fileBytes;
    private final List<ColumnFamilyHandle> families;
    private final CompactRangeOptions pushingDown = options(BottommostLevelCompaction.kSkip);
    private final CompactRangeOptions rewriting = options(BottommostLevelCompaction.kForceOptimized);

    /** @param fileBytes the size of file that compactions aim at */
    RocksPurge(RocksFamilies families, long fileBytes) {
        this.fileBytes = fileBytes;
        this.database = families.database();
        this.families = families.both();
    }

    /** The flag must have been set once for a running compaction to watch it. */
    private static CompactRangeOptions options(BottommostLevelCompaction lastLevel) {
        return new CompactRangeOptions()
                .setBottommostLevelCompaction(lastLevel)
                .setExclusiveManualCompaction(false)
                .setCanceled(false);
    }

    /** The writes up to the mark must have been flushed. */
    boolean hasWork(long mark) {
        return families.stream().anyMatch(family -> hasWork(family, mark));
    }

    void run(long mark) throws RocksDBException {
        for (ColumnFamilyHandle family : families) {
            if (hasWork(family, mark)) {
                // A flush spans all the keys. Under this limit it is cut where the files below it end, and not moved
                // whole.
                limitCompactions(family, fileBytes);
                try {
                    run(family, mark);
                } finally {
                    limitCompactions(family, USUAL_LIMIT_IN_FILES * fileBytes);
                }
            }
        }
    }

    private boolean hasWork(ColumnFamilyHandle family, long mark) {
        return nextToPushDown(family, mark).isPresent() || !unsettled(family).isEmpty();
    }

    private void run(ColumnFamilyHandle family, long mark) throws RocksDBException {
        // Which files refer to a dead blob is not known.
        if (!pushDown(family, mark) || database.getLongProperty(family, "rocksdb.num-blob-files") > 0) {
            database.compactRange(family, null, null, rewriting);
        }
        for (SstFileMetaData file : unsettled(family)) {
            compactAround(family, file, rewriting);
        }
    }

    private void limitCompactions(ColumnFamilyHandle family, long bytes) throws RocksDBException {
        database.setOptions(
                family,
                MutableColumnFamilyOptions.builder()
                        .setMaxCompactionBytes(bytes)
                        .build());
    }

    synchronized void cancel() {
        pushingDown.setCanceled(true);
        rewriting.setCanceled(true);
    }

    boolean isCanceled() {
        return pushingDown.canceled();
    }

    @Override
    public synchronized void close() {
        pushingDown.close();
        rewriting.close();
    }

    /** One file at a time, since a wider range would take in all that lies between them. False if one would not move. */
    private boolean pushDown(ColumnFamilyHandle family, long mark) throws RocksDBException {
        Optional<Placed> next = nextToPushDown(family, mark);
        while (next.isPresent()) {
            Placed pushed = next.get();
            compactAround(family, pushed.file(), pushingDown);
            next = nextToPushDown(family, mark);
            if (next.filter(same -> same.level() == pushed.level()
                            && same.file().fileName().equals(pushed.file().fileName()))
                    .isPresent()) {
                return false;
            }
        }
        return true;
    }

    private void compactAround(ColumnFamilyHandle family, SstFileMetaData file, CompactRangeOptions options)
            throws RocksDBException {
        database.compactRange(family, file.smallestKey(), file.smallestKey(), options);
    }

    private Optional<Placed> nextToPushDown(ColumnFamilyHandle family, long mark) {
        List<LevelMetaData> levels = levels(family);
        return levels.stream()
                .filter(level ->
                        level.level() == 0 || level.level() < levels.getLast().level())
                .flatMap(level -> level.files().stream().map(file -> new Placed(level.level(), file)))
                .filter(placed -> placed.file().smallestSeqno() <= mark && !isReserved(placed.file()))
                .findFirst();
    }

    /**
     * The last level's files that may have a tombstone, or two versions of a row: those that were moved there whole, or
     * written while a query read older rows. RocksDB numbers all the writes in any other file zero.
     */
    private List<SstFileMetaData> unsettled(ColumnFamilyHandle family) {
        List<LevelMetaData> levels = levels(family);
        return levels.isEmpty() || levels.getLast().level() == 0
                ? List.of()
                : levels.getLast().files().stream()
                        .filter(file -> file.largestSeqno() != 0 && !isReserved(file))
                        .toList();
    }

    private List<LevelMetaData> levels(ColumnFamilyHandle family) {
        return database.getColumnFamilyMetaData(family).levels().stream()
                .filter(level -> !level.files().isEmpty())
                .toList();
    }

    private static boolean isReserved(SstFileMetaData file) {
        return file.smallestKey().length > 0 && file.smallestKey()[0] == RESERVED;
    }
}
