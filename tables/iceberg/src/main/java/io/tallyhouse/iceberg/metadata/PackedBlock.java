package io.tallyhouse.iceberg.metadata;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.data.history.SnapshotPacker;
import io.tallyhouse.model.catalog.PackedSnapshots;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Consecutive snapshots of a line, compressed, with the little that a request needs to know to pass over them. */
@SuppressWarnings("EnumOrdinal") // It is only a place in an array in memory.
final class PackedBlock {
    static final int SIZE = SnapshotPacker.BLOCK_SNAPSHOTS;

    private static final int OVERHEAD_BYTES = 300 + SIZE * (Column.ALL.size() * Long.BYTES + Integer.BYTES);
    private static final AtomicLong SERIALS = new AtomicLong();

    /** What can be read of a snapshot without unpacking it. */
    enum Column {
        ID,
        SHOWN_ID,
        TIMESTAMP_MS,
        SCHEMA_ID;

        private static final List<Column> ALL = List.of(values());

        long of(ListedSnapshot snapshot) {
            return switch (this) {
                case ID -> snapshot.id();
                case SHOWN_ID -> snapshot.shownId();
                case TIMESTAMP_MS -> snapshot.timestampMs();
                case SCHEMA_ID -> snapshot.schemaId();
            };
        }
    }

    /** No other block has it, not even one of the same snapshots. */
    final long serial = SERIALS.incrementAndGet();

    final long lastId;
    /** Those of its first snapshot. */
    final long parentId;

    final long shownParent;
    /** Whether each snapshot after the first is shown to follow the one before it, and none is a restore. */
    final boolean isPlainChain;

    final boolean hasWriterMarker;
    final long shownBytes;

    private final long[] columns = new long[Column.ALL.size() * SIZE];
    private final PackedSnapshots packed;

    PackedBlock(List<ListedSnapshot> snapshots, PackedSnapshots packed) {
        this.packed = packed;
        lastId = snapshots.getLast().id();
        parentId = snapshots.getFirst().parentId();
        shownParent = snapshots.getFirst().shownParent();
        boolean isPlain = true;
        boolean hasMarker = false;
        long bytes = 0;
        long idBefore = parentId;
        for (int index = 0; index < SIZE; index++) {
            ListedSnapshot snapshot = snapshots.get(index);
            for (Column column : Column.ALL) {
                columns[column.ordinal() * SIZE + index] = column.of(snapshot);
            }

            isPlain &= snapshot.lineage().restoredId().isEmpty()
                    && snapshot.parentId() == idBefore
                    && (index == 0 || snapshot.shownParent() == get(Column.SHOWN_ID, index - 1));
            hasMarker |= snapshot.lineage().hasWriterMarker();
            bytes += snapshot.shownBytes();
            idBefore = snapshot.id();
        }
        isPlainChain = isPlain;
        hasWriterMarker = hasMarker;
        shownBytes = bytes;
    }

    static PackedBlock pack(List<ListedSnapshot> snapshots, SnapshotPacker packer) {
        return new PackedBlock(
                snapshots,
                packer.pack(Lists.transform(
                        snapshots,
                        snapshot -> UnsafeByteOperations.unsafeWrap(
                                snapshot.bytes(), snapshot.offset(), snapshot.length()))));
    }

    List<ListedSnapshot> unpack() {
        return SnapshotPages.list(packed);
    }

    long get(Column column, int index) {
        return columns[column.ordinal() * SIZE + index];
    }

    long weightBytes() {
        return OVERHEAD_BYTES + (long) packed.getLz4().size();
    }
}
