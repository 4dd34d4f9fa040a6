package io.tallyhouse.model.catalog;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.tallyhouse.model.Failure;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How far a table has consumed others, as text of the form {@code SOURCE=SNAPSHOT,...}. A snapshot has its parent's unless its
 * summary sets them, so they change together with the rows, and go back with them in a restore.
 */
public final class Offsets {
    /** The key in a summary. */
    public static final String SET = "tallyhouse.offsets";
    /** With this key too, the commit lands only if those are still the table's. */
    public static final String EXPECTED = "tallyhouse.offsets-were";

    /** Enough for 70 sources or more. Every snapshot has a copy. */
    private static final int MAX_CHARS = 4096;

    private Offsets() {}

    /** By the sources' UUIDs. */
    public static SortedMap<String, Long> parse(String text) {
        SortedMap<String, Long> offsets = new TreeMap<>();
        for (String entry : Splitter.on(',').omitEmptyStrings().split(text)) {
            int sign = entry.indexOf('=');
            Long offset = Longs.tryParse(entry.substring(sign + 1));
            if (sign <= 0 || offset == null || offset < 0 || text.length() > MAX_CHARS) {
                throw Failure.INVALID.because(
                        "%s has the form SOURCE=SNAPSHOT,... and at most %d characters".formatted(SET, MAX_CHARS));
            }
            offsets.put(entry.substring(0, sign), offset);
        }
        return offsets;
    }

    /** Offsets that are too long lose those of the sources that are gone. Any others are returned as they are. */
    public static String fitted(String text, Predicate<String> isGone) {
        return text.length() <= MAX_CHARS || text.length() > 2 * MAX_CHARS
                ? text
                : Splitter.on(',')
                        .splitToStream(text)
                        .filter(entry -> !isGone.test(entry.substring(0, Math.max(0, entry.indexOf('=')))))
                        .collect(Collectors.joining(","));
    }

    public static boolean areTooLongIn(Commit commit) {
        return commit.getSnapshotsCount() == 1
                && commit.getSnapshots(0).getSummaryOrDefault(SET, "").length() > MAX_CHARS;
    }

    public static boolean areSetBy(Commit commit) {
        for (SnapshotDraft draft : commit.getSnapshotsList()) {
            if (draft.containsSummary(SET)) {
                return true;
            }
        }
        return false;
    }

    public static String format(Map<String, Long> offsets) {
        return Joiner.on(',').withKeyValueSeparator('=').join(new TreeMap<>(offsets));
    }
}
