package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Puts a small append in the {@link OpenChunk}, and seals that and the files of any other commit into chunks. */
public final class ChunkWriter implements EntryWriter {
    private final TableEdit table;

    /** The files of a small append, until their snapshot's row is written. */
    private @Nullable List<IncomingFile> young;

    public ChunkWriter(TableEdit table) {
        this.table = table;
    }

    @Override
    public boolean admits(CommitHeader header, FileChanges changes) {
        return OpenChunk.admits(header, changes);
    }

    @Override
    public boolean mustSettle() {
        return table.row.hasTail();
    }

    @Override
    public boolean isYoung(StoredEntry live) {
        return table.openChunk.covers(live.addedSnapshot());
    }

    @Override
    public void addYoung(List<IncomingFile> files) {
        if (table.openChunk.isFull()) {
            settle();
        }
        young = files;
    }

    @Override
    public void settle() {
        new Tail(table).settleAll();
        if (table.row.hasOpenChunk()) {
            ColumnSums columns = new ColumnSums(ColumnSums.stored(table));
            write(List.of(), List.of(), columns);
            columns.store(table);
        }
    }

    /** A young file that is removed is sealed as such, so its statistics are never read. */
    @Override
    public void write(List<StoredEntry> removed, List<IncomingFile> added, ColumnSums columns) {
        Map<ByteBuffer, Long> youngRemovals = new HashMap<>();
        List<StoredEntry> sealedRemovals = new ArrayList<>();
        for (StoredEntry entry : removed) {
            if (isYoung(entry)) {
                youngRemovals.put(ByteBuffer.wrap(entry.key()), entry.removedSnapshot());
            } else {
                sealedRemovals.add(entry);
            }
        }
        ChunkRows.remove(table, sealedRemovals);
        List<IncomingFile> sealing = new ArrayList<>();
        for (IncomingFile file : table.openChunk.drain(table)) {
            Long removedBy = youngRemovals.get(ByteBuffer.wrap(file.entry().key()));
            if (removedBy == null) {
                columns.add(file.entry());
            }
            sealing.add(removedBy == null ? file : file.removedBy(removedBy));
        }
        ChunkRows.seal(table, sealing);
        ChunkRows.seal(table, added);
    }

    @Override
    public void writeSnapshots(List<SnapshotRow> snapshots) {
        if (young == null) {
            SnapshotBlocks.pack(
                    table,
                    snapshots.getFirst().getSnapshot().getId(),
                    snapshots.stream().map(SnapshotRow::toByteString).toList(),
                    false);
        } else {
            table.openChunk.append(table, snapshots.getFirst(), young);
        }
    }
}
