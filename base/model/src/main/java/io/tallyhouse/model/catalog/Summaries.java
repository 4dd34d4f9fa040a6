package io.tallyhouse.model.catalog;

import com.google.common.primitives.Longs;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.iceberg.SnapshotSummary;

/** A snapshot's summary as Iceberg spells it. */
public final class Summaries {
    public static final String RESTORED_ID = "restored-snapshot-id";

    /** With {@code true}, a create-or-replace lands over the rows that were committed while it was being written. */
    public static final String DISCARDS_LATER_ROWS = "tallyhouse.discards-later-rows";

    private Summaries() {}

    /** The snapshot that this one restored. An engine's summary may be a copy of another's, and says nothing. */
    public static OptionalLong restoredId(Snapshot snapshot) {
        Long id = Longs.tryParse(snapshot.getSummaryOrDefault(RESTORED_ID, ""));
        boolean isRestore = snapshot.getAlias() == 0 && snapshot.getOperation() == Operation.OVERWRITE;
        return isRestore && id != null && id >= 0 && id < snapshot.getId() ? OptionalLong.of(id) : OptionalLong.empty();
    }

    public static String operation(Snapshot snapshot) {
        return snapshot.getOperation().name().toLowerCase(Locale.ROOT);
    }

    /** The writer's properties and the catalog's counts, which win. It leaves out {@code operation}. */
    public static Map<String, String> of(Snapshot snapshot) {
        Map<String, String> summary = new LinkedHashMap<>(snapshot.getSummaryMap());
        Totals added = snapshot.getAdded();
        putChange(summary, SnapshotSummary.ADDED_FILES_PROP, added.getDataFiles());
        putChange(summary, SnapshotSummary.ADDED_DELETE_FILES_PROP, added.getDeleteFiles());
        putChange(summary, SnapshotSummary.ADDED_RECORDS_PROP, added.getRecords());
        putChange(summary, SnapshotSummary.ADDED_FILE_SIZE_PROP, added.getSizeBytes());
        putChange(summary, SnapshotSummary.ADDED_POS_DELETES_PROP, added.getPositionDeletes());
        putChange(summary, SnapshotSummary.ADDED_EQ_DELETES_PROP, added.getEqualityDeletes());
        Totals removed = snapshot.getRemoved();
        putChange(summary, SnapshotSummary.DELETED_FILES_PROP, removed.getDataFiles());
        putChange(summary, SnapshotSummary.REMOVED_DELETE_FILES_PROP, removed.getDeleteFiles());
        putChange(summary, SnapshotSummary.DELETED_RECORDS_PROP, removed.getRecords());
        putChange(summary, SnapshotSummary.REMOVED_FILE_SIZE_PROP, removed.getSizeBytes());
        putChange(summary, SnapshotSummary.REMOVED_POS_DELETES_PROP, removed.getPositionDeletes());
        putChange(summary, SnapshotSummary.REMOVED_EQ_DELETES_PROP, removed.getEqualityDeletes());
        Totals totals = snapshot.getTotals();
        summary.put(SnapshotSummary.TOTAL_DATA_FILES_PROP, Long.toString(totals.getDataFiles()));
        summary.put(SnapshotSummary.TOTAL_DELETE_FILES_PROP, Long.toString(totals.getDeleteFiles()));
        summary.put(SnapshotSummary.TOTAL_RECORDS_PROP, Long.toString(totals.getRecords()));
        summary.put(SnapshotSummary.TOTAL_FILE_SIZE_PROP, Long.toString(totals.getSizeBytes()));
        summary.put(SnapshotSummary.TOTAL_POS_DELETES_PROP, Long.toString(totals.getPositionDeletes()));
        summary.put(SnapshotSummary.TOTAL_EQ_DELETES_PROP, Long.toString(totals.getEqualityDeletes()));
        return summary;
    }

    private static void putChange(Map<String, String> summary, String key, long count) {
        if (count == 0) {
            summary.remove(key);
        } else {
            summary.put(key, Long.toString(count));
        }
    }
}
