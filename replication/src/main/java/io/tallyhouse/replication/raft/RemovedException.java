package io.tallyhouse.replication.raft;

import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Members;
import java.util.stream.Stream;

/** The group has removed this member. */
public final class RemovedException extends RuntimeException {
    private final boolean replaced;

    /** @param members committed after the removal */
    public RemovedException(Member removed, Members members) {
        super("this replica was removed from its group", null, false, false);
        replaced = Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream())
                .anyMatch(member -> member.getNode().equals(removed.getNode()) && !member.equals(removed));
    }

    /** Whether it made way for another incarnation of its node, which means that its disk had been lost. */
    public boolean wasReplaced() {
        return replaced;
    }
}
