package io.tallyhouse.replication.rows;

import io.tallyhouse.replication.WritableRows;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractWriteBatch;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteBatchWithIndex;
import org.rocksdb.WriteOptions;

/**
 * The database under the writes that it has not been given yet. Those wait on the heap for several entries: a row
 * that each entry rewrites is then stored once, and RocksDB inserts keys far faster in order.
 */
final class BatchRows extends RocksView implements WritableRows {
    private static final int FULL_ROWS = 96;
    private static final long FULL_BYTES = 256 << 10;

    private final RocksDB database;

    /** Null stands for a delete. */
    private final NavigableMap<byte[], byte @Nullable []> pending = new TreeMap<>(Arrays::compareUnsigned);

    /** Where pending writes move when a command scans, since RocksDB can merge only this kind into a cursor. */
    private final WriteBatchWithIndex scannable = new WriteBatchWithIndex(true);

    private final HotRows hot = new HotRows();
    private final WriteBatch plain = new WriteBatch();
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private boolean scanned;
    private long pendingBytes;

    BatchRows(RocksDB database, ReadOptions options) {
        super(options);
        this.database = database;
    }

    @Override
    byte @Nullable [] read(ReadOptions options, byte[] key) throws RocksDBException {
        HotRows.Row known = hot.find(key);
        if (known != null) {
            return known.value;
        }
        byte[] value = readCold(options, key);
        hot.add(key, value);
        return value;
    }

    private byte @Nullable [] readCold(ReadOptions options, byte[] key) throws RocksDBException {
        Map.Entry<byte[], byte @Nullable []> written = pending.ceilingEntry(key);
        if (written != null && Arrays.equals(written.getKey(), key)) {
            return written.getValue();
        }
        return scanned ? scannable.getFromBatchAndDB(database, options, key) : database.get(options, key);
    }

    @Override
    RocksIterator iterate(ReadOptions options) {
        try {
            scanned = true;
            drainTo(scannable);
        } catch (RocksDBException problem) {
            throw failed(problem);
        }
        return scannable.newIteratorWithBase(database.newIterator(options), options);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        pending.put(checked(key), value);
        hot.update(key, value);
        pendingBytes += key.length + value.length;
    }

    @Override
    public void delete(byte[] key) {
        pending.put(checked(key).clone(), null);
        hot.update(key, null);
        pendingBytes += key.length;
    }

    boolean isFull() {
        return scanned || pending.size() >= FULL_ROWS || pendingBytes >= FULL_BYTES;
    }

    /** Gives RocksDB all the writes so far, and one reserved row, atomically. */
    void store(byte[] reservedKey, byte[] value) throws RocksDBException {
        AbstractWriteBatch batch = scanned ? scannable : plain;
        try {
            drainTo(batch);
            batch.put(reservedKey, value);
            if (scanned) {
                database.write(writeOptions, scannable);
            } else {
                database.write(writeOptions, plain);
            }
        } finally {
            batch.clear();
            scanned = false;
        }
    }

    void close() {
        scannable.close();
        plain.close();
        writeOptions.close();
    }

    private void drainTo(AbstractWriteBatch batch) throws RocksDBException {
        for (Map.Entry<byte[], byte @Nullable []> row : pending.entrySet()) {
            if (row.getValue() == null) {
                batch.delete(row.getKey());
            } else {
                batch.put(row.getKey(), row.getValue());
            }
        }
        pending.clear();
        pendingBytes = 0;
    }

    private static byte[] checked(byte[] key) {
        if (RocksCursor.isReserved(key)) {
            throw new IllegalArgumentException("keys starting with 0xFF are reserved");
        }
        return key;
    }
}
