package io.tallyhouse.query.engine;

import com.google.protobuf.ByteString;
import java.io.OutputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/** What one attempt at a statement needs from whoever keeps the query's state. An exception from it ends the attempt. */
public interface Attempt {
    /** What the last attempt saved, or empty: the pins that it chose, and how far its write got. A few kilobytes. */
    ByteString checkpoint();

    /** Makes a checkpoint durable. It must throw if the query was cancelled or has passed to another attempt. */
    void save(ByteString checkpoint);

    /**
     * As {@link #save}, just before the statement changes anything. Once it has returned, the query can no longer be
     * cancelled, and is attempted until it has an outcome. A later {@link #save} means that the change was refused, and
     * that the statement is starting over.
     */
    void saveBeforeCommit(ByteString checkpoint);

    /** The write has landed. Only its result is left to give, which may still fail. */
    void landed(StatementOutcome outcome);

    /** The statement is about to fail with an error that may tell of its rows. The token records that it read them. */
    default void failingAfterReads(String transaction) {}

    /** Whether little would be lost if the statement gave up its slot now, and did not wait for data that is out of reach. */
    default boolean isCheapToRerun() {
        return false;
    }

    /** The statement has its process, so the time from now on is its own. The supplier gives the CPU time that it has had. */
    default void started(Supplier<Duration> cpu) {}

    /** The statement is about to give its process back, after which that supplier is no longer its own. */
    default void leftItsProcess() {}

    /** A UUIDv7 that a resend of the query gets too, even if the ledger has lost this run. */
    Optional<UUID> lastingKey();

    /** The cluster's clock. */
    InstantSource clock();

    /** From 0 to 1, about once a second. It must not block. */
    void progress(double fraction);

    /** Takes the result as one Arrow IPC stream. A write's result is one row with its count. It is left open. */
    OutputStream results();
}
