package io.tallyhouse.replication.rows;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.Rows;
import java.util.function.Function;

/** The rows as they were at one entry, for any number of threads. The database stays open until it is closed. */
public interface RowSnapshot extends AutoCloseable {
    ByteString read(Function<Rows, ByteString> query);

    @Override
    void close();
}
