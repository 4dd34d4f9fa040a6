package io.tallyhouse.catalog.machine.files;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.replication.Rows;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Walks the files that a range of snapshots added or removed, in order, wherever they are stored. */
public final class ChangeCursor implements AutoCloseable {
    /** @param position for a removal the snapshot that made it, and then the file's {@link EntryKeys#origin origin} */
    @SuppressWarnings("ArrayRecordComponent")
    public record Change(byte[] position, StoredEntry entry) {}

    /** The index of an unmarked emptying also lists the chunks that had gone before it. */
    private static final int MOST_FRUITLESS_CHUNKS = 512;

    private final TableView table;
    private final boolean added;
    private final byte[] from;
    private final long through;

    /** How far after a change's snapshot the index may list its chunk, or its run may lie. */
    private final long reach;

    private final boolean hasIndex;
    private final ChangeIndex index;
    private final Rows.@Nullable Cursor runs;
    private final Queue<Change> ahead =
            new PriorityQueue<>(Comparator.comparing(Change::position, Arrays::compareUnsigned));

    /** Once the index has been read up to this position, its other chunks have only later changes. */
    private byte[] readThrough = new byte[Long.BYTES];

    private boolean openChunkIsRead;
    private int fruitlessChunks;
    private byte @Nullable [] pausedAt;

    /** @param from a position, or at least its snapshot */
    public ChangeCursor(TableView table, ChangeScan.Direction direction, byte[] from, long through) {
        this.table = table;
        this.added = direction == ChangeScan.Direction.ADDED;
        this.from = from;
        this.through = through;
        this.reach = added ? Math.max(Chunk.SPAN, Tail.SPAN) : 0;
        long first = Longs.fromByteArray(from);
        hasIndex = !table.openChunk.covers(first);
        index = added
                ? ChangeIndex.ofAdditions(table, from, through + reach)
                : ChangeIndex.ofRemovals(table, from, through);
        runs = table.row.getLastRun() < first ? null : Runs.scan(table, first, through + reach);
        if (added) {
            Tail.read(table, first, through).forEach(this::offer);
        }
    }

    /** Null at the end, or once it has {@linkplain #pausedAt paused}. */
    public @Nullable Change next() {
        for (Rows.Cursor row = hasIndex ? index.current() : null; row != null; row = index.current()) {
            byte[] position = index.positionOf(row);
            if (!mayComeFirst(position)) {
                break;
            }
            if (mayPauseBefore(position)) {
                pausedAt = new Key().add(readThrough).addByte(0).bytes();
                return null;
            }
            readChunk(Longs.fromByteArray(position), row.value());
            row.next();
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

    /** If it has looked far enough for one request, the position to go on from. Only listings of removals pause. */
    public byte @Nullable [] pausedAt() {
        return pausedAt;
    }

    @Override
    public void close() {
        index.close();
        if (runs != null) {
            runs.close();
        }
    }

    private boolean mayPauseBefore(byte[] indexed) {
        return fruitlessChunks >= MOST_FRUITLESS_CHUNKS
                && ahead.isEmpty()
                && Arrays.compareUnsigned(indexed, readThrough) > 0
                && (runs == null || !runs.valid());
    }

    private boolean mayComeFirst(byte[] indexed) {
        if (Arrays.compareUnsigned(indexed, readThrough) <= 0) {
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

    private void readChunk(long snapshotId, byte[] chunkKey) {
        Chunk chunk = table.chunks.require(chunkKey, added ? RowKind.LIVE : RowKind.REMOVED);
        List<StoredEntry> changed = chunk.entries().stream()
                .map(entry -> Emptyings.seen(table, entry))
                .filter(entry -> added || entry.removedSnapshot() == snapshotId)
                .toList();
        changed.forEach(this::offer);
        fruitlessChunks += changed.isEmpty() ? 1 : 0;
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
