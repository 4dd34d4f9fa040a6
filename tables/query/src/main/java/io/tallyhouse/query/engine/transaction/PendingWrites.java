package io.tallyhouse.query.engine.transaction;

import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ContentFiles;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileMetrics;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.StoredNumbers;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.query.engine.scan.PinnedTable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.UUIDUtil;

/** The files that a transaction has added to its snapshot of a table, and those that it has taken out. */
public record PendingWrites(PinnedTable table, PendingFiles files) {
    /** As many as one statement can write. */
    private static final int MAX_ADDED_FILES = 10_000;

    static PendingWrites load(PinnedTable table, WrittenTable stored) {
        String location = TablePaths.uri(idOf(table), stored.getPath());
        PendingFiles files;
        try {
            files = PendingFiles.parseFrom(table.storage().read(location, 0, stored.getSizeBytes()));
        } catch (InvalidProtocolBufferException malformed) {
            throw Failure.INVALID.because(location + " is not a transaction's list of files", malformed);
        }
        int specId = table.spec().specId();
        if (files.getAddedList().stream().anyMatch(file -> file.getSpecId() != specId)) {
            throw Failure.CONFLICT.because(
                    "the partitioning of %s changed during the transaction".formatted(table.name()));
        }
        return new PendingWrites(table, files);
    }

    /** No snapshot names the list, so it is deleted as any orphan is. */
    WrittenTable store(Storage storage) {
        String path = "metadata/" + UUIDUtil.generateUuidV7() + ".transaction";
        storage.put(TablePaths.uri(idOf(table), path), files.toByteArray());
        return WrittenTable.newBuilder()
                .addAllName(List.of(table.name().namespace().levels()))
                .addName(table.name().name())
                .setTableUuid(table.uuid().toString())
                .setPinId(table.pinId())
                .setPath(path)
                .setSizeBytes(files.getSerializedSize())
                .build();
    }

    /** They take at most half of the limit, since writing a few large files anew would take less of it. */
    int roomForDeleteFiles() {
        return Math.max(0, MAX_ADDED_FILES / 2 - files.getAddedCount());
    }

    /** With one more statement's change. A file that the transaction both adds and removes is in no commit, and nor are deletes of a removed one. */
    PendingWrites then(List<? extends ContentFile<?>> added, List<String> removed, RowsTaken taken) {
        Set<String> gone = new LinkedHashSet<>(removed);
        PendingFiles.Builder next = files.toBuilder().clearAdded();
        RowsTaken all = taken().then(taken);
        next.setChangedRows(all.rows()).setHasEmptied(all.emptied());
        TableId id = idOf(table);
        for (FileEntry own : files.getAddedList()) {
            boolean isDangling =
                    own.getKind() != FileKind.DATA && gone.contains(TablePaths.uri(id, own.getReferencedPath()));
            if (!gone.remove(TablePaths.uri(id, own.getPath())) && !isDangling) {
                next.addAdded(own);
            }
        }
        next.addAllRemovedLocations(gone).addAllAdded(entries(added));
        if (next.getAddedCount() > MAX_ADDED_FILES) {
            throw Failure.TOO_LARGE.because(
                    "a transaction can write at most 10,000 files; put more rows in each INSERT");
        }
        return new PendingWrites(table, next.build());
    }

    public List<ContentFile<?>> added() {
        PartitionSpec spec = table.spec();
        return files.getAddedList().stream()
                .<ContentFile<?>>map(new ContentFiles(idOf(table), _ -> spec)::of)
                .toList();
    }

    public RowsTaken taken() {
        return new RowsTaken(files.getChangedRows(), files.getHasEmptied());
    }

    public List<String> removed() {
        return files.getRemovedLocationsList();
    }

    /** A listing of the pinned snapshot, as the transaction sees it. No delete file reaches the transaction's own rows. */
    Iterable<ListedFile> appliedTo(Iterable<ListedFile> committed) {
        Set<String> gone = Set.copyOf(removed());
        PartitionSpec spec = table.spec();
        ContentFiles described = new ContentFiles(idOf(table), _ -> spec);
        List<ListedFile> own = files.getAddedList().stream()
                .map(entry -> entry.toBuilder()
                        .clearColumns()
                        .setStoredNumbers(StoredNumbers.FOR_SOME_ROWS)
                        .setDataSequenceNumber(table.snapshotId() + 1)
                        .build())
                .map(entry -> new ListedFile(described.of(entry), spec, entry))
                .toList();
        return Iterables.concat(
                Iterables.filter(own, listed -> listed.entry().getKind() != FileKind.DATA),
                Iterables.filter(
                        committed, listed -> !gone.contains(listed.file().location())),
                Iterables.filter(own, listed -> listed.entry().getKind() == FileKind.DATA));
    }

    private List<FileEntry> entries(List<? extends ContentFile<?>> added) {
        PartitionSpec spec = table.spec();
        Map<Integer, Type> measured = TableLayout.measuredColumns(table.schema());
        return added.stream()
                .map(file -> contentOf(file, measured)
                        .setPath(TablePaths.committable(idOf(table), file.location()))
                        .setSpecId(spec.specId())
                        .setPartition(Partitions.encode(spec, file.partition()))
                        .setRecordCount(file.recordCount())
                        .setSizeBytes(file.fileSizeInBytes())
                        .build())
                .toList();
    }

    private FileEntry.Builder contentOf(ContentFile<?> file, Map<Integer, Type> measured) {
        return file instanceof DeleteFile deletes
                ? FileEntry.newBuilder()
                        .setKind(FileKind.POSITION_DELETES)
                        .setReferencedPath(TablePaths.committable(idOf(table), deletes.referencedDataFile()))
                        .addAllColumns(FileMetrics.of(file, FileEntries.POSITION_DELETE_COLUMNS))
                : FileEntry.newBuilder().addAllColumns(FileMetrics.of(file, measured));
    }

    private static TableId idOf(PinnedTable table) {
        return TableId.parse(table.uuid().toString()).orElseThrow();
    }
}
