package io.tallyhouse.replication;

import com.google.protobuf.ByteString;

/** The logic of a group. All of its state is in the rows, so a replica can be rebuilt by copying them. */
public interface StateMachine {
    /**
     * Runs on every replica, one command at a time, and must be deterministic. A refusal is a reply like any other:
     * an exception halts the replica.
     */
    ByteString apply(ByteString command, LogPosition position, WritableRows rows);

    /** Runs on any thread, beside commands and other queries. An exception fails only this query. */
    ByteString query(ByteString query, LogPosition position, Rows rows);
}
