package io.tallyhouse.replication.log;

import io.tallyhouse.replication.wire.LogRecord;
import java.util.Arrays;
import java.util.Objects;

/** Where one group's consecutive entries lie in the shared log, in 16 bytes each. Not thread-safe. */
final class EntryIndex {
    private static final int MIN_SLOTS = 256;

    private long[] positions = new long[MIN_SLOTS];
    private int[] lengths = new int[MIN_SLOTS];
    private int[] terms = new int[MIN_SLOTS];
    private int head;
    private int count;
    private long first = 1;
    private int termBeforeFirst;

    long first() {
        return first;
    }

    long last() {
        return first + count - 1;
    }

    boolean contains(long index) {
        return index >= first && index <= last();
    }

    long position(long index) {
        return positions[slot(index)];
    }

    int length(long index) {
        return lengths[slot(index)];
    }

    int term(long index) {
        return terms[slot(index)];
    }

    /** Zero if it is not known. */
    int termBefore(long index) {
        if (index == first) {
            return termBeforeFirst;
        }
        return contains(index - 1) ? term(index - 1) : 0;
    }

    /** Replaces every entry from this one's index on, and all of them if it adjoins none. */
    void put(long position, LogRecord record) {
        long index = record.getEntry().getIndex();
        if (index < first || index > last() + 1) {
            first = index;
            termBeforeFirst = 0;
        }
        count = (int) (index - first);
        if (head + count == positions.length) {
            int end = head + Math.max(MIN_SLOTS, 2 * count);
            positions = Arrays.copyOfRange(positions, head, end);
            lengths = Arrays.copyOfRange(lengths, head, end);
            terms = Arrays.copyOfRange(terms, head, end);
            head = 0;
        }
        count++;
        positions[slot(index)] = position;
        lengths[slot(index)] = LogFrame.storedBytes(record);
        terms[slot(index)] = record.getEntry().getTerm();
    }

    void dropBefore(long position) {
        while (count > 0 && positions[head] < position) {
            termBeforeFirst = terms[head];
            head++;
            first++;
            count--;
        }
    }

    private int slot(long index) {
        return head + Objects.checkIndex((int) (index - first), count);
    }
}
