package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/** The stretches of one table's history that compressed replies have shown, for the next reply to copy. */
public final class WrittenBlocks {
    /** What a cache should reckon with, since it does not hear when a block is kept. */
    static final int USUAL_BYTES_PER_SNAPSHOT = 128;

    /** Larger blocks compress better, but each reply writes up to a block's worth at both ends of the history. */
    private static final int SIZE = 64;

    private static final int MAX_BYTES = 2 * SIZE * USUAL_BYTES_PER_SNAPSHOT;

    enum Form {
        PLAIN,
        GUARDED,
        LOG
    }

    private record Key(Form form, long firstId) {}

    /** @param shown its snapshots, and the next one, on which the last one's text may depend */
    private record Block(int edition, List<ListedSnapshot> shown, DeflatedText text) {
        /** A snapshot that is shown differently, or was fetched again, is another object. */
        @SuppressWarnings("ReferenceEquality")
        boolean shows(List<ListedSnapshot> snapshots, int from) {
            for (int index = 0; index < shown.size(); index++) {
                if (shown.get(index) != snapshots.get(from + index)) {
                    return false;
                }
            }
            return true;
        }
    }

    private final Map<Key, Block> blocks = new ConcurrentHashMap<>();

    void forgetBelow(long snapshotId) {
        blocks.keySet().removeIf(key -> key.firstId() < snapshotId);
    }

    /** @param writer writes the element for the snapshot at an index, and the comma after it */
    void write(MetadataText out, Form form, int edition, List<ListedSnapshot> snapshots, IntConsumer writer) {
        int index = 0;
        while (index < snapshots.size()) {
            long id = snapshots.get(index).id();
            if (id % SIZE == 0) {
                Scheduler.giveWay();
            }
            if (id % SIZE != 0 || index + SIZE >= snapshots.size() || !out.mayGzip()) {
                writer.accept(index++);
                continue;
            }
            out.cut();
            Key key = new Key(form, id);
            Block known = blocks.get(key);
            if (known != null && known.edition() == edition && known.shows(snapshots, index)) {
                out.splice(known.text());
            } else {
                for (int member = index; member < index + SIZE; member++) {
                    writer.accept(member);
                }
                DeflatedText text = out.cut();
                if (text.deflatedBytes() <= MAX_BYTES) {
                    blocks.put(key, new Block(edition, List.copyOf(snapshots.subList(index, index + SIZE + 1)), text));
                }
            }
            index += SIZE;
        }
    }
}
