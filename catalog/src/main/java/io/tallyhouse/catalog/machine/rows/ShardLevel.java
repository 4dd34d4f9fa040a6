package io.tallyhouse.catalog.machine.rows;

import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import org.jspecify.annotations.Nullable;

/**
 * The gate of the apply path. A shard rises to a level with the first command that was proposed at it, and never goes
 * back, though a node that has not yet heard of the upgrade may still send it commands of the old level.
 *
 * <p>The same row has the shard's {@link Share}, so that a request learns both with one read.
 */
public final class ShardLevel {
    private ShardLevel() {}

    public static Level of(Rows rows) {
        byte[] row = rows.get(key());
        return row == null ? Level.OLDEST : Level.of(row[0]);
    }

    /** Each state machine calls it before it applies a command. */
    public static Share follow(int rules, WritableRows rows) {
        Level proposedAt = Level.ofRules(rules);
        byte[] row = rows.get(key());
        if (proposedAt == Level.OLDEST || (row != null && !Level.of(row[0]).isBelow(proposedAt))) {
            return shareIn(row);
        }
        Share share = row == null ? firstShare(rows) : shareIn(row);
        write(rows, proposedAt, share);
        return share;
    }

    /** @param asker if it knows of splits, a shard that does not may have been rebuilt from before them */
    public static Share share(Rows rows, Level asker) {
        Census census = Censuses.read(rows);
        if (!census.getShared() && census.getIdFloor().isEmpty()) {
            return Share.getDefaultInstance();
        }
        byte[] row = rows.get(key());
        return row == null && asker.has(Change.SPLITS) ? firstShare(rows) : shareIn(row);
    }

    public static void setShare(WritableRows rows, Share.Builder share) {
        write(rows, of(rows), share.build());
        Census census = Censuses.read(rows);
        if (!census.getShared()) {
            Censuses.write(rows, census.toBuilder().setShared(true));
        }
    }

    /** For a rebuild. */
    static void doubtShare(WritableRows rows, long floor) {
        if (of(rows).has(Change.SPLITS)) {
            setShare(rows, shareIn(rows.get(key())).toBuilder().setDoubtedFloor(floor));
        }
    }

    private static Share firstShare(Rows rows) {
        return Share.newBuilder()
                .setDoubtedFloor(Rebuilds.floor(Censuses.read(rows)).value())
                .build();
    }

    private static Share shareIn(byte @Nullable [] row) {
        return row == null || row.length == 1
                ? Share.getDefaultInstance()
                : StoredMessages.parse(Share.parser(), Key.tail(row, 1));
    }

    private static void write(WritableRows rows, Level level, Share share) {
        rows.put(
                key(),
                new Key().addByte(level.number()).add(share.toByteArray()).bytes());
    }

    public static byte[] key() {
        return ShardRowKind.LEVEL.key().bytes();
    }
}
