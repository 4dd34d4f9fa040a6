package io.tallyhouse.replication;

/** The rows as one command sees them: reads show its own writes, and others see all of those or none. */
public interface WritableRows extends Rows {
    /** Takes ownership of both arrays. */
    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /**
     * A delete that is gone as soon as it meets its row, so that later scans and merges do not pay for it. Nothing but one
     * put may ever have been done to the key, or an earlier value could come back, and nothing may be done to it again.
     */
    default void deleteForGood(byte[] key) {
        delete(key);
    }
}
