package io.tallyhouse.iceberg.metadata;

import static io.tallyhouse.iceberg.metadata.PackedBlock.SIZE;

import io.tallyhouse.data.history.SnapshotPacker;
import io.tallyhouse.iceberg.metadata.PackedBlock.Column;
import io.tallyhouse.model.catalog.PackedSnapshots;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A table's consecutive snapshots, oldest first. All but the newest few are in packed blocks, so that a node can keep thousands
 * of lines. Getting a snapshot unpacks its block, which this object then keeps. The other methods unpack one block at most.
 */
public final class SnapshotLine extends AbstractList<ListedSnapshot> implements RandomAccess {
    static final SnapshotLine EMPTY = unpacked(List.of());

    private final List<PackedBlock> blocks;
    private final AtomicReferenceArray<List<ListedSnapshot>> opened;
    /** How many of the first block's snapshots are not in the line. */
    private final int skipped;

    /** Empty only if the line is. */
    private final List<ListedSnapshot> newest;

    private SnapshotLine(List<PackedBlock> blocks, int skipped, List<ListedSnapshot> newest) {
        this.blocks = List.copyOf(blocks);
        this.opened = new AtomicReferenceArray<>(blocks.size());
        this.skipped = skipped;
        this.newest = List.copyOf(newest);
    }

    public static SnapshotLine unpacked(List<ListedSnapshot> snapshots) {
        return new SnapshotLine(List.of(), 0, snapshots);
    }

    /** Keeps the blocks as the shard packed them, and unpacked too, since the caller is about to show them. */
    static SnapshotLine of(List<PackedSnapshots> packed, List<ListedSnapshot> newest) {
        List<PackedBlock> blocks = new ArrayList<>(packed.size());
        List<List<ListedSnapshot>> contents = new ArrayList<>(packed.size());
        for (PackedSnapshots block : packed) {
            contents.add(SnapshotPages.list(block));
            blocks.add(new PackedBlock(contents.getLast(), block));
        }
        SnapshotLine line = new SnapshotLine(blocks, 0, newest);
        for (int block = 0; block < blocks.size(); block++) {
            line.opened.set(block, contents.get(block));
        }
        return line;
    }

    @Override
    public int size() {
        return packedCount() + newest.size();
    }

    @Override
    public ListedSnapshot get(int index) {
        return Objects.checkIndex(index, size()) < packedCount()
                ? open((skipped + index) / SIZE).get((skipped + index) % SIZE)
                : newest.get(index - packedCount());
    }

    long get(Column column, int index) {
        return index < packedCount()
                ? blocks.get((skipped + index) / SIZE).get(column, (skipped + index) % SIZE)
                : column.of(newest.get(index - packedCount()));
    }

    /** Zero if it is empty. */
    long firstId() {
        return isEmpty() ? 0 : get(Column.ID, 0);
    }

    /** Those of its snapshots, in their order. */
    List<Integer> schemaIds() {
        return new AbstractList<>() {
            @Override
            public Integer get(int index) {
                return (int) SnapshotLine.this.get(Column.SCHEMA_ID, index);
            }

            @Override
            public int size() {
                return SnapshotLine.this.size();
            }
        };
    }

    Optional<ListedSnapshot> shownAs(long shownId) {
        for (int index = size() - 1; index >= 0; index--) {
            if (get(Column.SHOWN_ID, index) == shownId) {
                return Optional.of(get(index));
            }
        }
        return Optional.empty();
    }

    Optional<ListedSnapshot> withId(long id) {
        int index = countBelow(id);
        return index < size() && get(Column.ID, index) == id ? Optional.of(get(index)) : Optional.empty();
    }

    List<Stretch> stretches() {
        List<Stretch> stretches = new ArrayList<>(blocks.size() + 1);
        for (int block = 0; block < blocks.size(); block++) {
            int from = block * SIZE - skipped;
            stretches.add(new Stretch(subList(Math.max(0, from), from + SIZE), from < 0 ? null : blocks.get(block)));
        }
        if (!newest.isEmpty()) {
            stretches.add(new Stretch(newest));
        }
        return stretches;
    }

    /** The same line with no block unpacked, for a cache to keep or to hand out. */
    SnapshotLine closed() {
        return new SnapshotLine(blocks, skipped, newest);
    }

    /** The part with ids in {@code [first, last]}. */
    SnapshotLine within(long first, long last) {
        return part(countBelow(first), countBelow(last + 1));
    }

    /** As many of its newest snapshots as a load shows in so many bytes, and at least one. */
    SnapshotLine fitting(long maxShownBytes) {
        int from = size() - 1;
        long bytes = getLast().shownBytes();
        while (from > 0) {
            boolean endsBlock = from >= SIZE && from <= packedCount() && (skipped + from) % SIZE == 0;
            long ofBlock = endsBlock ? blocks.get((skipped + from) / SIZE - 1).shownBytes : 0;
            if (endsBlock && bytes + ofBlock <= maxShownBytes) {
                bytes += ofBlock;
                from -= SIZE;
            } else if (bytes + get(from - 1).shownBytes() <= maxShownBytes) {
                bytes += get(--from).shownBytes();
            } else {
                break;
            }
        }
        return part(from, size());
    }

    /** With these after its own. Their blocks stay unpacked, since the caller is about to show them. */
    SnapshotLine plus(List<ListedSnapshot> later) {
        if (isEmpty() && later instanceof SnapshotLine ready && ready.newest.size() <= SIZE) {
            return ready;
        }
        List<ListedSnapshot> loose = new ArrayList<>(newest);
        loose.addAll(later);
        List<List<ListedSnapshot>> sealed = new ArrayList<>();
        for (int end = SIZE; end < loose.size(); end += SIZE) {
            sealed.add(List.copyOf(loose.subList(end - SIZE, end)));
        }
        List<PackedBlock> all = new ArrayList<>(blocks);
        if (!sealed.isEmpty()) {
            SnapshotPacker packer = new SnapshotPacker();
            sealed.forEach(block -> all.add(PackedBlock.pack(block, packer)));
        }
        SnapshotLine line = new SnapshotLine(all, skipped, loose.subList(sealed.size() * SIZE, loose.size()));
        for (int block = 0; block < all.size(); block++) {
            line.opened.set(block, block < blocks.size() ? opened.get(block) : sealed.get(block - blocks.size()));
        }
        return line;
    }

    /** Of a {@link #closed} line. */
    long weightBytes() {
        // The oldest loose snapshots may share their array with some that are now packed.
        return blocks.stream().mapToLong(PackedBlock::weightBytes).sum()
                + newest.stream().mapToLong(ListedSnapshot::weightBytes).sum()
                + (newest.isEmpty() ? 0 : newest.getFirst().offset());
    }

    private SnapshotLine part(int from, int to) {
        if (from >= to) {
            return EMPTY;
        }
        if (from == 0 && to == size()) {
            return this;
        }
        int endBlock = Math.min(blocks.size(), (skipped + to - 1) / SIZE);
        int looseFrom = endBlock * SIZE - skipped;
        if (from >= looseFrom) {
            return unpacked(subList(from, to));
        }
        int firstBlock = (skipped + from) / SIZE;
        SnapshotLine line =
                new SnapshotLine(blocks.subList(firstBlock, endBlock), (skipped + from) % SIZE, subList(looseFrom, to));
        for (int block = firstBlock; block < endBlock; block++) {
            line.opened.set(block - firstBlock, opened.get(block));
        }
        return line;
    }

    private int countBelow(long id) {
        int low = 0;
        int high = size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (get(Column.ID, middle) < id) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int packedCount() {
        return blocks.size() * SIZE - skipped;
    }

    private List<ListedSnapshot> open(int block) {
        List<ListedSnapshot> snapshots = opened.get(block);
        if (snapshots == null) {
            snapshots = blocks.get(block).unpack();
            opened.set(block, snapshots);
        }
        return snapshots;
    }
}
