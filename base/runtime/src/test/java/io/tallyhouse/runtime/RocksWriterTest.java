package io.tallyhouse.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactionStyle;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

class RocksWriterTest {
    private static final String RATE = "rocksdb.actual-delayed-write-rate";

    @Test
    void largeBatchesAreWrittenThoughTheSlowdownNeverEnds(@TempDir Path directory) throws RocksDBException {
        try (Options options = new Options()
                        .setCreateIfMissing(true)
                        .setCompactionStyle(CompactionStyle.NONE)
                        .setLevel0FileNumCompactionTrigger(1)
                        .setLevel0SlowdownWritesTrigger(1);
                FlushOptions flush = new FlushOptions().setAllowWriteStall(true);
                WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
                RocksDB database = RocksDB.open(options, directory.toString());
                RocksWriter writer = new RocksWriter(unlogged);
                ExecutorService thread = Executors.newSingleThreadExecutor()) {
            write(writer, database, 1);
            database.flush(flush);
            try {
                assertThat(thread.submit(() -> write(writer, database, 4 << 20, 1, 4 << 20, 4 << 20, 1)))
                        .succeedsWithin(Duration.ofMinutes(1));
                assertThat(database.getLongProperty(RATE)).isPositive();
            } finally {
                database.setOptions(MutableColumnFamilyOptions.builder()
                        .setDisableAutoCompactions(true)
                        .build());
            }
        }
    }

    private static boolean write(RocksWriter writer, RocksDB database, int... sizes) throws RocksDBException {
        for (int size : sizes) {
            try (WriteBatch batch = new WriteBatch()) {
                batch.put(new byte[1], new byte[size]);
                writer.write(database, batch);
            }
        }
        return true;
    }
}
