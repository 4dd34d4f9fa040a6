package io.tallyhouse.maintenance.audit;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Totals;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Works out the totals of a run of snapshots from their entries, by other means than the catalog's, which it checks. */
final class TotalsByEntries {
    private final long firstSnapshot;
    private final NavigableMap<Long, Totals.Builder> steps = new TreeMap<>();
    private final Totals.Builder running = Totals.newBuilder();

    TotalsByEntries(long firstSnapshot) {
        this.firstSnapshot = firstSnapshot;
    }

    /** Counts a file in the snapshots {@code [from, until)}. */
    void add(FileEntry file, long from, long until) {
        Totals one = totalsOf(file);
        accumulate(stepAt(from), one, 1);
        accumulate(stepAt(until), one, -1);
    }

    /** Call with rising ids, after all entries have been added. */
    Totals advanceTo(long snapshotId) {
        NavigableMap<Long, Totals.Builder> passed = steps.headMap(snapshotId, true);
        passed.values().forEach(step -> accumulate(running, step.build(), 1));
        passed.clear();
        return running.build();
    }

    private Totals.Builder stepAt(long snapshotId) {
        return steps.computeIfAbsent(Math.max(snapshotId, firstSnapshot), _ -> Totals.newBuilder());
    }

    private static Totals totalsOf(FileEntry file) {
        Totals.Builder one = Totals.newBuilder().setSizeBytes(file.getSizeBytes());
        if (file.getKind() == FileKind.DATA) {
            return one.setDataFiles(1).setRecords(file.getRecordCount()).build();
        }
        return file.getKind() == FileKind.POSITION_DELETES
                ? one.setDeleteFiles(1)
                        .setPositionDeletes(file.getRecordCount())
                        .build()
                : one.setDeleteFiles(1)
                        .setEqualityDeletes(file.getRecordCount())
                        .build();
    }

    private static void accumulate(Totals.Builder sum, Totals term, int sign) {
        sum.setDataFiles(sum.getDataFiles() + sign * term.getDataFiles())
                .setDeleteFiles(sum.getDeleteFiles() + sign * term.getDeleteFiles())
                .setRecords(sum.getRecords() + sign * term.getRecords())
                .setSizeBytes(sum.getSizeBytes() + sign * term.getSizeBytes())
                .setPositionDeletes(sum.getPositionDeletes() + sign * term.getPositionDeletes())
                .setEqualityDeletes(sum.getEqualityDeletes() + sign * term.getEqualityDeletes());
    }
}
