package io.tallyhouse.replication.rows;

import io.tallyhouse.replication.Rows;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * An open database and its two column families. {@link Rows#BULKY} rows have one of their own, or their bytes would push all
 * other rows through compactions many times as often.
 */
record RocksFamilies(RocksDB database, ColumnFamilyHandle usual, ColumnFamilyHandle bulky) {
    static RocksFamilies open(Path directory, Options options, ColumnFamilyOptions bulky) {
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try (DBOptions shared = new DBOptions(options);
                ColumnFamilyOptions usual = new ColumnFamilyOptions(options)) {
            RocksDB database = RocksDB.open(
                    shared,
                    directory.toString(),
                    List.of(
                            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, usual),
                            new ColumnFamilyDescriptor("bulky".getBytes(StandardCharsets.US_ASCII), bulky)),
                    handles);
            return new RocksFamilies(database, handles.getFirst(), handles.getLast());
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        }
    }

    ColumnFamilyHandle of(byte[] key) {
        return key.length > 0 && key[0] == Rows.BULKY ? bulky : usual;
    }

    List<ColumnFamilyHandle> both() {
        return List.of(usual, bulky);
    }
}
