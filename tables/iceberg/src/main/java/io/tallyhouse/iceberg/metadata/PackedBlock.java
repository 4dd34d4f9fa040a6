package io.tallyhouse.iceberg.metadata;

import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Consecutive snapshots of a line, compressed, with the little that a request needs to know to pass over them. */
@SuppressWarnings("EnumOrdinal") // It is only a place in an array in memory.
final class PackedBlock {
    /** Larger blocks compress better, but each reply unpacks and writes one at each end of the history. */
    static final int SIZE = 64;

    private static final int OVERHEAD_BYTES = 200 + SIZE * (Column.ALL.size() * Long.BYTES + Integer.BYTES);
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

    /** It reuses its buffers, so it is for one thread. */
    static final class Packer {
        private final Lz4Compressor compressor = new Lz4Compressor();
        private byte[] input = {};
        private byte[] output = {};

        PackedBlock pack(List<ListedSnapshot> snapshots) {
            int size = 0;
            for (ListedSnapshot snapshot : snapshots) {
                if (snapshot.length() > input.length - size) {
                    input = Arrays.copyOf(input, Math.max(16 << 10, 2 * size + snapshot.length()));
                }
                System.arraycopy(snapshot.bytes(), snapshot.offset(), input, size, snapshot.length());
                size += snapshot.length();
            }
            if (output.length < compressor.maxCompressedLength(size)) {
                output = new byte[compressor.maxCompressedLength(input.length)];
            }
            int packed = compressor.compress(input, 0, size, output, 0, output.length);
            return new PackedBlock(snapshots, Arrays.copyOf(output, packed));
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
    private final int[] lengths = new int[SIZE];
    private final byte[] packed;

    private PackedBlock(List<ListedSnapshot> snapshots, byte[] packed) {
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
            lengths[index] = snapshot.length();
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

    List<ListedSnapshot> unpack() {
        byte[] bytes = new byte[Arrays.stream(lengths).sum()];
        new Lz4Decompressor().decompress(packed, 0, packed.length, bytes, 0, bytes.length);
        return SnapshotPages.list(bytes, lengths);
    }

    long get(Column column, int index) {
        return columns[column.ordinal() * SIZE + index];
    }

    long weightBytes() {
        return OVERHEAD_BYTES + (long) packed.length;
    }
}
