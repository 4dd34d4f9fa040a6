package io.tallyhouse.model.events;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Says that a post's rows are in the table from this snapshot on.
 *
 * @param truncatedTimes how many values were finer than a microsecond, and were cut toward the past
 * @param replacedTexts how many values had half of a character, which became U+FFFD
 */
public record Receipt(long snapshotId, long rows, long truncatedTimes, long replacedTexts) {
    /** For rows that are exactly as they were sent. */
    public Receipt(long snapshotId, long rows) {
        this(snapshotId, rows, 0, 0);
    }

    /** For this post and a later one together. */
    public Receipt plus(Receipt later) {
        return new Receipt(
                later.snapshotId,
                rows + later.rows,
                truncatedTimes + later.truncatedTimes,
                replacedTexts + later.replacedTexts);
    }

    /** The fields of the reply, in which a count of changed values appears only if there were some. */
    public Map<String, Long> fields() {
        Map<String, Long> fields = new LinkedHashMap<>();
        fields.put("snapshot-id", snapshotId);
        fields.put("rows", rows);
        if (truncatedTimes > 0) {
            fields.put("truncated-times", truncatedTimes);
        }
        if (replacedTexts > 0) {
            fields.put("replaced-texts", replacedTexts);
        }
        return fields;
    }
}
