package io.tallyhouse.worker.compaction;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.worker.parquet.RowFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.DeleteSchemaUtil;
import org.roaringbitmap.RoaringBitmap;

/** The positions that are deleted in each of some data files. */
final class DeletedRows {
    private static final Schema PATH_AND_POSITION = DeleteSchemaUtil.pathPosSchema();

    private final Job job;
    private final Map<ByteBuffer, FileEntry> dataByUri = new HashMap<>();
    private final Map<FileEntry, RoaringBitmap> positions = new HashMap<>();

    DeletedRows(Job job, List<FileEntry> data) {
        this.job = job;
        for (FileEntry file : data) {
            dataByUri.put(
                    ByteBuffer.wrap(TablePaths.uri(job.table(), file.getPath()).getBytes(UTF_8)), file);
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
        delete.forEachRow(PATH_AND_POSITION, (row, _) -> {
            ByteBuffer uri = row.get(0, ByteBuffer.class);
            Long position = row.get(1, Long.class);
            checkArgument(uri != null && position != null, "it lacks a path or a position");
            FileEntry data = dataByUri.get(uri);
            // The stated record count may be false, so it is no reason to forget a position.
            if (data != null && position >= 0 && PartitionFiles.applies(delete.entry(), data)) {
                named.computeIfAbsent(data, _ -> new RoaringBitmap()).add(Math.toIntExact(position));
            }
        });
    }
}
