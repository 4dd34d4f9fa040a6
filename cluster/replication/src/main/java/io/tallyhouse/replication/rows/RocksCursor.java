package io.tallyhouse.replication.rows;

import io.tallyhouse.replication.Rows;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.Arrays;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A cursor whose end is known to RocksDB, which therefore never walks the tombstones beyond it. */
final class RocksCursor implements Rows.Cursor {
    private static final byte[] RESERVED = {(byte) 0xFF};
    private static final byte[] BULKY = {Rows.BULKY};
    private static final byte[] NOTHING = {};

    private final byte[] end;
    private final Slice bound;
    private final ReadOptions options;

    private final RocksView view;
    private RocksIterator iterator;

    /** The range goes on in the second family. */
    private boolean bulkyAhead;

    private boolean valid;
    private byte[] key = NOTHING;
    private byte[] value = NOTHING;

    RocksCursor(byte[] from, byte[] to, ReadOptions base, RocksView view) {
        this.end = isReserved(to) ? RESERVED : to.clone();
        this.bound = new Slice(end);
        this.options = new ReadOptions(base).setIterateUpperBound(bound);
        this.iterator = view.iterate(from, options);
        this.bulkyAhead = Arrays.compareUnsigned(from, BULKY) < 0 && Arrays.compareUnsigned(end, BULKY) > 0;
        this.view = view;
    }

    static boolean isReserved(byte[] key) {
        return key.length > 0 && key[0] == RESERVED[0];
    }

    void start(byte[] from) {
        iterator.seek(from);
        load();
        enterBulkyIfDue(from);
    }

    @Override
    public boolean valid() {
        return valid;
    }

    @Override
    public byte[] key() {
        checkValid();
        return key;
    }

    @Override
    public byte[] value() {
        checkValid();
        return value;
    }

    @Override
    public void next() {
        checkValid();
        Scheduler.giveWay();
        iterator.next();
        load();
        enterBulkyIfDue(BULKY);
    }

    @Override
    public void seek(byte[] target) {
        if (valid && Arrays.compareUnsigned(target, key) > 0) {
            start(target);
        }
    }

    @Override
    public void close() {
        valid = false;
        iterator.close();
        options.close();
        bound.close();
        view.closed(this);
    }

    private void enterBulkyIfDue(byte[] from) {
        if (!valid && bulkyAhead) {
            bulkyAhead = false;
            iterator.close();
            iterator = view.iterate(BULKY, options);
            start(from);
        }
    }

    /** Copies the row at once, because a write to the batch under the iterator may move it. */
    private void load() {
        valid = iterator.isValid();
        if (valid) {
            key = iterator.key();
            value = iterator.value();
            valid = Arrays.compareUnsigned(key, end) < 0;
            return;
        }
        try {
            iterator.status();
        } catch (RocksDBException problem) {
            throw view.failed(problem);
        }
    }

    private void checkValid() {
        if (!valid) {
            throw new IllegalStateException("the cursor is past its last row");
        }
    }
}
