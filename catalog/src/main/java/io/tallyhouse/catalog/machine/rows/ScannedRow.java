package io.tallyhouse.catalog.machine.rows;

/** A row that was read from a range. It is never compared, so its arrays need no equality. */
@SuppressWarnings("ArrayRecordComponent")
public record ScannedRow(byte[] key, byte[] value) {
    /** The key without the table and kind that start it. */
    public byte[] suffix() {
        return Key.tail(key, Key.TABLE_PREFIX_BYTES);
    }

    /** The number that the suffix starts with. */
    public long number() {
        return Key.longAt(key, Key.TABLE_PREFIX_BYTES);
    }
}
