package io.tallyhouse.catalog.client.shard;

import io.tallyhouse.catalog.protocol.Shares;
import io.tallyhouse.catalog.protocol.tables.Arrival;
import io.tallyhouse.catalog.protocol.tables.CopyPosition;
import io.tallyhouse.catalog.protocol.tables.Departure;
import io.tallyhouse.catalog.protocol.tables.Handover;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.catalog.protocol.tables.SplitStep;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.upgrade.Change;

/**
 * Takes a split through its steps. It keeps nothing between two calls, since the two shards know how far they have come, and
 * it is safe on several nodes at once.
 */
public record SplitDriver(ShardClient shards) {
    private static final int DISCARDED_ROWS = 256;

    /** Each round is a page for the child. A driver that has done this many looks at both shards again. */
    private static final int ROUNDS = 64;

    /** Does some of the work, and returns whether the child serves. Call it again after any failure. */
    public boolean advance(ShardSplit split) {
        Share parent = shards.share(split.getParent());
        Share child = shards.share(split.getChild());
        if (Shares.serves(child)) {
            // Unless another driver has come between the two reads, such a child has rows from elsewhere.
            if (!Shares.hasGiven(parent, split.getChild())
                    && !Shares.hasGiven(shards.share(split.getParent()), split.getChild())) {
                throw Failure.CONFLICT.because("shard %d serves tables that shard %d never handed over"
                        .formatted(split.getChild(), split.getParent()));
            }
            return true;
        }
        if (!Shares.keepsCopyFor(parent, split.getChild())) {
            if (Shares.hasGiven(parent, split.getChild())) {
                // The parent has let go of its copy, so the child has served, and a rebuild has taken it back.
                return true;
            }
            if (Shares.canDiscard(parent)) {
                discard(split.getParent());
            } else {
                SplitMilestone.FOUNDED.log(split);
                take(split.getParent(), step().setDepart(split));
                SplitMilestone.NOTING.log(split);
            }
        } else if (child.getArrival().getAttempt() != parent.getDeparture().getAttempt()) {
            take(
                    split.getChild(),
                    step().setAdopt(SplitStep.Adopt.newBuilder()
                            .setSplit(split)
                            .setAttempt(parent.getDeparture().getAttempt())));
        } else if (Shares.canDiscard(child)) {
            discard(split.getChild());
        } else {
            return copy(split, child.getArrival());
        }
        return false;
    }

    public boolean hasBegun(ShardSplit split) {
        Share parent = shards.share(split.getParent());
        return Shares.hasGiven(parent, split.getChild()) || Shares.keepsCopyFor(parent, split.getChild());
    }

    /** Lets the parent delete its copy. Call it once the child serves, and before the map says that the split is done. */
    public void release(ShardSplit split) {
        take(
                split.getParent(),
                step().setFollow(SplitStep.Follow.newBuilder()
                        .addGifts(split.toBuilder().setStage(ShardSplit.Stage.DONE))));
        SplitMilestone.RELEASED.log(split);
    }

    /** One small step. False once nothing is left to delete. */
    public boolean discard(int shard) {
        return Shares.canDiscard(take(shard, discarding()));
    }

    private boolean copy(ShardSplit split, Arrival start) {
        Arrival arrival = start;

        for (int round = 0; round < ROUNDS; round++) {
            TableReply read = shards.read(
                    ShardClient.query(ShardClient.wholeShard(split.getParent())).setCopyAfter(arrival));
            if (!read.hasCopied()) {
                return false;
            }
            Share child = take(split.getChild(), step().setFill(read.getCopied()));
            if (!child.hasArrival()
                    || !child.getArrival().getCopied().equals(read.getCopied().getNext())) {
                return Shares.serves(child);
            } else if (child.getArrival().getAttempt() != start.getAttempt()) {
                return false;
            }
            long copiedChanges = child.getArrival().getCopied().getChange()
                    - arrival.getCopied().getChange();
            if (arrival.getCopied().equals(CopyPosition.getDefaultInstance())) {
                SplitMilestone.FILLING.log(split);
            }
            arrival = child.getArrival();
            Departure departure = read.getShare().getDeparture();
            if (read.getCopied().getCaughtUp() && departure.hasHandover()) {
                return serve(split, departure.getHandover());
            } else if (read.getCopied().getCaughtUp()) {
                if (!handOver(split, arrival)) {
                    allowChanges(split, 0);
                }
            } else if (copiedChanges > 0 && !departure.hasHandover()) {
                allowChanges(split, copiedChanges / 2);
            }
        }
        return false;
    }

    /** Writers that make fewer changes than a round copies cannot keep the split from ending. */
    private void allowChanges(ShardSplit split, long more) {
        if (shards.has(Change.PACED_SPLITS)) {
            take(split.getParent(), step().setAllowChanges(more));
        }
    }

    private boolean handOver(ShardSplit split, Arrival arrival) {
        SplitMilestone.CAUGHT_UP.log(split);
        Handover.Builder copied = Handover.newBuilder()
                .setAttempt(arrival.getAttempt())
                .setChanges(arrival.getCopied().getChange());
        boolean given = Shares.hasGiven(take(split.getParent(), step().setHandOver(copied)), split.getChild());
        if (given) {
            SplitMilestone.HANDED_OVER.log(split);
        }
        return given;
    }

    private boolean serve(ShardSplit split, Handover handover) {
        SplitMilestone.LAST_CHANGES.log(split);
        boolean serves = Shares.serves(take(split.getChild(), step().setServe(handover)));
        if (serves) {
            SplitMilestone.SERVING.log(split);
        }
        return serves;
    }

    private Share take(int shard, SplitStep.Builder step) {
        return shards.take(shard, step);
    }

    private static SplitStep.Builder discarding() {
        return step().setDiscardRows(DISCARDED_ROWS);
    }

    private static SplitStep.Builder step() {
        return SplitStep.newBuilder();
    }
}
