package io.tallyhouse.runtime.tombstones;

import static java.util.Arrays.compareUnsigned;

import io.tallyhouse.runtime.tombstones.DeadRuns.Run;
import org.jspecify.annotations.Nullable;

/** Reads the stretches between the known runs of tombstones, one at a time, and reports the runs that it finds in them. */
public final class LeapingCursor implements AutoCloseable {
    private final Tombstones.View view;
    private final SortedKeys stored;
    private final byte[] to;
    /** It is on a row, or else the cursor has ended. */
    private SortedKeys.@Nullable Range stretch;

    private byte[] stretchEnd;

    LeapingCursor(Tombstones.View view, SortedKeys stored, byte[] from, byte[] to) {
        this.view = view;
        this.stored = stored;
        this.to = to;
        this.stretchEnd = from;
        settle(from, 0);
    }

    public boolean valid() {
        return stretch != null;
    }

    /** A copy, since the key may become the edge of a run. */
    public byte[] key() {
        return onRow().key().clone();
    }

    public byte[] value() {
        return onRow().value();
    }

    public void next() {
        SortedKeys.Range rows = onRow();
        byte[] left = rows.key();
        rows.next();
        if (!rows.valid() || rows.skipped() > 0) {
            settle(DeadRuns.justAfter(left), rows.skipped());
        }
    }

    /** Moves forward to the first row at or after {@code key}. */
    public void seek(byte[] key) {
        SortedKeys.Range rows = stretch;
        if (rows == null || compareUnsigned(key, rows.key()) <= 0) {
            return;
        }
        byte[] target = key.clone();
        if (compareUnsigned(target, stretchEnd) < 0) {
            rows.seek(target);
            settle(target, rows.skipped());
        } else {
            close();
            stretchEnd = target;
            settle(target, 0);
        }
    }

    @Override
    public void close() {
        if (stretch != null) {
            stretch.close();
            stretch = null;
        }
    }

    /** Goes on until it is on a row or at the end. No row lies between {@code deadFrom} and where it stands. */
    private void settle(byte[] deadFrom, long alreadySkipped) {
        long skipped = alreadySkipped;
        int leaps = 0;
        while (stretch == null || !stretch.valid()) {
            close();
            if (compareUnsigned(stretchEnd, to) >= 0) {
                break;
            }
            DeadRuns runs = view.runs();
            Run run = runs.atOrAfter(stretchEnd);
            if (run != null && compareUnsigned(run.from, stretchEnd) <= 0) {
                runs.use(run);
                stretchEnd = run.to;
                leaps++;
            } else {
                byte[] start = stretchEnd;
                stretchEnd = run != null && compareUnsigned(run.from, to) < 0 ? run.from : to;
                stretch = stored.open(start, stretchEnd);
                skipped += stretch.skipped();
            }
        }
        view.count(skipped);
        if (skipped >= DeadRuns.LEAST_TOMBSTONES || leaps > 1) {
            view.learn(deadFrom, stretch == null ? to : stretch.key());
        }
    }

    private SortedKeys.Range onRow() {
        if (stretch == null) {
            throw new IllegalStateException("the cursor is past its last row");
        }
        return stretch;
    }
}
