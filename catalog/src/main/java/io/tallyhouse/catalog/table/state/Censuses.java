package io.tallyhouse.catalog.table.state;

import io.tallyhouse.catalog.table.proto.Census;
import io.tallyhouse.catalog.table.proto.TableRow;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.Objects;

/** The shard's one row of counts. Each table's share follows from its {@code TableRow} alone. */
final class Censuses {
    private Censuses() {}

    static Census read(Rows rows) {
        return Objects.requireNonNullElse(Messages.read(rows, key(), Census.parser()), Census.getDefaultInstance());
    }

    static void adjust(WritableRows rows, TableRow before, TableRow after) {
        Census.Builder census = read(rows).toBuilder();
        add(census, before, -1);
        add(census, after, 1);
        rows.put(key(), census.build().toByteArray());
    }

    private static void add(Census.Builder census, TableRow table, int sign) {
        if (!table.hasHead()) {
            return;
        }
        Head head = table.getHead();
        long firstStored = Math.max(1, table.getPurgedBelow());
        long firstRetained = table.hasTombstone() ? head.getSnapshotId() + 1 : Math.max(1, head.getFloor());
        int dropped = table.hasTombstone() ? sign : 0;
        int present = sign - dropped;
        long files = head.getTotals().getDataFiles() + head.getTotals().getDeleteFiles();
        census.setTables(census.getTables() + present)
                .setDroppedTables(census.getDroppedTables() + dropped)
                .setLiveFiles(census.getLiveFiles() + present * files)
                .setRetainedSnapshots(census.getRetainedSnapshots() + sign * (head.getSnapshotId() + 1 - firstRetained))
                .setExpiredSnapshots(census.getExpiredSnapshots() + sign * (firstRetained - firstStored))
                .setHeldSnapshots(census.getHeldSnapshots() + sign * table.getHeldSnapshots())
                .setRemovedFiles(census.getRemovedFiles() + sign * table.getRemovedFiles())
                .setDoomedObjects(census.getDoomedObjects() + sign * table.getDoomedObjects());
    }

    /** Rows of the whole shard belong to tenant 0. */
    private static byte[] key() {
        return new Key().addInt(0).addByte(0).bytes();
    }
}
