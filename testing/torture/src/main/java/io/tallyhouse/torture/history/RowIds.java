package io.tallyhouse.torture.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Splitter;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** An immutable set of row ids, written as ranges: {@code 0-17,19}. */
public final class RowIds {
    public static final RowIds NONE = new RowIds(new BitSet());

    private final BitSet ids;

    private RowIds(BitSet ids) {
        this.ids = ids;
    }

    public static RowIds of(IntStream ids) {
        return new RowIds(ids.collect(BitSet::new, BitSet::set, BitSet::or));
    }

    @JsonCreator
    public static RowIds parse(String ranges) {
        BitSet ids = new BitSet();
        for (String range : Splitter.on(',').omitEmptyStrings().split(ranges)) {
            List<String> ends = Splitter.on('-').splitToList(range);
            ids.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
        }
        return new RowIds(ids);
    }

    public RowIds plus(RowIds other) {
        return combined(other, BitSet::or);
    }

    public RowIds minus(RowIds other) {
        return combined(other, BitSet::andNot);
    }

    public RowIds within(RowIds other) {
        return combined(other, BitSet::and);
    }

    public boolean has(int id) {
        return ids.get(id);
    }

    public int count() {
        return ids.cardinality();
    }

    public boolean isEmpty() {
        return ids.isEmpty();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RowIds rows && ids.equals(rows.ids);
    }

    @Override
    public int hashCode() {
        return ids.hashCode();
    }

    @JsonValue
    @Override
    public String toString() {
        StringJoiner ranges = new StringJoiner(",");
        int first = ids.nextSetBit(0);
        while (first >= 0) {
            int last = ids.nextClearBit(first) - 1;
            ranges.add(first == last ? Integer.toString(first) : first + "-" + last);
            first = ids.nextSetBit(last + 1);
        }
        return ranges.toString();
    }

    private RowIds combined(RowIds other, BiConsumer<BitSet, BitSet> operation) {
        BitSet result = (BitSet) ids.clone();
        operation.accept(result, other.ids);
        return new RowIds(result);
    }
}
