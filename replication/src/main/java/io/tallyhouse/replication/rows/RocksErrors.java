package io.tallyhouse.replication.rows;

import io.tallyhouse.replication.platform.DamagedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.RocksDBException;

/** Tells damage, which a copy from a peer repairs, from other storage errors. */
final class RocksErrors {
    private RocksErrors() {}

    static RuntimeException unchecked(RocksDBException problem) {
        org.rocksdb.Status status = problem.getStatus();
        return status != null && status.getCode() == org.rocksdb.Status.Code.Corruption
                ? new DamagedException("the rows are damaged", problem)
                : new UncheckedIOException(new IOException("the rows cannot be read or written", problem));
    }
}
