package io.tallyhouse.catalog.machine.files;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.OpenChunkHead;
import io.tallyhouse.catalog.protocol.tables.PathRow;
import io.tallyhouse.catalog.protocol.tables.SnapshotBlock;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The files of a table's latest small appends, most of which compaction will soon replace. They lie in their snapshots' own
 * rows and nowhere else, so each append writes one row. They are neither indexed nor counted in the stored statistics: whoever
 * needs them reads them, which the limits keep cheap. Any other commit seals them into {@link Chunk chunks} first.
 *
 * <p>It remembers what it has read, so it serves one request.
 */
public final class OpenChunk {
    private static final int MAX_SNAPSHOTS = 256;
    private static final int MAX_FILES = 256;
    private static final int MAX_BYTES = 1 << 20;
    private static final int MAX_FILES_A_COMMIT = 32;
    private static final int MAX_BYTES_A_COMMIT = MAX_BYTES / 8;

    private static final int MAX_PARTITION_BYTES = 256;

    private record Member(IncomingFile file, FileEntry sketch) {}

    /** @param files by path, in the order of their adding */
    private record Contents(List<ByteString> snapshots, Map<String, Member> files) {}

    private final TableView table;
    private @Nullable Contents contents;

    public OpenChunk(TableView table) {
        this.table = table;
    }

    /** Our own files are left out, since {@link KnownObjects#isOurs} judges their times apart. */
    static boolean admits(CommitHeader header, FileChanges changes) {
        Commit commit = header.getCommit();
        if (header.getRestore()
                || commit.getSnapshotsCount() != 1
                || commit.getSnapshots(0).getOperation() != Operation.APPEND
                || changes.getAdditionsCount() > MAX_FILES_A_COMMIT) {
            return false;
        }
        long bytes = 0;
        for (FileChanges.Addition addition : changes.getAdditionsList()) {
            if (KnownObjects.isOurs(addition.getFile().getPath())
                    || addition.getFile().getPartition().size() > MAX_PARTITION_BYTES) {
                return false;
            }
            bytes += addition.getSerializedSize() - addition.getAttached().getSize();
        }
        return bytes <= MAX_BYTES_A_COMMIT;
    }

    /** Whether it must be sealed before another append. Its snapshots' ids have no gap. */
    boolean isFull() {
        OpenChunkHead head = table.row.getOpenChunk();
        long next = table.nextSnapshotId();
        return table.row.hasOpenChunk()
                && (next != table.head().getSnapshotId() + 1
                        || next - head.getFromSnapshot() >= MAX_SNAPSHOTS
                        || PathHashes.listSize(head.getPathHashes()) >= MAX_FILES
                        || head.getRowBytes() >= MAX_BYTES);
    }

    /** Whether the files of this snapshot, and so of all later ones, are here. */
    public boolean covers(long snapshotId) {
        return table.row.hasOpenChunk()
                && snapshotId >= table.row.getOpenChunk().getFromSnapshot();
    }

    /** @param skip as {@link FileChoice#skip} */
    public boolean mayHoldWanted(Function<byte[], byte @Nullable []> skip) {
        OpenChunkHead head = table.row.getOpenChunk();
        if (head.getFirstPartition().isEmpty()) {
            return false;
        }
        byte[] wanted = skip.apply(head.getFirstPartition().toByteArray());
        return wanted == null
                || Arrays.compareUnsigned(
                                wanted, Key.after(head.getLastPartition().toByteArray()))
                        < 0;
    }

    /** The files that the snapshots {@code [from, through]} added, in that order. */
    public List<StoredEntry> entries(long from, long through) {
        List<StoredEntry> entries = new ArrayList<>();
        for (SnapshotBlock append : appends(from, through)) {
            for (int index = 0; index < append.getFilesCount(); index++) {
                entries.add(entry(append, index));
            }
        }
        return entries;
    }

    @Nullable
    LiveFile findLive(String path) {
        Member member = find(path);
        return member == null ? null : new LiveFile(member.file().entry(), member.sketch());
    }

    @Nullable
    PathRow findObject(String path) {
        Member member = find(path);
        return member == null ? null : member.file().object();
    }

    List<IncomingFile> files() {
        return contents().files().values().stream().map(Member::file).toList();
    }

    void append(TableEdit edit, SnapshotRow snapshot, List<IncomingFile> files) {
        long snapshotId = snapshot.getSnapshot().getId();
        SnapshotBlock.Builder append =
                SnapshotBlock.newBuilder().addSnapshots(snapshot.toByteString()).setKnownAtIndex(edit.now.index());
        for (IncomingFile file : files) {
            append.addFiles(file.entry().encoded())
                    .addEntryKeys(file.object().getLiveEntry())
                    .addWrittenWallMs(file.object().getWrittenWallMs());
        }
        byte[] row = append.build().toByteArray();
        edit.put(SnapshotBlocks.key(edit, snapshotId), row);
        OpenChunkHead.Builder head = edit.row.getOpenChunk().toBuilder();
        head.setFromSnapshot(edit.row.hasOpenChunk() ? head.getFromSnapshot() : snapshotId)
                .setRowBytes(head.getRowBytes() + row.length)
                .setPathHashes(PathHashes.listWith(head.getPathHashes(), Lists.transform(files, IncomingFile::path)));
        files.forEach(file -> widen(
                head,
                UnsafeByteOperations.unsafeWrap(
                        EntryKeys.partitionPrefix(file.entry().key()))));
        edit.row.setOpenChunk(head);
        contents = null;
    }

    /** Empties it, and returns the files for the caller to seal. */
    List<IncomingFile> drain(TableEdit edit) {
        if (!edit.row.hasOpenChunk()) {
            return List.of();
        }
        List<IncomingFile> files = files();
        SnapshotBlocks.pack(
                edit, edit.row.getOpenChunk().getFromSnapshot(), contents().snapshots(), true);
        edit.row.clearOpenChunk();
        contents = null;
        return files;
    }

    private @Nullable Member find(String path) {
        return PathHashes.listMayHold(table.row.getOpenChunk().getPathHashes(), path)
                ? contents().files().get(path)
                : null;
    }

    private Contents contents() {
        if (contents == null) {
            contents = new Contents(new ArrayList<>(), new LinkedHashMap<>());
            for (SnapshotBlock append : appends(0, Long.MAX_VALUE)) {
                contents.snapshots().add(append.getSnapshots(0));
                for (int index = 0; index < append.getFilesCount(); index++) {
                    StoredEntry entry = entry(append, index);
                    FileEntry sketch = entry.sketch();
                    IncomingFile file = IncomingFile.uploaded(
                            entry, sketch, append.getWrittenWallMs(index), append.getKnownAtIndex());
                    contents.files().put(file.path(), new Member(file, sketch));
                }
            }
        }
        return contents;
    }

    private List<SnapshotBlock> appends(long from, long through) {
        List<SnapshotBlock> appends = new ArrayList<>();
        long first = Math.max(from, table.row.getOpenChunk().getFromSnapshot());
        long last = Math.min(through, table.head().getSnapshotId());
        if (table.row.hasOpenChunk() && first <= last) {
            try (Rows.Cursor rows = SnapshotBlocks.scan(table, first, last)) {
                for (; rows.valid(); rows.next()) {
                    appends.add(SnapshotBlocks.decode(rows.value()));
                }
            }
        }
        return appends;
    }

    private static void widen(OpenChunkHead.Builder head, ByteString partition) {
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        if (head.getFirstPartition().isEmpty() || order.compare(partition, head.getFirstPartition()) < 0) {
            head.setFirstPartition(partition);
        }
        if (order.compare(partition, head.getLastPartition()) > 0) {
            head.setLastPartition(partition);
        }
    }

    private static StoredEntry entry(SnapshotBlock append, int index) {
        return new StoredEntry(append.getEntryKeys(index).toByteArray(), append.getFiles(index), 0);
    }
}
