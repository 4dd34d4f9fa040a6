package io.tallyhouse.replication.raft;

/** The group has removed this incarnation, which can never be a member again. */
public final class RemovedException extends RuntimeException {
    public RemovedException() {
        super("this replica was removed from its group", null, false, false);
    }
}
