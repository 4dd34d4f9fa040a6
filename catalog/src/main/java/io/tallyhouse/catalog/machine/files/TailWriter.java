package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import io.tallyhouse.model.catalog.Commit;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores a commit that release 0.3.0 or an earlier one logged, in a {@link Tail} and {@link Runs} as it did. Those decide when
 * the logged tidyings doom each object, and so whether a later logged commit is sent back for another check.
 */
public final class TailWriter implements EntryWriter {
    private final TableEdit table;
    private final Commit commit;
    private final Tail tail;

    public TailWriter(TableEdit table, Commit commit) {
        this.table = table;
        this.commit = commit;
        this.tail = new Tail(table);
    }

    @Override
    public boolean admits(CommitHeader header, FileChanges changes) {
        return Tail.admits(table, header, changes);
    }

    @Override
    public boolean mustSettle() {
        return false;
    }

    @Override
    public boolean isYoung(StoredEntry live) {
        return tail.holds(live);
    }

    @Override
    public void addYoung(List<IncomingFile> files) {
        for (IncomingFile file : files) {
            table.put(
                    table.key(RowKind.LIVE).add(file.entry().key()),
                    file.entry().encoded().toByteArray());
            table.paths.addAll(table, List.of(file));
            tail.add(file.entry(), file.object().getWrittenWallMs());
        }
    }

    @Override
    public void settle() {
        tail.settleAll();
    }

    @Override
    public void write(List<StoredEntry> removed, List<IncomingFile> added, ColumnSums columns) {
        List<StoredEntry> run = new ArrayList<>();
        List<StoredEntry> others = new ArrayList<>();
        for (StoredEntry entry : removed) {
            boolean inRun = isYoung(entry) && Runs.suits(commit, removed.size(), entry);
            (inRun ? run : others).add(entry);
        }
        others.stream().filter(this::isYoung).forEach(entry -> ChunkRows.index(table, entry.key()));
        tail.drop(removed.stream().filter(this::isYoung).map(StoredEntry::key).toList(), run);
        ChunkRows.remove(table, others);
        added.forEach(file -> ChunkRows.seal(table, List.of(file)));
    }

    @Override
    public void writeSnapshots(List<SnapshotRow> snapshots) {
        snapshots.forEach(
                row -> table.put(SnapshotBlocks.key(table, row.getSnapshot().getId()), row));
    }

    @Override
    public void finish() {
        tail.afterCommit();
    }
}
