package io.tallyhouse.iceberg.commit;

import static io.tallyhouse.iceberg.commit.SentManifests.OBJECT_BYTES;

import io.tallyhouse.iceberg.render.ConflictMarks;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.util.ContentFileUtil;

/**
 * Finds what an engine's snapshots change. It reads only the manifests that a snapshot and its parent do not share,
 * and takes nothing from them but files: the engine's counts and summaries are never used, nor are its manifests kept.
 */
final class ManifestDiff {
    private static final int MAX_CHANGED_MANIFESTS = 20_000;

    private final TableId table;
    private final TableLayout layout;
    private final SentManifests sent;
    private final ImportMemory.Share memory;
    private final Consumer<ContentFile<?>> formerFiles;
    private final Map<String, FileEntry> formerDeletes = new HashMap<>();
    private int manifestsRead;

    /** @param formerFiles is given each file of the manifests that the compared snapshots dropped */
    ManifestDiff(
            TableId table,
            TableLayout layout,
            SentManifests sent,
            ImportMemory.Share memory,
            Consumer<ContentFile<?>> formerFiles) {
        this.formerFiles = formerFiles;
        this.sent = sent;
        this.table = table;
        this.layout = layout;
        this.memory = memory;
    }

    /** Fills in the files that the snapshot with this id adds and removes. */
    void compare(List<ManifestFile> parent, List<ManifestFile> child, long snapshotId, SnapshotDraft.Builder draft) {
        Map<String, Long> unseen = new LinkedHashMap<>();
        forEachLive(parent, child, file -> {
            memory.take(OBJECT_BYTES + (long) file.location().length());
            unseen.put(file.location(), file.dataSequenceNumber());
            formerFiles.accept(file);
            if (file instanceof DeleteFile deletes) {
                FileEntry entry = scopeOf(deletes);
                memory.take(2L * OBJECT_BYTES + entry.getSerializedSize());
                formerDeletes.put(entry.getPath(), entry);
            }
        });
        forEachLive(child, parent, file -> {
            Long formerSequence = unseen.remove(file.location());
            if (formerSequence == null) {
                draft.addAdd(added(file, snapshotId));
            } else if (!formerSequence.equals(file.dataSequenceNumber())) {
                throw Failure.INVALID.because(
                        "file '%s' is already in the table, with another sequence number".formatted(file.location()));
            }
        });
        unseen.keySet().forEach(location -> draft.addRemove(TablePaths.committable(table, location)));
    }

    /** By path, the delete files in the manifests that the compared snapshots dropped. Entries tell only where they apply. */
    Map<String, FileEntry> formerDeletes() {
        return formerDeletes;
    }

    private FileEntry scopeOf(DeleteFile file) {
        String referenced = ContentFileUtil.referencedDataFileLocation(file);
        return FileEntry.newBuilder()
                .setKind(
                        file.content() == FileContent.POSITION_DELETES
                                ? FileKind.POSITION_DELETES
                                : FileKind.EQUALITY_DELETES)
                .setPath(TablePaths.committable(table, file.location()))
                .setSpecId(file.specId())
                .setPartition(Partitions.encode(layout.spec(file.specId()), file.partition()))
                .setReferencedPath(referenced == null ? "" : TablePaths.committable(table, referenced))
                .setRecordCount(file.recordCount())
                .setDataSequenceNumber(Objects.requireNonNullElse(file.dataSequenceNumber(), 0L))
                .setAddedSnapshot(Objects.requireNonNullElse(file.fileSequenceNumber(), 0L))
                .build();
    }

    private FileEntry added(ContentFile<?> file, long snapshotId) {
        Long sequence = file.dataSequenceNumber();
        if (sequence == null || sequence < 1 || sequence > snapshotId) {
            throw Failure.INVALID.because("file '%s' has the data sequence number %s in snapshot %d"
                    .formatted(file.location(), sequence, snapshotId));
        }
        if (!layout.definition().getSpecIdsList().contains(file.specId())) {
            throw Failure.INVALID.because("partition spec " + file.specId() + " has been removed");
        }
        FileEntry entry = FileEntries.of(table, layout, file).toBuilder()
                .setDataSequenceNumber(sequence == snapshotId ? 0 : sequence)
                .build();
        memory.take((long) OBJECT_BYTES * (entry.getColumnsCount() + 2) + entry.getSerializedSize());
        return entry;
    }

    private void forEachLive(List<ManifestFile> manifests, List<ManifestFile> except, Consumer<ContentFile<?>> action) {
        Set<String> shared = except.stream().map(ManifestFile::path).collect(Collectors.toSet());
        for (ManifestFile manifest : manifests) {
            if (shared.contains(manifest.path())) {
                continue;
            }
            if (++manifestsRead > MAX_CHANGED_MANIFESTS) {
                throw Failure.TOO_LARGE.because(
                        "one commit may change at most " + MAX_CHANGED_MANIFESTS + " manifests");
            }
            PartitionSpec spec = layout.spec(manifest.partitionSpecId());
            sent.forEachLive(manifest, spec, file -> {
                if ((file.content() == FileContent.DATA) != (manifest.content() == ManifestContent.DATA)) {
                    throw new IllegalArgumentException("it mixes data and delete files");
                }
                if (!ConflictMarks.isMark(table, file.location())) {
                    action.accept(file);
                }
            });
        }
    }
}
