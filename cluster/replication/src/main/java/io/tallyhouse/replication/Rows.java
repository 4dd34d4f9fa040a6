package io.tallyhouse.replication;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A consistent view of one group's rows, ordered by unsigned key bytes. Keys starting with 0xFF are reserved. */
public interface Rows {
    /** The first byte of the keys of large rows that are soon deleted, which are best kept away from all others. */
    byte BULKY = (byte) 0xFE;

    /** Look-ups of absent keys are cheapest if few rows share this many first bytes with them. */
    int RANGE_BYTES = 13;

    /** The first key above all that start with {@code prefix}, which must have a byte below 0xFF. */
    static byte[] after(byte[] prefix) {
        int last = prefix.length - 1;
        while (prefix[last] == (byte) 0xFF) {
            last--;
        }
        byte[] next = Arrays.copyOf(prefix, last + 1);
        next[last]++;
        return next;
    }

    /** The caller must not change the array. */
    byte @Nullable [] get(byte[] key);

    /** A busy row may have been kept parsed. */
    default <T extends MessageLite> @Nullable T get(byte[] key, Parser<T> parser) {
        return RowValue.parse(get(key), parser);
    }

    /** The rows in {@code [from, to)}. The cursor starts on the first. */
    Cursor scan(byte[] from, byte[] to);

    /** Whether it shows writes made after it was opened is undefined. */
    interface Cursor extends AutoCloseable {
        boolean valid();

        byte[] key();

        /** The caller must not change the array. */
        byte[] value();

        void next();

        /** Moves forward to the first row at or after {@code key}. */
        void seek(byte[] key);

        @Override
        void close();
    }
}
