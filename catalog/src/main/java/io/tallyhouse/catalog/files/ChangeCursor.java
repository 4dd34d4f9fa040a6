package io.tallyhouse.catalog.files;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.replication.Rows;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Walks the files that a range of snapshots added or removed, in order, whether an index, a run or the tail has them. */
public final class ChangeCursor implements AutoCloseable {
    /** @param position the key that it has, or would have, in the index. It starts with the snapshot that made the change. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Change(byte[] position, byte[] entryKey, Supplier<ByteString> entry) {}

    private final TableView table;
    private final boolean added;
    private final byte[] from;
    private final long through;

    /** How far a run may lie after the snapshot of one of its changes. */
    private final long reach;

    private final Rows.Cursor index;
    private final Rows.@Nullable Cursor runs;
    private final Queue<Change> ahead =
            new PriorityQueue<>(Comparator.comparing(Change::position, Arrays::compareUnsigned));
    private @Nullable Change indexed;

    /** @param from a position, or at least its snapshot */
    public ChangeCursor(TableView table, ChangeScan.Direction direction, byte[] from, long through) {
        this.table = table;
        this.added = direction == ChangeScan.Direction.ADDED;
        this.from = from;
        this.through = through;
        this.reach = added ? Tail.SPAN : 0;
        long first = Longs.fromByteArray(from);
        RowKind kind = added ? RowKind.ADDITION : RowKind.REMOVAL;
        index = table.scan(
                table.key(kind).add(from).bytes(),
                table.key(kind).addLong(through + 1).bytes());
        runs = table.row.getLastRun() < first ? null : Runs.scan(table, first, through + reach);
        if (added) {
            Tail.read(table, first, through)
                    .forEach(entry -> offer(EntryKeys.origin(entry.key()), entry.key(), entry::encoded));
        }
        readIndex();
    }

    /** Null at the end. */
    public @Nullable Change next() {
        while (runs != null && runs.valid() && mayComeFirst(Runs.removedSnapshot(runs))) {
            offer(Runs.at(table, runs));
            runs.next();
        }
        Change next = ahead.poll();
        if (next != null && next.equals(indexed)) {
            index.next();
            readIndex();
        }
        return next;
    }

    @Override
    public void close() {
        index.close();
        if (runs != null) {
            runs.close();
        }
    }

    private boolean mayComeFirst(long run) {
        Change first = ahead.peek();
        return first == null || run - reach <= Longs.fromByteArray(first.position());
    }

    private void readIndex() {
        if (index.valid()) {
            byte[] entryKey = index.value();
            indexed = new Change(
                    Key.tail(index.key(), Key.TABLE_PREFIX_BYTES), entryKey, () -> Entries.byKey(table, entryKey));
            ahead.add(indexed);
        }
    }

    private void offer(Runs.Run run) {
        for (int each = 0; each < run.size(); each++) {
            int place = each;
            byte[] entryKey = run.entryKey(place);
            Key position = added ? new Key() : new Key().addLong(run.removedSnapshot);
            offer(position.add(EntryKeys.origin(entryKey)).bytes(), entryKey, () -> run.removedEntry(place));
        }
    }

    private void offer(byte[] position, byte[] entryKey, Supplier<ByteString> entry) {
        if (Arrays.compareUnsigned(position, from) >= 0 && Longs.fromByteArray(position) <= through) {
            ahead.add(new Change(position, entryKey, entry));
        }
    }
}
