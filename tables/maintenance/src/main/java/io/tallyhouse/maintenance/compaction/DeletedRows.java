package io.tallyhouse.maintenance.compaction;

import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TablePaths;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** The positions that are deleted in each of some data files. */
final class DeletedRows {
    private final Job job;
    private final Map<ByteBuffer, FileEntry> dataByUri = new HashMap<>();
    private final Map<FileEntry, RoaringBitmap> positions = new HashMap<>();

    DeletedRows(Job job, List<FileEntry> data) {
        this.job = job;
        for (FileEntry file : data) {
            dataByUri.put(DeletedPositions.name(TablePaths.uri(job.table(), file.getPath())), file);
        }
    }

    /** The files that have been asked about, or that a delete names. */
    Set<FileEntry> files() {
        return Set.copyOf(positions.keySet());
    }

    RoaringBitmap in(FileEntry data) {
        return positions.computeIfAbsent(data, _ -> new RoaringBitmap());
    }

    /** An unreadable file adds nothing, and is noted by the job. */
    void addPositionDeletes(List<FileEntry> deletes) {
        for (RowFile delete : job.open(deletes)) {
            Map<FileEntry, RoaringBitmap> named = new HashMap<>();
            if (job.tryReading(() -> read(delete, named))) {
                named.forEach((data, more) -> in(data).or(more));
            }
        }
    }

    private void read(RowFile delete, Map<FileEntry, RoaringBitmap> named) {
        DeletedPositions.forEach(delete, (uri, position) -> {
            FileEntry data = dataByUri.get(uri);
            // The stated record count may be false, so only a position beyond any readable file is forgotten.
            if (data != null
                    && position < Math.max(data.getRecordCount(), Integer.MAX_VALUE)
                    && DeleteScope.applies(delete.entry(), data)) {
                named.computeIfAbsent(data, _ -> new RoaringBitmap()).add(Math.toIntExact(position));
            }
        });
    }
}
