package io.tallyhouse.replication;

import com.google.protobuf.ByteString;
import java.time.Duration;

/**
 * The logic of a group. All of its state is in the rows, so a replica can be rebuilt by copying them. Commands, queries
 * and replies that start with 0xFF are reserved.
 */
public interface StateMachine {
    /**
     * Runs on every replica, one command at a time, and must be deterministic. A refusal is a reply like any other:
     * an exception halts the replica.
     */
    ByteString apply(ByteString command, LogPosition position, WritableRows rows);

    /** Runs on any thread, beside commands and other queries. An exception fails only this query. */
    ByteString query(ByteString query, LogPosition position, Rows rows);

    /** Whether the command is a small one that readers cannot do without. Full disks keep some room for those. */
    default boolean servesReaders(ByteString command) {
        return false;
    }

    /**
     * Runs like a command, before any other, when the group goes on from a copy that may lack acknowledged commands:
     * after a rebuild, or from a backup. Whatever the rows count must jump past all that those commands could have issued.
     *
     * @param gap from the last command that the copy holds until the rebuild, by the wall clock; negative if that is behind the copy
     */
    default void rebuilt(Duration gap, LogPosition position, WritableRows rows) {}

    /** Follows {@link #rebuilt} unless the copy is sure to be whole, or the operator answers for the access that it allows. */
    default void suspendAccess(LogPosition position, WritableRows rows) {}
}
