package io.tallyhouse.replication;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** A consistent view of one group's rows, ordered by unsigned key bytes. Keys starting with 0xFF are reserved. */
public interface Rows {
    /** The first byte of the keys of large rows that are soon deleted, which are best kept away from all others. */
    byte BULKY = (byte) 0xFE;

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
