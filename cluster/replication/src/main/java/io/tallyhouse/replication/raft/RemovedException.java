package io.tallyhouse.replication.raft;

/** The group has removed this member. */
public final class RemovedException extends RuntimeException {
    public RemovedException() {
        super("this replica was removed from its group", null, false, false);
    }
}
