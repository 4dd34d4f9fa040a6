package io.tallyhouse.catalog.machine.split;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Censuses;
import io.tallyhouse.catalog.machine.rows.Rebuilds;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.Shares;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.Departure;
import io.tallyhouse.catalog.protocol.tables.Handover;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;

/** The parent's steps of a split. Each changes nothing unless its turn has come. */
record ParentSteps(Share.Builder share, LogPosition now, WritableRows rows) {
    /** The moving tables wait while the child copies this many more, which takes a page or two. */
    private static final long LONGEST_TAIL = 4_096;

    /** A split that nobody finishes must not fill the disk. It begins again later. */
    private static final long MOST_CHANGES = 20_000_000;

    /** If the driver dies, the writers wait no longer than this. */
    private static final long PACE_MS = 2_000;

    void begin(ShardSplit split) {
        if (!share.hasDeparture()
                && !share.hasArrival()
                && !share.hasDiscardFrom()
                && !Shares.hasGiven(share.build(), split.getChild())) {
            long attempt = Rebuilds.floor(Censuses.read(rows)).next(share.getLastAttempt());
            share.setLastAttempt(attempt)
                    .setDeparture(Departure.newBuilder().setSplit(split).setAttempt(attempt));
        }
    }

    /** From this command on, the tables' rows stand still here, and the child serves them once it has every change. */
    void handOver(Handover copied) {
        long changes = ChangedKeys.count(rows);
        if (isCopying(copied.getAttempt()) && changes - copied.getChanges() <= LONGEST_TAIL) {
            Census census = Censuses.read(rows);
            share.addGifts(share.getDeparture().getSplit()).setDiscardFrom(ByteString.EMPTY);
            share.getDepartureBuilder()
                    .setHandover(copied.toBuilder()
                            .setChanges(changes)
                            .setIndex(now.index())
                            .setLogTimeMs(now.logTimeMs())
                            .setWallTimeMs(now.wallTimeMs())
                            .setIdFloor(Rebuilds.floor(census).value())
                            .setWalkedForRules(census.getWalkedForRules()));
            if (ShardLevel.of(rows).has(Change.DATED_HANDOVERS)) {
                share.getDepartureBuilder()
                        .getHandoverBuilder()
                        .setIdFloorLogTimeMs(Rebuilds.floor(census).logTimeMs());
            }
        }
    }

    void allowChanges(long more) {
        if (isCopying(share.getDeparture().getAttempt())) {
            share.getDepartureBuilder()
                    .setMostChanges(ChangedKeys.count(rows) + more)
                    .setPacedUntilMs(now.logTimeMs() + PACE_MS);
        }
    }

    /** Whether a commit to this table must wait for the copying. */
    static boolean isAheadOfItsPace(Departure departure, Target table, LogPosition now, Rows rows) {
        return now.logTimeMs() < departure.getPacedUntilMs()
                && ShardSplits.covers(departure.getSplit(), Shares.hash(table))
                && ChangedKeys.count(rows) >= departure.getMostChanges();
    }

    /**
     * Takes word that a child serves.
     *
     * @param isSinceRebuild the child was asked after this shard's last rebuild, in which it may have forgotten the gift
     */
    void follow(ShardSplit gift, boolean isSinceRebuild) {
        Share before = share.build();
        boolean needsProof = ShardLevel.of(rows).has(Change.DISCARDS_ON_PROOF);
        if (Shares.hasGiven(before, gift.getChild())) {
            if (gift.getStage() == ShardSplit.Stage.DONE && Shares.keepsCopyFor(before, gift.getChild())) {
                end();
            }
        } else if (isSinceRebuild || !needsProof) {
            share.addGifts(gift);
            // An earlier child may yet need the rows that were handed over. All are discarded once that one has them.
            if (!needsProof || !before.getDeparture().hasHandover()) {
                end();
            }
        }
    }

    /** After a rebuild, the child may have rows that this shard never had. */
    void callOffCopying() {
        if (isCopying(share.getDeparture().getAttempt())) {
            end();
        }
    }

    static void callOffIfNeglected(Share share, WritableRows rows) {
        if (ChangedKeys.count(rows) > MOST_CHANGES) {
            ShardLevel.setShare(rows, share.toBuilder().clearDeparture().setDiscardFrom(ByteString.EMPTY));
        }
    }

    private void end() {
        share.clearDeparture().setDiscardFrom(ByteString.EMPTY);
    }

    private boolean isCopying(long attempt) {
        return share.hasDeparture()
                && share.getDeparture().getAttempt() == attempt
                && !share.getDeparture().hasHandover();
    }
}
