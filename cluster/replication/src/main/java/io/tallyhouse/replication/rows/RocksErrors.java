package io.tallyhouse.replication.rows;

import io.tallyhouse.replication.platform.DamagedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Tells damage, which a copy from a peer repairs, from other storage errors. */
final class RocksErrors {
    private RocksErrors() {}

    /** A stall that such an error has made endless has only its text. */
    static boolean isLackOfRoom(RocksDBException problem) {
        Status status = problem.getStatus();
        return status != null
                && (status.getSubCode() == Status.SubCode.NoSpace
                        || String.valueOf(status.getState()).contains("No space left"));
    }

    static RuntimeException unchecked(RocksDBException problem) {
        Status status = problem.getStatus();
        // The Java binding has no code for a missing file.
        boolean damaged = status != null
                && (status.getCode() == Status.Code.Corruption
                        || String.valueOf(status.getState()).contains("No such file"));
        return damaged
                ? new DamagedException("the rows are damaged", problem)
                : new UncheckedIOException(new IOException("the rows cannot be read or written", problem));
    }
}
