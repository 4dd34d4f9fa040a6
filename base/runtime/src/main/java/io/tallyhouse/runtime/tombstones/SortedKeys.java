package io.tallyhouse.runtime.tombstones;

/** A database at one moment. A deleted key leaves a tombstone there, which a cursor must step over to reach the next row. */
public interface SortedKeys {
    /** The rows in {@code [from, to)}. It starts on the first, and never steps beyond {@code to}. */
    Range open(byte[] from, byte[] to);

    /** Whether crossing a range that has no row takes about so many steps, or more. The answer costs no more than that. */
    boolean takesSteps(byte[] from, byte[] to, int steps);

    /** A cursor that counts. */
    interface Range extends AutoCloseable {
        boolean valid();

        byte[] key();

        byte[] value();

        void next();

        void seek(byte[] key);

        /** The tombstones that its latest move stepped over. */
        long skipped();

        @Override
        void close();
    }
}
