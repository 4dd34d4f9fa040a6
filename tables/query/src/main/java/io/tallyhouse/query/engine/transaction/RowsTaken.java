package io.tallyhouse.query.engine.transaction;

import com.google.common.math.LongMath;
import io.tallyhouse.model.catalog.Summaries;
import java.util.HashMap;
import java.util.Map;

/**
 * What statements have taken from a table. A commit that both removes and adds files must say so, since its files do not show it.
 *
 * @param rows how many they changed or deleted
 * @param emptied whether one of them left no row
 */
public record RowsTaken(long rows, boolean emptied) {
    public static final RowsTaken NONE = new RowsTaken(0, false);

    /** Of a statement that replaces every row of the files that it removes. */
    public static final RowsTaken WHOLE_FILES = new RowsTaken(Long.MAX_VALUE, false);

    RowsTaken then(RowsTaken later) {
        return new RowsTaken(LongMath.saturatedAdd(rows, later.rows), emptied || later.emptied);
    }

    /** @param read the snapshot that they changed */
    public Map<String, String> summary(long read) {
        Map<String, String> summary = new HashMap<>();
        if (rows > 0 && rows < Long.MAX_VALUE) {
            summary.put(Summaries.CHANGED_ROWS, Long.toString(rows));
        }
        if (emptied) {
            summary.put(Summaries.EMPTIED, Long.toString(read));
        }
        return summary;
    }
}
