package io.tallyhouse.replication.rows;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.Rows;
import java.util.function.Function;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;

/** One of RocksDB's snapshots. */
final class RocksSnapshot implements RowSnapshot {
    private final RocksDB database;
    private final Snapshot snapshot;
    private final ReadOptions options;
    private final Runnable onClose;

    RocksSnapshot(RocksDB database, Runnable onClose) {
        this.database = database;
        this.snapshot = database.getSnapshot();
        this.options = new ReadOptions().setSnapshot(snapshot);
        this.onClose = onClose;
    }

    @Override
    public ByteString read(Function<Rows, ByteString> query) {
        RocksView view = new RocksView(database, options);
        return view.run(() -> query.apply(view));
    }

    @Override
    public void close() {
        options.close();
        database.releaseSnapshot(snapshot);
        onClose.run();
    }
}
