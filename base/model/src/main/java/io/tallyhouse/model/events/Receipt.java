package io.tallyhouse.model.events;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Says that a post's rows are in the table from this snapshot on.
 *
 * @param truncatedTimes how many values were finer than a microsecond, and were cut toward the past
 * @param replacedTexts how many values had half of a character, which became U+FFFD
 * @param rejected the events that {@code on-error=skip} left out, in their order
 * @param duplicates how many events were dropped because their ids had landed; empty unless the table drops those
 */
public record Receipt(
        long snapshotId,
        long rows,
        long truncatedTimes,
        long replacedTexts,
        List<RejectedEvent> rejected,
        OptionalLong duplicates) {
    /** For a table that keeps duplicates. */
    public Receipt(long snapshotId, long rows, long truncatedTimes, long replacedTexts, List<RejectedEvent> rejected) {
        this(snapshotId, rows, truncatedTimes, replacedTexts, rejected, OptionalLong.empty());
    }

    /** For a post that left nothing out. */
    public Receipt(long snapshotId, long rows, long truncatedTimes, long replacedTexts) {
        this(snapshotId, rows, truncatedTimes, replacedTexts, List.of());
    }

    /** For rows that are exactly as they were sent. */
    public Receipt(long snapshotId, long rows) {
        this(snapshotId, rows, 0, 0);
    }

    /** With that many of its rows dropped. */
    public Receipt withDuplicates(long count) {
        return new Receipt(snapshotId, rows - count, truncatedTimes, replacedTexts, rejected, OptionalLong.of(count));
    }

    /** The fields of the reply, in which a count of changed values appears only if there were some. */
    public Map<String, Object> fields(boolean listsRejected) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("snapshot-id", snapshotId);
        fields.put("rows", rows);
        duplicates.ifPresent(count -> fields.put("duplicates", count));
        if (truncatedTimes > 0) {
            fields.put("truncated-times", truncatedTimes);
        }
        if (replacedTexts > 0) {
            fields.put("replaced-texts", replacedTexts);
        }
        if (listsRejected) {
            fields.put("rejected", rejected);
        }
        return fields;
    }
}
