package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.Newest;
import io.tallyhouse.catalog.protocol.tables.TailFiles;
import io.tallyhouse.catalog.protocol.tables.TailFilesOrBuilder;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Where releases 0.2.0 and 0.3.0 kept the files of a table's latest small appends. Each is a lone {@code LIVE} row that is
 * neither indexed nor counted in the stored statistics, and the table's row says where they lie. An idle table keeps its tail.
 * The first new commit <em>settles</em> it, which makes the files ordinary ones.
 */
public final class Tail {
    /** No snapshot joins the tail, or makes a run of its files, more than this many ids after the oldest of them. */
    public static final int SPAN = 1024;

    private static final int MAX_FILES = 512;
    private static final int MAX_BYTES = 1 << 20;
    private static final int MAX_PARTITIONS = 16;
    private static final int MAX_PARTITION_BYTES = 64;
    private static final int MAX_FILES_A_COMMIT = 32;
    private static final long SETTLE_WITHIN_MS = 100;

    private final TableEdit table;
    private @Nullable List<StoredEntry> entries;

    /** It remembers what it has read, so it serves one command. */
    public Tail(TableEdit table) {
        this.table = table;
    }

    /** Whether the commit is a small blind append for which there is room. */
    static boolean admits(TableView table, CommitHeader header, FileChanges changes) {
        Commit commit = header.getCommit();
        TailFilesOrBuilder tail = table.row.getTailOrBuilder();
        if (!table.follows(CommandRules.RELEASE_0_2)
                || table.row.getCompactionDisabled()
                || header.getRestore()
                || commit.getSnapshotsCount() != 1
                || commit.getSnapshots(0).getOperation() != Operation.APPEND
                || Commits.isEdit(commit, commit.getSnapshots(0))
                || changes.getAdditionsCount() > Math.min(MAX_FILES_A_COMMIT, MAX_FILES - tail.getFiles())
                || (table.row.hasTail() && table.nextSnapshotId() - tail.getFromSnapshot() >= SPAN)) {
            return false;
        }
        long bytes = tail.getEntryBytes();
        Set<ByteString> partitions = new HashSet<>(tail.getPartitionsList());
        for (FileChanges.Addition addition : changes.getAdditionsList()) {
            FileEntry file = addition.getFile();
            if (KnownObjects.isOurs(file.getPath()) || file.getPartition().size() > MAX_PARTITION_BYTES) {
                return false;
            }
            bytes += addition.getSerializedSize();
            partitions.add(UnsafeByteOperations.unsafeWrap(EntryKeys.partitionPrefix(file)));
        }
        return bytes <= MAX_BYTES && partitions.size() <= MAX_PARTITIONS;
    }

    /** The tail's files that the snapshots {@code [from, through]} added, in that order. */
    public static List<StoredEntry> read(TableView table, long from, long through) {
        TailFilesOrBuilder tail = table.row.getTailOrBuilder();
        BitSet snapshots = snapshots(tail);
        long base = tail.getFromSnapshot();
        int first = snapshots.nextSetBit(Math.clamp(from - base, 0, SPAN));
        long last = Math.min(through, base + snapshots.length() - 1);
        List<StoredEntry> entries = new ArrayList<>();
        if (first < 0 || base + first > last) {
            return entries;
        }
        for (ByteString partition : tail.getPartitionsList()) {
            try (Rows.Cursor rows =
                    table.scan(liveKey(table, partition, base + first), liveKey(table, partition, last + 1))) {
                while (rows.valid()) {
                    int bit = (int) (EntryKeys.addedSnapshot(rows.key()) - base);
                    if (snapshots.get(bit)) {
                        entries.add(new StoredEntry(
                                Key.tail(rows.key(), Key.TABLE_PREFIX_BYTES),
                                UnsafeByteOperations.unsafeWrap(rows.value()),
                                0));
                        rows.next();
                    } else {
                        // A commit in between may have added any number of files.
                        rows.seek(liveKey(table, partition, base + snapshots.nextSetBit(bit)));
                    }
                }
            }
        }
        entries.sort(StoredEntry.AS_ADDED);
        return entries;
    }

    /** For a live file. */
    boolean holds(StoredEntry file) {
        TailFilesOrBuilder tail = table.row.getTailOrBuilder();
        long bit = file.addedSnapshot() - tail.getFromSnapshot();
        return bit >= 0 && bit < SPAN && snapshots(tail).get((int) bit);
    }

    void add(StoredEntry entry, long writtenWallMs) {
        TailFiles.Builder tail = table.row.getTailBuilder();
        note(tail, List.of(entry));
        tail.setNewest(Newest.newBuilder()
                .setWrittenWallMs(Math.max(tail.getNewest().getWrittenWallMs(), writtenWallMs))
                .setKnownAtIndex(table.now.index()));
    }

    /** For files that are being removed, of which some may make a run. */
    void drop(List<byte[]> entryKeys, List<StoredEntry> run) {
        if (!entryKeys.isEmpty()) {
            Set<byte[]> gone = new TreeSet<>(EntryKeys::compareOrigins);
            gone.addAll(entryKeys);
            List<StoredEntry> left = entries().stream()
                    .filter(entry -> !gone.contains(entry.key()))
                    .toList();
            if (!run.isEmpty()) {
                Runs.make(table, run, run.getFirst().removedSnapshot());
            }
            keepOnly(left);
        }
    }

    void afterCommit() {
        if (isStretched()) {
            table.tidyBy(table.now.logTimeMs() + SETTLE_WITHIN_MS);
        }
    }

    /** Settles the files that compaction has passed over, before they keep new ones out. */
    public void tidy(StepBudget budget) {
        if (table.isDropped()) {
            settle(Long.MAX_VALUE, budget);
        } else if (isStretched()) {
            settle(table.head().getSnapshotId() - SPAN / 2, budget);
        }
    }

    public void settleAll() {
        settle(Long.MAX_VALUE, new StepBudget(Integer.MAX_VALUE));
    }

    private boolean isStretched() {
        return table.row.hasTail()
                && table.nextSnapshotId() - table.row.getTailOrBuilder().getFromSnapshot() > SPAN * 3 / 4;
    }

    private void settle(long through, StepBudget budget) {
        if (!table.row.hasTail() || budget.isSpent()) {
            return;
        }
        List<StoredEntry> all = entries();
        ColumnSums sums = new ColumnSums(ColumnSums.stored(table));
        int settled = 0;
        for (long previous = 0; settled < all.size(); settled++) {
            StoredEntry entry = all.get(settled);
            // One bit stands for all the files of a snapshot.
            if (entry.addedSnapshot() > through || (budget.isSpent() && entry.addedSnapshot() != previous)) {
                break;
            }
            previous = entry.addedSnapshot();
            ChunkRows.index(table, entry.key());
            sums.add(entry);
            budget.spend(1);
        }
        sums.store(table);
        keepOnly(all.subList(settled, all.size()));
    }

    private List<StoredEntry> entries() {
        if (entries == null) {
            entries = read(table, 0, Long.MAX_VALUE);
        }
        return entries;
    }

    private void keepOnly(List<StoredEntry> left) {
        entries = left;
        if (left.isEmpty()) {
            table.row.clearTail();
        } else {
            TailFiles.Builder tail = TailFiles.newBuilder()
                    .setNewest(table.row.getTailOrBuilder().getNewest());
            note(tail, left);
            table.row.setTail(tail);
        }
    }

    /** @param added in order, and newer than all that the tail has */
    private static void note(TailFiles.Builder tail, List<StoredEntry> added) {
        if (tail.getFiles() == 0) {
            tail.setFromSnapshot(added.getFirst().addedSnapshot());
        }
        BitSet snapshots = snapshots(tail);
        for (StoredEntry entry : added) {
            snapshots.set((int) (entry.addedSnapshot() - tail.getFromSnapshot()));
            ByteString partition = UnsafeByteOperations.unsafeWrap(EntryKeys.partitionPrefix(entry.key()));
            if (!tail.getPartitionsList().contains(partition)) {
                tail.addPartitions(partition);
            }
            tail.setFiles(tail.getFiles() + 1)
                    .setEntryBytes(tail.getEntryBytes() + entry.encoded().size());
        }
        tail.setSnapshots(UnsafeByteOperations.unsafeWrap(snapshots.toByteArray()));
    }

    private static BitSet snapshots(TailFilesOrBuilder tail) {
        return BitSet.valueOf(tail.getSnapshots().asReadOnlyByteBuffer());
    }

    private static byte[] liveKey(TableView table, ByteString partition, long addedSnapshot) {
        return table.key(RowKind.LIVE)
                .add(partition.toByteArray())
                .addLong(addedSnapshot)
                .bytes();
    }
}
