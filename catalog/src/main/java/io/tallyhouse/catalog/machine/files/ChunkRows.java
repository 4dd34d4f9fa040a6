package io.tallyhouse.catalog.machine.files;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.protocol.tables.ChunkRow;
import io.tallyhouse.catalog.protocol.tables.Newest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Keeps a {@link Chunk} and the rows that index it in step, from sealing through removals to discarding. */
public final class ChunkRows {
    /** Removing one file rewrites its chunk. One that is sealed with no live file is spared that, and may be larger. */
    private static final int MAX_LIVE_BYTES = 32 << 10;

    /** Fewer objects are as cheaply doomed one by one. */
    private static final int MIN_DOOMED_TOGETHER = 4;

    private static final class Draft {
        final List<IncomingFile> files = new ArrayList<>();
        long bytes;

        /** Files that stay are not put with files that go, which every listing of the head would then read. */
        boolean takes(StoredEntry entry) {
            return files.getLast().entry().isLive() == entry.isLive()
                    && (!entry.isLive() || bytes + entry.encoded().size() <= MAX_LIVE_BYTES);
        }

        byte[] firstKey() {
            return files.getFirst().entry().key();
        }

        byte[] lastKey() {
            return files.getLast().entry().key();
        }
    }

    private ChunkRows() {}

    /** @param files in the order of their adding, and all newer than any that is sealed already */
    public static void seal(TableEdit table, List<IncomingFile> files) {
        List<Draft> drafts = cut(files);
        for (int first = 0, end = 0; first < drafts.size(); first = end) {
            // A listing of changes must merge these drafts, since their files came in turns.
            byte[] last = drafts.get(first).lastKey();
            for (;
                    end < drafts.size()
                            && EntryKeys.compareOrigins(drafts.get(end).firstKey(), last) <= 0;
                    end++) {
                byte[] own = drafts.get(end).lastKey();
                last = EntryKeys.compareOrigins(own, last) > 0 ? own : last;
            }
            for (Draft draft : drafts.subList(first, end)) {
                link(table, draft, last);
            }
        }
        table.paths.addAll(table, files);
    }

    /** @param removed entries of sealed live files, each marked with the snapshot that removes it */
    public static void remove(TableEdit table, List<StoredEntry> removed) {
        Map<Chunk, List<StoredEntry>> byChunk = new LinkedHashMap<>();
        for (StoredEntry entry : removed) {
            Chunk chunk = Objects.requireNonNull(table.chunks.holding(RowKind.LIVE, entry.key()));
            byChunk.computeIfAbsent(chunk, _ -> new ArrayList<>()).add(entry);
        }
        byChunk.forEach((chunk, entries) -> mark(table, chunk, entries));
        countRemoved(table, removed);
    }

    /** As {@link #remove}, for one chunk's files that have been counted already. */
    static void mark(TableEdit table, Chunk chunk, List<StoredEntry> removed) {
        replace(table, chunk, chunk.marking(removed));
        retire(table, chunk, removed);
    }

    /**
     * Discards the files that one snapshot removed and no readable one holds, and says what that cost.
     *
     * @param removedSnapshot zero for the live files of a dropped table, which skip the queue
     * @param heldSnapshot the newest that holds any of them, or zero
     */
    public static int discard(TableEdit table, Chunk chunk, long removedSnapshot, long heldSnapshot) {
        Predicate<StoredEntry> isGone =
                entry -> entry.removedSnapshot() == removedSnapshot && entry.addedSnapshot() > heldSnapshot;
        List<StoredEntry> gone = chunk.entries().stream().filter(isGone).toList();
        if (gone.isEmpty()) {
            return StepBudget.FILE;
        }
        Chunk rest = chunk.without(isGone);
        replace(table, chunk, rest);
        if (removedSnapshot != 0) {
            table.row.setRemovedFiles(table.row.getRemovedFiles() - gone.size());
            if (!rest.hasRemovedBy(removedSnapshot)) {
                table.delete(removalKey(table, chunk, removedSnapshot));
            }
        }
        int rewriting = StepBudget.together(chunk.entries().size());
        // A restore gives an object another entry, and only the object's own row counts those.
        boolean mayBeShared =
                chunk.hasRevivedFiles() || (removedSnapshot != 0 && table.row.getLastUndelete() >= removedSnapshot);
        if (mayBeShared || gone.size() < MIN_DOOMED_TOGETHER) {
            gone.forEach(entry -> KnownObjects.dropEntry(table, entry));
            return rewriting + gone.size() * StepBudget.FILE;
        }
        DoomedBatches.add(table, removedSnapshot, gone, chunk.newest());
        return rewriting + StepBudget.FILE;
    }

    /** Lets listings of changes find the chunk. */
    public static void index(TableEdit table, byte[] chunkKey) {
        table.put(additionKey(table, chunkKey), chunkKey);
    }

    public static void countRemoved(TableEdit table, long files, long snapshotId) {
        table.row
                .setRemovedFiles(table.row.getRemovedFiles() + files)
                .setLastRemoval(Math.max(table.row.getLastRemoval(), snapshotId));
    }

    private static void countRemoved(TableEdit table, List<StoredEntry> entries) {
        for (StoredEntry entry : entries) {
            if (!entry.isLive()) {
                countRemoved(table, 1, entry.removedSnapshot());
            }
        }
    }

    /** The drafts are in the order of their first files. */
    private static List<Draft> cut(List<IncomingFile> files) {
        checkArgument(
                Comparators.isInStrictOrder(Lists.transform(files, IncomingFile::entry), StoredEntry.AS_ADDED),
                "the files are not in the order of their adding");
        List<Draft> drafts = new ArrayList<>();
        Map<ByteBuffer, Draft> byPartition = new HashMap<>();
        for (IncomingFile file : files) {
            ByteBuffer partition =
                    ByteBuffer.wrap(EntryKeys.partitionPrefix(file.entry().key()));
            Draft draft = byPartition.get(partition);
            if (draft == null || !draft.takes(file.entry())) {
                draft = new Draft();
                drafts.add(draft);
                byPartition.put(partition, draft);
            }
            draft.files.add(file);
            draft.bytes += file.entry().encoded().size();
        }
        return drafts;
    }

    private static void link(TableEdit table, Draft draft, byte[] lastInterleaved) {
        ChunkRow.Builder header = ChunkRow.newBuilder();
        Newest.Builder newest = header.getNewestBuilder();
        for (IncomingFile file : draft.files) {
            newest.setWrittenWallMs(
                            Math.max(newest.getWrittenWallMs(), file.object().getWrittenWallMs()))
                    .setKnownAtIndex(
                            Math.max(newest.getKnownAtIndex(), file.object().getKnownAtIndex()));
            header.setRevived(header.getRevived() || file.isRevived());
        }
        if (EntryKeys.compareOrigins(lastInterleaved, draft.lastKey()) > 0) {
            header.setInterleavedThrough(UnsafeByteOperations.unsafeWrap(EntryKeys.origin(lastInterleaved)));
        }
        List<StoredEntry> entries = Lists.transform(draft.files, IncomingFile::entry);
        Chunk chunk = Chunk.of(draft.lastKey(), header, entries);
        table.put(rowKey(table, chunk), chunk.encode());
        index(table, chunk.key());
        retire(table, chunk, entries);
        countRemoved(table, entries);
    }

    /** Queues the chunk for each snapshot that removes any of these entries. */
    private static void retire(TableEdit table, Chunk chunk, List<StoredEntry> entries) {
        long queued = 0;
        for (StoredEntry entry : entries) {
            if (!entry.isLive() && entry.removedSnapshot() != queued) {
                queued = entry.removedSnapshot();
                table.put(removalKey(table, chunk, queued), chunk.key());
                RetiredQueue.retireChunk(table, chunk.key(), queued);
            }
        }
    }

    private static void replace(TableEdit table, Chunk before, Chunk after) {
        table.chunks.forget(before);
        table.delete(rowKey(table, before));
        if (after.entries().isEmpty()) {
            table.delete(additionKey(table, before.key()));
        } else {
            table.put(rowKey(table, after), after.encode());
        }
    }

    private static Key rowKey(TableView table, Chunk chunk) {
        return table.key(chunk.kind()).add(chunk.key());
    }

    private static Key additionKey(TableView table, byte[] chunkKey) {
        return table.key(RowKind.ADDITION).add(EntryKeys.origin(chunkKey));
    }

    private static Key removalKey(TableView table, Chunk chunk, long snapshotId) {
        return table.key(RowKind.REMOVAL).addLong(snapshotId).add(EntryKeys.origin(chunk.key()));
    }
}
