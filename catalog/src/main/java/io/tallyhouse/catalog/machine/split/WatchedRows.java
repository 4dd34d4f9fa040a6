package io.tallyhouse.catalog.machine.split;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows as a command sees them while a split is under way.
 *
 * @param watcher is given each key before it is written
 */
record WatchedRows(Rows shown, WritableRows rows, Consumer<byte[]> watcher) implements WritableRows {
    @Override
    public byte @Nullable [] get(byte[] key) {
        return shown.get(key);
    }

    @Override
    public <T extends MessageLite> @Nullable T get(byte[] key, Parser<T> parser) {
        return shown.get(key, parser);
    }

    @Override
    public Rows.Cursor scan(byte[] from, byte[] to) {
        return shown.scan(from, to);
    }

    /** Each create writes its tenant's row again as it was, which must not keep a split from ending. */
    @Override
    public void put(byte[] key, byte[] value) {
        if (!(RowOwner.of(key) instanceof RowOwner.Everyone) || !Arrays.equals(rows.get(key), value)) {
            watcher.accept(key);
        }
        rows.put(key, value);
    }

    @Override
    public void put(byte[] key, MessageLite value) {
        watcher.accept(key);
        rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        watcher.accept(key);
        rows.delete(key);
    }
}
