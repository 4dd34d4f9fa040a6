package io.tallyhouse.catalog.machine.files;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.replication.Rows;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Walks the files that a range of snapshots added or removed, in order, wherever they are stored. */
public final class ChangeCursor implements AutoCloseable {
    /** @param position for a removal the snapshot that made it, and then the file's {@link EntryKeys#origin origin} */
    @SuppressWarnings("ArrayRecordComponent")
    public record Change(byte[] position, StoredEntry entry) {}

    private final TableView table;
    private final boolean added;
    private final byte[] from;
    private final long through;

    /** How far after a change's snapshot the index may list its chunk, or its run may lie. */
    private final long reach;

    private final Rows.@Nullable Cursor index;
    private final Rows.@Nullable Cursor runs;
    private final Queue<Change> ahead =
            new PriorityQueue<>(Comparator.comparing(Change::position, Arrays::compareUnsigned));

    /** Once the index has been read up to this position, its other chunks have only later changes. */
    private byte[] readThrough = new byte[Long.BYTES];

    private boolean openChunkIsRead;

    /** @param from a position, or at least its snapshot */
    public ChangeCursor(TableView table, ChangeScan.Direction direction, byte[] from, long through) {
        this.table = table;
        this.added = direction == ChangeScan.Direction.ADDED;
        this.from = from;
        this.through = through;
        this.reach = added ? Math.max(Chunk.SPAN, Tail.SPAN) : 0;
        long first = Longs.fromByteArray(from);
        RowKind kind = added ? RowKind.ADDITION : RowKind.REMOVAL;
        index = table.openChunk.covers(first)
                ? null
                : table.scan(
                        table.key(kind).add(from).bytes(),
                        table.key(kind).addLong(through + reach).end());
        runs = table.row.getLastRun() < first ? null : Runs.scan(table, first, through + reach);
        if (added) {
            Tail.read(table, first, through).forEach(this::offer);
        }
    }

    /** Null at the end. */
    public @Nullable Change next() {
        for (; index != null && index.valid() && mayComeFirst(index); index.next()) {
            readChunk(index);
        }
        for (; runs != null && runs.valid() && mayComeFirst(Runs.removedSnapshot(runs)); runs.next()) {
            Runs.at(table, runs).addedThrough(through).forEach(this::offer);
        }
        // Its files are newer than all others.
        if (ahead.isEmpty() && added && !openChunkIsRead) {
            openChunkIsRead = true;
            table.openChunk.entries(Longs.fromByteArray(from), through).forEach(this::offer);
        }
        return ahead.poll();
    }

    @Override
    public void close() {
        Stream.of(index, runs).filter(Objects::nonNull).forEach(Rows.Cursor::close);
    }

    private boolean mayComeFirst(Rows.Cursor indexed) {
        if (Arrays.compareUnsigned(Key.tail(indexed.key(), Key.TABLE_PREFIX_BYTES), readThrough) <= 0) {
            return true;
        }
        Change first = ahead.peek();
        return first == null
                ? Longs.fromByteArray(readThrough) <= through
                : Arrays.compareUnsigned(first.position(), readThrough) > 0;
    }

    private boolean mayComeFirst(long run) {
        Change first = ahead.peek();
        return first == null || run - reach <= Longs.fromByteArray(first.position());
    }

    private void readChunk(Rows.Cursor indexed) {
        long snapshotId = Key.longAt(indexed.key(), Key.TABLE_PREFIX_BYTES);
        Chunk chunk = table.chunks.require(indexed.value(), added ? RowKind.LIVE : RowKind.REMOVED);
        (added ? chunk.entries() : chunk.removedBy(snapshotId)).forEach(this::offer);
        readThrough = position(snapshotId, chunk.interleavedThrough());
    }

    private void offer(StoredEntry entry) {
        byte[] position = position(entry.removedSnapshot(), EntryKeys.origin(entry.key()));
        if (Arrays.compareUnsigned(position, from) >= 0 && Longs.fromByteArray(position) <= through) {
            ahead.add(new Change(position, entry));
        }
    }

    private byte[] position(long removedSnapshot, byte[] origin) {
        return added ? origin : new Key().addLong(removedSnapshot).add(origin).bytes();
    }
}
