package io.tallyhouse.replication.rows;

import io.tallyhouse.replication.WritableRows;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatchWithIndex;

/** The database under the writes of the entry that is being applied. */
final class BatchRows extends RocksView implements WritableRows {
    private final RocksDB database;
    private final WriteBatchWithIndex batch;

    BatchRows(RocksDB database, WriteBatchWithIndex batch, ReadOptions options) {
        super(options);
        this.database = database;
        this.batch = batch;
    }

    @Override
    byte @Nullable [] read(ReadOptions options, byte[] key) throws RocksDBException {
        return batch.getFromBatchAndDB(database, options, key);
    }

    @Override
    RocksIterator iterate(ReadOptions options) {
        return batch.newIteratorWithBase(database.newIterator(options), options);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        try {
            batch.put(checked(key), value);
        } catch (RocksDBException problem) {
            throw failed(problem);
        }
    }

    @Override
    public void delete(byte[] key) {
        try {
            batch.delete(checked(key));
        } catch (RocksDBException problem) {
            throw failed(problem);
        }
    }

    private static byte[] checked(byte[] key) {
        if (RocksCursor.isReserved(key)) {
            throw new IllegalArgumentException("keys starting with 0xFF are reserved");
        }
        return key;
    }
}
