package io.tallyhouse.replication;

import com.google.protobuf.MessageLite;
import java.util.function.Function;
import java.util.function.Supplier;

/** The rows as one command sees them: reads show its own writes, and others see all of those or none. */
public interface WritableRows extends Rows {
    /** Takes ownership of both arrays. */
    void put(byte[] key, byte[] value);

    /** The message may be encoded later, or not at all if the row is soon written again. */
    default void put(byte[] key, MessageLite value) {
        put(key, value.toByteArray());
    }

    void delete(byte[] key);

    /**
     * Runs the work, but takes its writes back if it meets a bug. A bug fails alike on every replica, so all of them give
     * {@code instead} and go on. What may be this replica's own trouble is thrown, and halts it: a failed read, or an
     * {@link IllegalStateException}, which the machines keep for a damaged row or an unknown command.
     */
    default <T> T wholeOr(Function<WritableRows, T> work, Supplier<T> instead) {
        RowBuffer draft = new RowBuffer(this, 0);
        T result = draft.wholeOr(work, instead);
        draft.drainTo(this);
        return result;
    }
}
