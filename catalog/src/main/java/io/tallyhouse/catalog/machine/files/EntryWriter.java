package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import java.util.List;

/**
 * Stores one commit's files and snapshots. The files of small appends stay <em>young</em> for a while: live, but neither
 * indexed nor counted in the stored statistics.
 */
public interface EntryWriter {
    /** A command that an earlier release logged is stored as that release did, on which later outcomes depend. */
    static EntryWriter of(TableEdit table, CommitHeader header) {
        return table.follows(CommandRules.RELEASE_0_4) || table.row.hasOpenChunk()
                ? new ChunkWriter(table)
                : new TailWriter(table, header.getCommit());
    }

    /** Whether the commit's files may stay young. */
    boolean admits(CommitHeader header, FileChanges changes);

    /** Whether there are young files of another kind, which must be settled before any commit. */
    boolean mustSettle();

    boolean isYoung(StoredEntry live);

    /** For a commit that it admits. */
    void addYoung(List<IncomingFile> files);

    /** Indexes all young files, and counts them in the stored statistics. */
    void settle();

    /**
     * @param removed entries of live files, each marked with the snapshot that removes it
     * @param columns the statistics that the commit will store, which gain any young file that this settles
     */
    void write(List<StoredEntry> removed, List<IncomingFile> added, ColumnSums columns);

    /** At least one, in order. */
    void writeSnapshots(List<SnapshotRow> snapshots);

    /** Called once the head has moved. */
    default void finish() {}
}
