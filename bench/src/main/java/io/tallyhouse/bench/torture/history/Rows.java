package io.tallyhouse.bench.torture.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Splitter;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** An immutable set of row ids, written as ranges: {@code 0-17,19}. */
public final class Rows {
    public static final Rows NONE = new Rows(new BitSet());

    private final BitSet ids;

    private Rows(BitSet ids) {
        this.ids = ids;
    }

    public static Rows of(IntStream ids) {
        return new Rows(ids.collect(BitSet::new, BitSet::set, BitSet::or));
    }

    @JsonCreator
    public static Rows parse(String ranges) {
        BitSet ids = new BitSet();
        for (String range : Splitter.on(',').omitEmptyStrings().split(ranges)) {
            List<String> ends = Splitter.on('-').splitToList(range);
            ids.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
        }
        return new Rows(ids);
    }

    public Rows plus(Rows other) {
        return combined(other, BitSet::or);
    }

    public Rows minus(Rows other) {
        return combined(other, BitSet::andNot);
    }

    public Rows within(Rows other) {
        return combined(other, BitSet::and);
    }

    public int count() {
        return ids.cardinality();
    }

    public boolean isEmpty() {
        return ids.isEmpty();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Rows rows && ids.equals(rows.ids);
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

    private Rows combined(Rows other, BiConsumer<BitSet, BitSet> operation) {
        BitSet result = (BitSet) ids.clone();
        operation.accept(result, other.ids);
        return new Rows(result);
    }
}
