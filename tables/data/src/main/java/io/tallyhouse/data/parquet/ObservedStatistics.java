package io.tallyhouse.data.parquet;

import java.nio.ByteBuffer;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** The true statistics of a page or a chunk, to hold the stated ones against. */
final class ObservedStatistics {
    private final PlainValues order;
    private long nulls;
    private long missingLists;
    private boolean hasNan;
    private @Nullable ByteBuffer least;
    private @Nullable ByteBuffer greatest;

    ObservedStatistics(PlainValues order) {
        this.order = order;
    }

    void addNull() {
        nulls++;
    }

    /** A list or map around the column is null or empty. Some writers count that as a null, and some do not. */
    void addMissingList() {
        missingLists++;
    }

    void addNan() {
        hasNan = true;
    }

    void add(ByteBuffer value) {
        if (least == null || order.compare(value, least) < 0) {
            least = value;
        }
        if (greatest == null || order.compare(value, greatest) > 0) {
            greatest = value;
        }
    }

    void add(ObservedStatistics part) {
        nulls += part.nulls;
        missingLists += part.missingLists;
        hasNan |= part.hasNan;
        if (part.least != null && part.greatest != null) {
            add(part.least);
            add(part.greatest);
        }
    }

    boolean hasValue() {
        return hasNan || least != null;
    }

    /** Some readers use the older bounds, one bound alone, or bounds whose order the footer does not name. */
    boolean bearsOut(@Nullable Statistics stated) {
        return stated == null
                || ((!stated.isSetNull_count() || hasNulls(stated.null_count))
                        && isWithin(stated.min, stated.max)
                        && isWithin(stated.min_value, stated.max_value)
                        // A reader may answer min() and max() with these.
                        && (!stated.is_min_value_exact || isAtMost(least, stated.min_value))
                        && (!stated.is_max_value_exact || isAtMost(stated.max_value, greatest)));
    }

    /** @param count negative if it is not known */
    boolean hasNulls(long count) {
        return count < 0 || (count >= nulls && count <= nulls + missingLists);
    }

    /** Parquet lets bounds leave NaNs out, but Arrow and DuckDB then judge a NaN as if it lay between them. */
    boolean isWithin(@Nullable ByteBuffer lower, @Nullable ByteBuffer upper) {
        return isAtMost(lower, least) && isAtMost(greatest, upper) && (!hasNan || upper == null || order.isNan(upper));
    }

    /** True if either is missing. */
    boolean isAtMost(@Nullable ByteBuffer left, @Nullable ByteBuffer right) {
        return left == null
                || right == null
                || (order.isValue(left) && order.isValue(right) && order.compare(left, right) <= 0);
    }
}
