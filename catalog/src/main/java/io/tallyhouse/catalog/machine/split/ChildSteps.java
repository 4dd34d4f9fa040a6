package io.tallyhouse.catalog.machine.split;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Censuses;
import io.tallyhouse.catalog.machine.rows.Rebuilds;
import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import io.tallyhouse.catalog.protocol.tables.Arrival;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.CopiedRows;
import io.tallyhouse.catalog.protocol.tables.CopyPosition;
import io.tallyhouse.catalog.protocol.tables.Handover;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.replication.IdFloor;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;

/**
 * The child's steps of a split. Each changes nothing unless its turn has come.
 *
 * @param now the shard's own, since its shifts are set only when it begins to serve
 */
record ChildSteps(Share.Builder share, LogPosition now, WritableRows rows) {
    /** Above every real attempt. */
    private static final long GIVEN_UP = Long.MAX_VALUE;

    private static final int DISCARDED_ROWS = 1_024;

    /** A later attempt throws away what an earlier one has brought. */
    void adopt(ShardSplit split, long attempt) {
        if (!share.hasOrigin()) {
            Census census = Censuses.read(rows);
            if (census.getTables() + census.getDroppedTables() > 0 || share.getGiftsCount() > 0) {
                throw Failure.CONFLICT.because("shard %d has tables of its own".formatted(split.getChild()));
            }
            share.setOrigin(split).setArrival(Arrival.newBuilder().setAttempt(attempt));
        } else if (share.hasArrival() && attempt > share.getArrival().getAttempt()) {
            share.setArrival(Arrival.newBuilder().setAttempt(attempt)).setDiscardFrom(ByteString.EMPTY);
        }
    }

    void fill(CopiedRows page) {
        if (!isAt(page.getAttempt(), page.getFrom())) {
            return;
        }
        for (CopiedRows.Row row : page.getRowsList()) {
            byte[] value = row.hasValue() ? row.getValue().toByteArray() : null;
            if (row.getOffset() > 0) {
                value = Bytes.concat(requireNonNull(rows.get(partialRow())), requireNonNull(value));
            }
            if (row.getMore()) {
                rows.put(partialRow(), requireNonNull(value));
            } else {
                DerivedRows.replace(rows, row.getKey().toByteArray(), value);
            }
        }
        share.getArrivalBuilder().setCopied(page.getNext());
    }

    void serve(Handover handover) {
        CopyPosition whole = CopyPosition.newBuilder()
                .setScanned(true)
                .setChange(handover.getChanges())
                .build();
        if (!isAt(handover.getAttempt(), whole)) {
            return;
        }
        rows.delete(partialRow());
        share.clearArrival()
                .setIndexShift(handover.getIndex() + 1 - now.index())
                .setLogTimeShiftMs(handover.getLogTimeMs() - now.logTimeMs())
                .setLeastWallTimeMs(handover.getWallTimeMs())
                .clearDoubtedFloor();
        Census.Builder census = Censuses.read(rows).toBuilder().setWalkedForRules(handover.getWalkedForRules());
        long ownFloor = Rebuilds.floor(census.build()).value();
        long floor = Math.max(ownFloor, handover.getIdFloor());
        if (floor != 0) {
            long floorSetAtMs =
                    handover.hasIdFloorLogTimeMs() ? handover.getIdFloorLogTimeMs() : handover.getLogTimeMs();
            census.setIdFloor(ByteString.copyFrom(new IdFloor(floor, floorSetAtMs).toBytes()));
        }
        Censuses.write(rows, census);
        if (ownFloor != 0) {
            // This shard was rebuilt, and may have served the tables once before.
            Rebuilds.record(Duration.ZERO, ShareGate.shifted(share, now), rows);
            share.setDoubtedFloor(Rebuilds.floor(Censuses.read(rows)).value());
        }
    }

    /**
     * Takes the map's word for where the shard came from. If that split is done and the shard does not serve, it was rebuilt
     * from a copy that had only some of the rows, and the parent has none. It goes on without tables, in several steps.
     */
    void follow(ShardSplit origin) {
        boolean isDone = origin.getStage() == ShardSplit.Stage.DONE;
        adopt(origin, isDone ? GIVEN_UP : 0);
        if (share.hasArrival() && isDone) {
            Leftovers.discard(share, DISCARDED_ROWS, rows);
            if (!share.hasDiscardFrom()) {
                share.clearArrival();
            }
        }
    }

    private boolean isAt(long attempt, CopyPosition position) {
        return share.hasArrival()
                && !share.hasDiscardFrom()
                && share.getArrival().getAttempt() == attempt
                && share.getArrival().getCopied().equals(position);
    }

    private static byte[] partialRow() {
        return ShardRowKind.PARTIAL_ROW.key().bytes();
    }
}
