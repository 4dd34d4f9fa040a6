package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.transport.Transport;
import java.util.ArrayList;
import java.util.List;

/** What a leader knows of its followers. */
final class Followers {
    private static final long NEARLY_CAUGHT_UP_ENTRIES = 128;
    private static final long ANSWER_WITHIN_MS = 500L * Timers.SPEED;

    private Followers() {}

    static boolean answers(RaftNodeImpl leader, FollowerState follower) {
        return leader.getClock().millis() - follower.responseTimestamp() <= ANSWER_WITHIN_MS;
    }

    /** The leader, and the members that answer it and lack little. */
    static List<Member> caughtUp(RaftNodeImpl leader, Transport transport) {
        RaftState state = leader.state();
        List<Member> members = new ArrayList<>(List.of(Models.member(state.localEndpoint())));
        for (RaftEndpoint endpoint : state.remoteMembers()) {
            FollowerState follower = state.leaderState().getFollowerState(endpoint);
            if (answers(leader, follower)
                    && transport.isConnected(Models.member(endpoint).getNode())
                    && follower.matchIndex() >= Math.max(1, state.commitIndex() - NEARLY_CAUGHT_UP_ENTRIES)) {
                members.add(Models.member(endpoint));
            }
        }
        return members;
    }
}
