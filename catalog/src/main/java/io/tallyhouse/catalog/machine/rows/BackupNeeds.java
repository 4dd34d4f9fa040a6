package io.tallyhouse.catalog.machine.rows;

import com.google.common.primitives.Longs;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import java.nio.ByteBuffer;

/**
 * Which objects the running backups of a shard may need: those that were not doomed when a hold began, and were known when
 * its checkpoint was taken. Both bounds are log indexes.
 *
 * @param doomedFrom zero for a hold from before level 6, which keeps everything
 */
public record BackupNeeds(long doomedFrom, long knownThrough) {
    public static final BackupNeeds NONE = new BackupNeeds(Long.MAX_VALUE, Long.MIN_VALUE);
    private static final BackupNeeds EVERYTHING = new BackupNeeds(0, Long.MIN_VALUE);

    /** Those of all holds together. It closes the cursor, which is over their rows. */
    public static BackupNeeds of(Rows.Cursor holds, LogPosition now) {
        BackupNeeds all = NONE;
        try (holds) {
            for (; holds.valid(); holds.next()) {
                if (Longs.fromByteArray(holds.value()) > now.logTimeMs()) {
                    BackupNeeds one = inRow(holds.value());
                    all = new BackupNeeds(
                            Math.min(all.doomedFrom, one.doomedFrom), Math.max(all.knownThrough, one.knownThrough));
                }
            }
        }
        return all;
    }

    /** A hold's row is the end of its lease, and from level 6 these two numbers. */
    public static BackupNeeds inRow(byte[] hold) {
        return hold.length == Long.BYTES
                ? EVERYTHING
                : new BackupNeeds(Key.longAt(hold, Long.BYTES), Key.longAt(hold, 2 * Long.BYTES));
    }

    public byte[] row(long endMs) {
        return keepsEverything()
                ? Longs.toByteArray(endMs)
                : ByteBuffer.allocate(3 * Long.BYTES)
                        .putLong(endMs)
                        .putLong(doomedFrom)
                        .putLong(knownThrough)
                        .array();
    }

    public static BackupNeeds ofNewHold(boolean isSelective, LogPosition now) {
        return isSelective ? new BackupNeeds(now.index(), Long.MAX_VALUE) : EVERYTHING;
    }

    /** The checkpoint has been taken, so it names nothing that becomes known from now on. */
    public BackupNeeds closedAt(LogPosition now) {
        return new BackupNeeds(doomedFrom, Math.min(knownThrough, now.index()));
    }

    public boolean keepsEverything() {
        return doomedFrom == 0;
    }
}
