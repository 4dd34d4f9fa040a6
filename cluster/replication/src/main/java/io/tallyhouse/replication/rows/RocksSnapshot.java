package io.tallyhouse.replication.rows;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.runtime.tombstones.Tombstones;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.rocksdb.ReadOptions;
import org.rocksdb.Snapshot;

/** One of RocksDB's snapshots. */
final class RocksSnapshot implements RowSnapshot {
    private final RocksFamilies families;
    private final Snapshot snapshot;
    private final ReadOptions options;
    private final UnaryOperator<Rows> unwritten;
    private final Tombstones.View tombstones;
    private final Runnable onClose;

    RocksSnapshot(RocksFamilies families, Tombstones.View tombstones, UnaryOperator<Rows> unwritten, Runnable onClose) {
        this.tombstones = tombstones;
        this.families = families;
        this.snapshot = families.database().getSnapshot();
        this.options = new ReadOptions().setSnapshot(snapshot);
        this.unwritten = unwritten;
        this.onClose = onClose;
    }

    @Override
    public ByteString read(Function<Rows, ByteString> query) {
        RocksView view = new RocksView(families, options, () -> tombstones);
        return view.run(() -> query.apply(unwritten.apply(view)));
    }

    @Override
    public void close() {
        options.close();
        families.database().releaseSnapshot(snapshot);
        onClose.run();
    }
}
