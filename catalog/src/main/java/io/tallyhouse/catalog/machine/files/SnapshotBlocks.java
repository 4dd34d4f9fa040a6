package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.SnapshotBlock;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How snapshots are stored. A row is one {@code SnapshotRow}, or a {@code SnapshotBlock} of those that end with the id in its
 * key. A block of several ends on a multiple of {@link #SIZE} less one, so two gets find any snapshot.
 */
public final class SnapshotBlocks {
    private static final int SIZE = 16;

    /** Snapshots with long summaries stay apart, so that reading one does not read much more. */
    private static final int MAX_BYTES = 32 << 10;

    /** The encoded snapshots of one row, whose ids are consecutive. */
    public record Stretch(long firstId, List<ByteString> snapshots) {
        public long lastId() {
            return firstId + snapshots.size() - 1;
        }

        public SnapshotRow parse(long snapshotId) {
            return StoredMessages.parse(SnapshotRow.parser(), snapshots.get((int) (snapshotId - firstId)));
        }

        public ByteString encodedSnapshot(long snapshotId) {
            return StoredMessages.field(snapshots.get((int) (snapshotId - firstId)), SnapshotRow.SNAPSHOT_FIELD_NUMBER);
        }

        /** The part within {@code [from, through]}, which may be empty. */
        public Stretch within(long from, long through) {
            int start = Math.clamp(from - firstId, 0, snapshots.size());
            int end = Math.clamp(through - firstId + 1, start, snapshots.size());
            return new Stretch(firstId + start, snapshots.subList(start, end));
        }
    }

    private SnapshotBlocks() {}

    public static Key key(TableView table, long snapshotId) {
        return table.key(RowKind.SNAPSHOT).addLong(snapshotId);
    }

    /** The id in the key of the last row that can hold this snapshot. */
    public static long blockEnd(long snapshotId) {
        return snapshotId | (SIZE - 1);
    }

    /** Over the rows whose keys have these ids. */
    public static Rows.Cursor scan(TableView table, long from, long through) {
        return table.scan(key(table, from).bytes(), key(table, through).end());
    }

    public static Stretch at(Rows.Cursor rows) {
        return stretch(Key.longAt(rows.key(), Key.TABLE_PREFIX_BYTES), rows.value());
    }

    public static SnapshotBlock decode(byte[] value) {
        ByteString encoded = UnsafeByteOperations.unsafeWrap(value);
        return StoredMessages.firstField(encoded) == SnapshotBlock.SNAPSHOTS_FIELD_NUMBER
                ? StoredMessages.parseInPlace(SnapshotBlock.parser(), encoded)
                : SnapshotBlock.newBuilder().addSnapshots(encoded).build();
    }

    public static SnapshotRow require(TableView table, long snapshotId) {
        Stretch block = findPacked(table, snapshotId);
        if (block == null) {
            byte[] own = table.get(key(table, snapshotId));
            block = stretch(snapshotId, Objects.requireNonNull(own, () -> "table " + table.id + " lacks a snapshot"));
        }
        return block.parse(snapshotId);
    }

    /** The row that ends this snapshot's block, if it holds the snapshot. */
    public static @Nullable Stretch findPacked(TableView table, long snapshotId) {
        long end = blockEnd(snapshotId);
        byte[] value =
                (end > table.head().getSnapshotId() || table.openChunk.covers(end)) ? null : table.get(key(table, end));
        Stretch block = value == null ? null : stretch(end, value);
        return (block != null && block.firstId() <= snapshotId) ? block : null;
    }

    /** Makes the row of the stretch's last snapshot hold just the stretch. */
    public static void put(TableEdit table, Stretch stretch) {
        table.put(
                key(table, stretch.lastId()),
                stretch.snapshots().size() == 1
                        ? stretch.snapshots().getFirst().toByteArray()
                        : SnapshotBlock.newBuilder()
                                .addAllSnapshots(stretch.snapshots())
                                .build()
                                .toByteArray());
    }

    /**
     * Stores the table's newest snapshots, in blocks where they complete one.
     *
     * @param hadRows whether each has a row of the open chunk, which this replaces
     */
    public static void pack(TableEdit table, long firstId, List<ByteString> snapshots, boolean hadRows) {
        Stretch all = new Stretch(firstId, snapshots);
        Stretch kept = all.within(table.row.getPurgedBelow(), all.lastId());
        deleteRows(table, firstId, kept.firstId());
        for (long from = kept.firstId(); from <= kept.lastId(); from = blockEnd(from) + 1) {
            Stretch part = kept.within(from, blockEnd(from));
            Stretch block = part.lastId() == blockEnd(from) ? withEarlier(table, part) : null;
            if (block != null
                    && block.snapshots().stream().mapToInt(ByteString::size).sum() <= MAX_BYTES) {
                deleteRows(table, block.firstId(), hadRows ? block.lastId() : from);
                put(table, block);
            } else {
                LongStream.rangeClosed(from, part.lastId()).forEach(id -> put(table, part.within(id, id)));
            }
        }
    }

    /** Adds the snapshots of the same block that lead up to these. Each has had a row of its own until now. */
    private static Stretch withEarlier(TableView table, Stretch end) {
        long blockStart = end.lastId() - SIZE + 1;
        if (end.firstId() == blockStart) {
            return end;
        }
        List<ByteString> snapshots = new ArrayList<>(end.snapshots());
        long firstId = end.firstId();
        for (ScannedRow row : table.take(
                        key(table, blockStart).bytes(), key(table, firstId).bytes(), SIZE)
                .reversed()) {
            if (row.number() == firstId - 1) {
                snapshots.addFirst(UnsafeByteOperations.unsafeWrap(row.value()));
                firstId--;
            }
        }
        return new Stretch(firstId, snapshots);
    }

    private static void deleteRows(TableEdit table, long from, long until) {
        LongStream.range(from, until).forEach(id -> table.delete(key(table, id)));
    }

    private static Stretch stretch(long rowId, byte[] value) {
        List<ByteString> snapshots = decode(value).getSnapshotsList();
        return new Stretch(rowId - snapshots.size() + 1, snapshots);
    }
}
