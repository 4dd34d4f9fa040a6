package io.tallyhouse.replication.rows;

import io.tallyhouse.replication.Rows;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.runtime.tombstones.LeapingCursor;
import java.util.Arrays;

/** A cursor over both families in turn, which never shows the reserved keys. */
final class RocksCursor implements Rows.Cursor {
    private static final byte[] RESERVED = {(byte) 0xFF};
    private static final byte[] BULKY = {Rows.BULKY};

    private final byte[] end;
    private final RocksView view;
    private LeapingCursor rows;
    /** The range goes on in the second family. */
    private boolean bulkyAhead;

    RocksCursor(byte[] from, byte[] to, RocksView view) {
        this.end = isReserved(to) ? RESERVED : to.clone();
        this.view = view;
        this.bulkyAhead = Arrays.compareUnsigned(from, BULKY) < 0 && Arrays.compareUnsigned(end, BULKY) > 0;
        this.rows = view.scanFamily(from, bulkyAhead ? BULKY : end);
        enterBulkyIfDue(from);
    }

    static boolean isReserved(byte[] key) {
        return key.length > 0 && key[0] == RESERVED[0];
    }

    @Override
    public boolean valid() {
        return rows.valid();
    }

    @Override
    public byte[] key() {
        return rows.key();
    }

    @Override
    public byte[] value() {
        return rows.value();
    }

    @Override
    public void next() {
        Scheduler.giveWay();
        rows.next();
        enterBulkyIfDue(BULKY);
    }

    @Override
    public void seek(byte[] target) {
        rows.seek(target);
        enterBulkyIfDue(target);
    }

    @Override
    public void close() {
        bulkyAhead = false;
        rows.close();
        view.closed(this);
    }

    private void enterBulkyIfDue(byte[] from) {
        if (!rows.valid() && bulkyAhead) {
            bulkyAhead = false;
            rows = view.scanFamily(Arrays.compareUnsigned(from, BULKY) > 0 ? from : BULKY, end);
        }
    }
}
