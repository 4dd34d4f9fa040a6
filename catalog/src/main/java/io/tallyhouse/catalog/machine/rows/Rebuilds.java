package io.tallyhouse.catalog.machine.rows;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.IdGap;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.replication.IdFloor;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.List;

/**
 * Moves each table's counters past all that lost commands could have issued. A rebuild writes one row for the shard.
 * Every request then sees a table as moved, and the first command that changes it stores it so.
 */
public final class Rebuilds {

    private Rebuilds() {}

    public static void record(Duration gap, LogPosition now, WritableRows rows) {
        Census census = Censuses.read(rows);
        IdFloor raised = floor(census).raised(gap, now);
        Censuses.write(rows, census.toBuilder().setIdFloor(ByteString.copyFrom(raised.toBytes())));
        ShardLevel.doubtShare(rows, raised.value());
    }

    public static IdFloor floor(Census census) {
        return IdFloor.of(census.getIdFloor().toByteArray());
    }

    /** A table whose drop a rebuild lost will be dropped again, so it must take no commit and show nothing meanwhile. */
    public static void requireConfirmed(TableRows table, long confirmedFloor) {
        long floor = table.lastRebuild.value();
        if (table.row.getConfirmedFloor() != floor && table.follows(CommandRules.RELEASE_0_4)) {
            if (confirmedFloor != floor) {
                throw TryAgain.afterConfirming(floor);
            }
            table.row.setConfirmedFloor(floor);
        }
    }

    public static void movePast(long floor, TableRow.Builder row) {
        if (row.getIdFloor() == floor) {
            return;
        }
        if (!row.hasHead()) {
            // The id of a new table has never been used.
            row.setIdFloor(floor).setConfirmedFloor(floor);
            return;
        }
        row.setLastPinNumber(Math.max(row.getLastPinNumber(), floor));
        // A commit that is landing has written its ids, and held the same ones in the lost commands.
        if (row.getLandingStage() == 0) {
            skipIds(floor, row);
            row.setIdFloor(floor);
        }
    }

    /** Makes the table's next snapshot and definition follow this id. */
    public static void skipIds(long through, TableRow.Builder row) {
        Head.Builder head = row.getHeadBuilder();
        if (row.getStoredDefinitionVersion() == 0) {
            row.setStoredDefinitionVersion(head.getDefinitionVersion());
        }
        List<IdGap> gaps =
                IdLine.of(head).skipping(head.getSnapshotId(), through).gaps();
        // Clients and caches know a version by its number, and must learn of the gap.
        head.clearGaps().addAllGaps(gaps).setDefinitionVersion(through).setMetadataVersion(through);
    }
}
