package io.tallyhouse.data.parquet;

import static org.apache.parquet.format.Statistics._Fields.IS_MAX_VALUE_EXACT;
import static org.apache.parquet.format.Statistics._Fields.IS_MIN_VALUE_EXACT;
import static org.apache.parquet.format.Statistics._Fields.MAX;
import static org.apache.parquet.format.Statistics._Fields.MAX_VALUE;
import static org.apache.parquet.format.Statistics._Fields.MIN;
import static org.apache.parquet.format.Statistics._Fields.MIN_VALUE;
import static org.apache.parquet.format.Statistics._Fields.NULL_COUNT;

import io.tallyhouse.data.thrift.ThriftStruct;
import java.nio.ByteBuffer;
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

    void addNulls(int count) {
        nulls += count;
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
    boolean bearsOut(@Nullable ThriftStruct stated) {
        if (stated == null) {
            return true;
        }
        ByteBuffer lower = stated.buffer(MIN_VALUE);
        ByteBuffer upper = stated.buffer(MAX_VALUE);
        return (!stated.has(NULL_COUNT) || hasNulls(stated.number(NULL_COUNT)))
                && isWithin(stated.buffer(MIN), stated.buffer(MAX))
                && isWithin(lower, upper)
                // A reader may answer min() and max() with these.
                && (stated.number(IS_MIN_VALUE_EXACT) == 0 || isAtMost(least, lower))
                && (stated.number(IS_MAX_VALUE_EXACT) == 0 || isAtMost(upper, greatest));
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
