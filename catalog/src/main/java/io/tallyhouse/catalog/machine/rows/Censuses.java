package io.tallyhouse.catalog.machine.rows;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The shard's one row of counts. Each table's share follows from its {@code TableRow} alone. */
public final class Censuses {
    private Censuses() {}

    public static Census read(Rows rows) {
        if (rows instanceof Known known) {
            return known.census();
        }
        return Objects.requireNonNullElse(rows.get(key(), Census.parser()), Census.getDefaultInstance());
    }

    /** For a query that has read the row, and whose later steps would read it again. */
    public static Rows knowing(Census census, Rows rows) {
        return new Known(census, rows);
    }

    public static void adjust(WritableRows rows, Census stored, TableRow before, TableRow after) {
        Census.Builder census = stored.toBuilder();
        add(census, before, -1);
        add(census, after, 1);
        write(rows, census);
    }

    public static void write(WritableRows rows, Census.Builder census) {
        rows.put(key(), census.build());
    }

    private static void add(Census.Builder census, TableRow table, int sign) {
        if (!table.hasHead()) {
            return;
        }
        Head head = table.getHead();
        IdLine ids = IdLine.of(head);
        long made = ids.position(head.getSnapshotId());
        long purged = ids.position(Math.max(0, table.getPurgedBelow() - 1));
        long expired = table.hasTombstone() ? made : ids.position(Math.max(0, head.getFloor() - 1));
        int dropped = table.hasTombstone() ? sign : 0;
        int present = sign - dropped;
        long files = head.getTotals().getDataFiles() + head.getTotals().getDeleteFiles();
        census.setTables(census.getTables() + present)
                .setDroppedTables(census.getDroppedTables() + dropped)
                .setLiveFiles(census.getLiveFiles() + present * files)
                .setRetainedSnapshots(census.getRetainedSnapshots() + sign * (made - expired))
                .setExpiredSnapshots(census.getExpiredSnapshots() + sign * (expired - purged))
                .setHeldSnapshots(census.getHeldSnapshots() + sign * table.getHeldSnapshots())
                .setRemovedFiles(census.getRemovedFiles() + sign * table.getRemovedFiles())
                .setDoomedObjects(census.getDoomedObjects() + sign * table.getDoomedObjects())
                .setBufferedBytes(
                        census.getBufferedBytes() + sign * table.getBuffer().getBytes());
    }

    private record Known(Census census, Rows rows) implements Rows {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return rows.get(key);
        }

        @Override
        public Cursor scan(byte[] from, byte[] to) {
            return rows.scan(from, to);
        }

        @Override
        public <T extends MessageLite> @Nullable T get(byte[] key, Parser<T> parser) {
            return rows.get(key, parser);
        }
    }

    private static byte[] key() {
        return ShardRowKind.CENSUS.key().bytes();
    }
}
