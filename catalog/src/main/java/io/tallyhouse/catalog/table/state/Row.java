package io.tallyhouse.catalog.table.state;

/** A row that was read from a range. It is never compared, so its arrays need no equality. */
@SuppressWarnings("ArrayRecordComponent")
record Row(byte[] key, byte[] value) {
    /** The key without the table and kind that start it. */
    byte[] suffix() {
        return Key.tail(key, Key.TABLE_PREFIX_BYTES);
    }

    /** The number that the suffix starts with. */
    long number() {
        return Key.longAt(key, Key.TABLE_PREFIX_BYTES);
    }
}
