package io.tallyhouse.model.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotSummary;

/** A snapshot's summary as Iceberg spells it. */
public final class Summaries {
    public static final String RESTORED_ID = "restored-snapshot-id";

    /** Names the SQL statement that made the snapshot. */
    public static final String QUERY_ID = "tallyhouse.query-id";

    /** With {@code true}, a create-or-replace lands over the rows that were committed while it was being written. */
    public static final String DISCARDS_LATER_ROWS = "tallyhouse.discards-later-rows";

    /** The id of the snapshot that the commit read, if it emptied the table before it added its own rows. */
    public static final String EMPTIED = "tallyhouse.emptied";

    /** How many rows a statement changed or deleted, where it rewrote files that hold more. */
    public static final String CHANGED_ROWS = "tallyhouse.changed-rows";

    /** One of the catalog's counts, by the number of its field in a {@link Snapshot}, and then in those {@link Totals}. */
    public record Count(String key, int field, int totalsField) {
        /** Iceberg leaves out changes of zero. */
        public boolean shows(long value) {
            return value != 0 || field == Snapshot.TOTALS_FIELD_NUMBER;
        }

        private long in(Snapshot snapshot) {
            Totals totals = (Totals) snapshot.getField(Snapshot.getDescriptor().findFieldByNumber(field));
            return (Long) totals.getField(Totals.getDescriptor().findFieldByNumber(totalsField));
        }
    }

    public static final ImmutableList<Count> COUNTS = Streams.concat(
                    counts(
                            Snapshot.ADDED_FIELD_NUMBER,
                            SnapshotSummary.ADDED_FILES_PROP,
                            SnapshotSummary.ADDED_DELETE_FILES_PROP,
                            SnapshotSummary.ADDED_RECORDS_PROP,
                            SnapshotSummary.ADDED_FILE_SIZE_PROP,
                            SnapshotSummary.ADDED_POS_DELETES_PROP,
                            SnapshotSummary.ADDED_EQ_DELETES_PROP),
                    counts(
                            Snapshot.REMOVED_FIELD_NUMBER,
                            SnapshotSummary.DELETED_FILES_PROP,
                            SnapshotSummary.REMOVED_DELETE_FILES_PROP,
                            SnapshotSummary.DELETED_RECORDS_PROP,
                            SnapshotSummary.REMOVED_FILE_SIZE_PROP,
                            SnapshotSummary.REMOVED_POS_DELETES_PROP,
                            SnapshotSummary.REMOVED_EQ_DELETES_PROP),
                    counts(
                            Snapshot.TOTALS_FIELD_NUMBER,
                            SnapshotSummary.TOTAL_DATA_FILES_PROP,
                            SnapshotSummary.TOTAL_DELETE_FILES_PROP,
                            SnapshotSummary.TOTAL_RECORDS_PROP,
                            SnapshotSummary.TOTAL_FILE_SIZE_PROP,
                            SnapshotSummary.TOTAL_POS_DELETES_PROP,
                            SnapshotSummary.TOTAL_EQ_DELETES_PROP))
            .collect(ImmutableList.toImmutableList());

    private static final Set<String> COUNT_KEYS = Set.copyOf(Lists.transform(COUNTS, Count::key));

    private Summaries() {}

    /** The snapshot that this one restored. An engine's summary may be a copy of another's, and says nothing. */
    public static OptionalLong restoredId(Snapshot snapshot) {
        Long id = Longs.tryParse(snapshot.getSummaryOrDefault(RESTORED_ID, ""));
        boolean isRestore = snapshot.getAlias() == 0 && snapshot.getOperation() == Operation.OVERWRITE;
        return isRestore && id != null && id >= 0 && id < snapshot.getId() ? OptionalLong.of(id) : OptionalLong.empty();
    }

    /** The snapshot has no row from any between this id and its own. */
    public static long builtOn(Snapshot snapshot) {
        return snapshot.getTotals().getDataFiles() == 0
                ? 0
                : restoredId(snapshot).orElse(snapshot.getId() - 1);
    }

    public static String operation(Snapshot snapshot) {
        return snapshot.getOperation().name().toLowerCase(Locale.ROOT);
    }

    /** The writer's properties and the catalog's counts, which win. It leaves out {@code operation}. */
    public static Map<String, String> of(Snapshot snapshot) {
        Map<String, String> summary = new LinkedHashMap<>(snapshot.getSummaryMap());
        summary.keySet().removeIf(Summaries::isCount);
        for (Count count : COUNTS) {
            long value = count.in(snapshot);
            if (count.shows(value)) {
                summary.put(count.key(), Long.toString(value));
            }
        }
        return summary;
    }

    /** Whether the key is the catalog's, so that a writer's value for it is not shown. */
    public static boolean isCount(String key) {
        return COUNT_KEYS.contains(key);
    }

    /** @param keys in the order of the fields of {@link Totals} */
    private static Stream<Count> counts(int field, String... keys) {
        return IntStream.range(0, keys.length).mapToObj(index -> new Count(keys[index], field, index + 1));
    }
}
