package io.tallyhouse.data.deletes;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.PartitionId;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the deleted rows of one data file after another. Files are listed a partition at a time, so it keeps what it has
 * read of the present partition's deletes and of the table-wide ones, and reads each delete file once.
 */
public final class ScanDeletes<T> {
    /** Lends out a file's rows. */
    public interface Opener<T> {
        void read(T file, Consumer<RowSource> reading);
    }

    private final Function<T, FileEntry> entries;
    private final Opener<T> opener;
    private final DeleteIndex<T> index;
    private final Loaded tableWide = new Loaded();
    private Loaded ofPartition = new Loaded();
    private PartitionId partition = PartitionId.getDefaultInstance();

    public ScanDeletes(Function<T, FileEntry> entries, Opener<T> opener) {
        this.entries = entries;
        this.opener = opener;
        this.index = new DeleteIndex<>(entries);
    }

    public void add(T delete) {
        index.add(delete);
    }

    /** The positions of a data file's deleted rows. Every delete file must have been added. */
    public RoaringBitmap in(T file, String location) {
        FileEntry data = entries.apply(file);
        if (!partition.equals(DeleteScope.partitionOf(data))) {
            partition = DeleteScope.partitionOf(data);
            ofPartition = new Loaded();
        }
        RoaringBitmap deleted = new RoaringBitmap();
        for (T delete : index.applyingTo(data)) {
            FileEntry entry = entries.apply(delete);
            Loaded loaded = DeleteScope.isTableWide(entry) ? tableWide : ofPartition;
            if (!loaded.positionsByDelete.containsKey(entry.getPath())) {
                opener.read(delete, loaded::add);
            }
            RoaringBitmap named = requireNonNull(loaded.positionsByDelete.get(entry.getPath()))
                    .remove(DeletedPositions.name(location));
            if (named != null) {
                deleted.or(named);
            }
        }
        if (tableWide.keys.reach(data) || ofPartition.keys.reach(data)) {
            opener.read(file, rows -> {
                tableWide.keys.match(rows, deleted::add);
                ofPartition.keys.match(rows, deleted::add);
            });
        }
        return deleted;
    }

    private static final class Loaded {
        final DeletedKeys keys = new DeletedKeys(Long.MAX_VALUE);

        /** By a delete file's path, then a data file's name. Equality deletes name none. */
        final Map<String, Map<ByteBuffer, RoaringBitmap>> positionsByDelete = new HashMap<>();

        void add(RowSource delete) {
            Map<ByteBuffer, RoaringBitmap> named = new HashMap<>();
            if (delete.entry().getKind() == FileKind.EQUALITY_DELETES) {
                keys.add(delete);
            } else {
                DeletedPositions.forEach(delete, (name, position) -> {
                    // No file with more rows can be read.
                    if (position <= Integer.MAX_VALUE) {
                        named.computeIfAbsent(name, _ -> new RoaringBitmap()).add((int) position);
                    }
                });
            }
            positionsByDelete.put(delete.entry().getPath(), named);
        }
    }
}
