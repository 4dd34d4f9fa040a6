package io.tallyhouse.replication;

/** The rows as one command sees them: reads show its own writes, and others see all of those or none. */
public interface WritableRows extends Rows {
    /** Takes ownership of both arrays. */
    void put(byte[] key, byte[] value);

    void delete(byte[] key);
}
