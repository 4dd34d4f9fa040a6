package io.tallyhouse.iceberg.render;

import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.RenderedObjects;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.io.OutputFile;

/**
 * A running job looks for conflicts among new delete files and removed data files. It would miss a delete file that went or
 * came back with its old number, or a data file that came back with other deletes, and undo that change. Only the job knows
 * where it began. So the list of such a snapshot, and no later one, has marks that change no row: each affected data file is also
 * shown as removed, and its partition gains a position delete of no file.
 */
public final class ConflictMarks {
    /** Begins the names of the delete file and of the manifests that list it. */
    static final String NAME = "conflict-mark";

    static final String SUFFIX = ".parquet";

    private static final Pattern COPY =
            Pattern.compile("(" + RenderedObjects.DIRECTORY + NAME + "[-0-9a-f]+)\\.[0-9]+" + Pattern.quote(SUFFIX));

    private final TableId table;
    private final Snapshot snapshot;
    private final ChangePages changes;

    ConflictMarks(TableId table, Snapshot snapshot, ChangePages changes) {
        this.table = table;
        this.snapshot = snapshot;
        this.changes = changes;
    }

    /** Whether the location is of the delete file, which is not one of the table's. */
    public static boolean isMark(TableId table, String location) {
        return location.startsWith(TablePaths.uri(table, RenderedObjects.DIRECTORY + NAME));
    }

    /** A snapshot may list a path only once, so the one stored file has a name for each partition. Other paths stay as they are. */
    public static String storedPath(String path) {
        Matcher copy = COPY.matcher(path);
        return copy.matches() ? copy.group(1) + SUFFIX : path;
    }

    /** Whether one of our manifests lists only that file. */
    public static boolean listsMarks(ManifestFile rendered) {
        return rendered.path().startsWith(NAME, rendered.path().lastIndexOf('/') + 1);
    }

    void write(Supplier<OutputFile> newFile, Consumer<FileEntry> showRemoved, Consumer<FileEntry> showAdded) {
        Set<PartitionId> partitions = new LinkedHashSet<>();
        forEachAffected(data -> {
            showRemoved.accept(data);
            partitions.add(DeleteScope.partitionOf(data));
        });
        if (!partitions.isEmpty()) {
            FileEntry.Builder mark = deleteOfNoFile(newFile.get());
            String stem = mark.getPath().substring(0, mark.getPath().length() - SUFFIX.length());
            int copy = 0;
            for (PartitionId partition : partitions) {
                showAdded.accept(mark.setPath(stem + "." + copy++ + SUFFIX)
                        .setSpecId(partition.getSpecId())
                        .setPartition(partition.getPartition())
                        .build());
            }
        }
    }

    private void forEachAffected(Consumer<FileEntry> action) {
        long id = snapshot.getId();
        changes.targetsIn(id).forEach(changedDeletes(), (data, _) -> {
            if (data.getAddedSnapshot() < id) {
                action.accept(data);
            }
        });
        if (snapshot.getView().getRevivesWithOtherDeletes()) {
            changes.forEach(ChangeScan.Direction.ADDED, id - 1, id, revived -> {
                if (revived.getKind() == FileKind.DATA) {
                    action.accept(revived.toBuilder().clearColumns().build());
                }
            });
        }
    }

    /** Leaves out those that went with the one file that they name, so that an ordinary update reads no partition. */
    private List<FileEntry> changedDeletes() {
        List<FileEntry> deletes = new ArrayList<>();
        Set<String> removedData = new HashSet<>();
        Consumer<FileEntry> keep =
                delete -> deletes.add(delete.toBuilder().clearColumns().build());
        long id = snapshot.getId();
        changes.forEach(ChangeScan.Direction.REMOVED, id - 1, id, file -> {
            if (file.getKind() == FileKind.DATA) {
                removedData.add(file.getPath());
            } else {
                keep.accept(file);
            }
        });
        if (Summaries.restoredId(snapshot).isPresent()) {
            changes.forEach(ChangeScan.Direction.ADDED, id - 1, id, file -> {
                if (file.getKind() != FileKind.DATA) {
                    keep.accept(file);
                }
            });
        }
        deletes.removeIf(delete -> removedData.contains(delete.getReferencedPath()));
        return deletes;
    }

    /** It has a row, since a job's filter would rule out an empty file. */
    private FileEntry.Builder deleteOfNoFile(OutputFile file) {
        RowWriter writer = new RowWriter(file, DeletedPositions.COLUMNS, MetricsConfig.getDefault(), 1);
        GenericRecord row = GenericRecord.create(DeletedPositions.COLUMNS);
        row.set(0, DeletedPositions.name(TablePaths.uri(table, RenderedObjects.DIRECTORY + "no-file")));
        row.set(1, 0L);
        writer.add(row);
        return FileEntry.newBuilder()
                .setKind(FileKind.POSITION_DELETES)
                .setPath(file.location().substring(TablePaths.uri(table, "").length()))
                .setRecordCount(1)
                .setSizeBytes(writer.finish().length())
                .setAddedSnapshot(snapshot.getId())
                .setDataSequenceNumber(snapshot.getId());
    }
}
