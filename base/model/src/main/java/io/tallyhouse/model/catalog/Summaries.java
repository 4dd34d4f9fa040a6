package io.tallyhouse.model.catalog;

import com.google.common.primitives.Longs;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.apache.iceberg.SnapshotSummary;

/** A snapshot's summary as Iceberg spells it. */
public final class Summaries {
    public static final String RESTORED_ID = "restored-snapshot-id";

    /** With {@code true}, a create-or-replace lands over the rows that were committed while it was being written. */
    public static final String DISCARDS_LATER_ROWS = "tallyhouse.discards-later-rows";

    private static final Set<String> COUNT_KEYS = countKeys();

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
        summary.keySet().removeIf(Summaries::isCount);
        forEachCount(snapshot, (key, count) -> summary.put(key, Long.toString(count)));
        return summary;
    }

    /** Whether the key is the catalog's, so that a writer's value for it is not shown. */
    public static boolean isCount(String key) {
        return COUNT_KEYS.contains(key);
    }

    /** It leaves out changes of zero, as Iceberg does. */
    public static void forEachCount(Snapshot snapshot, ObjLongConsumer<String> action) {
        counts(
                snapshot,
                (key, change) -> {
                    if (change != 0) {
                        action.accept(key, change);
                    }
                },
                action);
    }

    private static void counts(Snapshot snapshot, ObjLongConsumer<String> change, ObjLongConsumer<String> total) {
        Totals added = snapshot.getAdded();
        change.accept(SnapshotSummary.ADDED_FILES_PROP, added.getDataFiles());
        change.accept(SnapshotSummary.ADDED_DELETE_FILES_PROP, added.getDeleteFiles());
        change.accept(SnapshotSummary.ADDED_RECORDS_PROP, added.getRecords());
        change.accept(SnapshotSummary.ADDED_FILE_SIZE_PROP, added.getSizeBytes());
        change.accept(SnapshotSummary.ADDED_POS_DELETES_PROP, added.getPositionDeletes());
        change.accept(SnapshotSummary.ADDED_EQ_DELETES_PROP, added.getEqualityDeletes());
        Totals removed = snapshot.getRemoved();
        change.accept(SnapshotSummary.DELETED_FILES_PROP, removed.getDataFiles());
        change.accept(SnapshotSummary.REMOVED_DELETE_FILES_PROP, removed.getDeleteFiles());
        change.accept(SnapshotSummary.DELETED_RECORDS_PROP, removed.getRecords());
        change.accept(SnapshotSummary.REMOVED_FILE_SIZE_PROP, removed.getSizeBytes());
        change.accept(SnapshotSummary.REMOVED_POS_DELETES_PROP, removed.getPositionDeletes());
        change.accept(SnapshotSummary.REMOVED_EQ_DELETES_PROP, removed.getEqualityDeletes());
        Totals totals = snapshot.getTotals();
        total.accept(SnapshotSummary.TOTAL_DATA_FILES_PROP, totals.getDataFiles());
        total.accept(SnapshotSummary.TOTAL_DELETE_FILES_PROP, totals.getDeleteFiles());
        total.accept(SnapshotSummary.TOTAL_RECORDS_PROP, totals.getRecords());
        total.accept(SnapshotSummary.TOTAL_FILE_SIZE_PROP, totals.getSizeBytes());
        total.accept(SnapshotSummary.TOTAL_POS_DELETES_PROP, totals.getPositionDeletes());
        total.accept(SnapshotSummary.TOTAL_EQ_DELETES_PROP, totals.getEqualityDeletes());
    }

    private static Set<String> countKeys() {
        Set<String> keys = new HashSet<>();
        counts(Snapshot.getDefaultInstance(), (key, _) -> keys.add(key), (key, _) -> keys.add(key));
        return Set.copyOf(keys);
    }
}
