package io.tallyhouse.catalog.machine.files;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.tables.Emptying;
import io.tallyhouse.replication.Rows;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The chunks that may have changes in a range of snapshots, by their {@linkplain ChangeCursor.Change positions}. */
final class ChangeIndex implements AutoCloseable {
    /** @param snapshot what comes before each row's own part of its position */
    @SuppressWarnings("ArrayRecordComponent")
    private record Stretch(byte[] snapshot, Key from, Key through) {}

    private final TableView table;
    private final Queue<Stretch> stretches = new ArrayDeque<>();
    private Rows.@Nullable Cursor rows;
    private byte[] snapshot = TableRows.NO_VALUE;

    private ChangeIndex(TableView table) {
        this.table = table;
    }

    static ChangeIndex ofAdditions(TableView table, byte[] from, long through) {
        ChangeIndex index = new ChangeIndex(table);
        index.add(TableRows.NO_VALUE, RowKind.ADDITION, from, through);
        return index;
    }

    /** An emptying's own rows are not all there until it is marked, so all the older chunks stand in for them. */
    static ChangeIndex ofRemovals(TableView table, byte[] from, long through) {
        ChangeIndex index = new ChangeIndex(table);
        byte[] next = from;
        for (Emptying emptying : table.row.getEmptyingsList()) {
            long snapshotId = emptying.getSnapshotId();
            long nextId = Longs.fromByteArray(next);
            if (nextId <= snapshotId && snapshotId <= through) {
                if (nextId < snapshotId) {
                    index.add(TableRows.NO_VALUE, RowKind.REMOVAL, next, snapshotId - 1);
                }
                index.add(
                        Longs.toByteArray(snapshotId),
                        RowKind.ADDITION,
                        nextId < snapshotId ? TableRows.NO_VALUE : Key.tail(next, Long.BYTES),
                        emptying.getAddedThrough() + Chunk.SPAN);
                next = Longs.toByteArray(snapshotId + 1);
            }
        }
        index.add(TableRows.NO_VALUE, RowKind.REMOVAL, next, through);
        return index;
    }

    /** The cursor on the next chunk's row, whose value is that chunk's key. Null at the end. */
    Rows.@Nullable Cursor current() {
        while (rows == null || !rows.valid()) {
            close();
            Stretch stretch = stretches.poll();
            if (stretch == null) {
                return null;
            }
            snapshot = stretch.snapshot();
            rows = table.scan(stretch.from().bytes(), stretch.through().end());
        }
        return rows;
    }

    byte[] positionOf(Rows.Cursor current) {
        return new Key()
                .add(snapshot)
                .add(Key.tail(current.key(), Key.TABLE_PREFIX_BYTES))
                .bytes();
    }

    @Override
    public void close() {
        if (rows != null) {
            rows.close();
            rows = null;
        }
    }

    private void add(byte[] ofSnapshot, RowKind kind, byte[] from, long through) {
        stretches.add(new Stretch(
                ofSnapshot, table.key(kind).add(from), table.key(kind).addLong(through)));
    }
}
