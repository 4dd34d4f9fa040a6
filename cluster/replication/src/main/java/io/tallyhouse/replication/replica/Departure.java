package io.tallyhouse.replication.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhouse.replication.raft.GroupContext;
import io.tallyhouse.replication.raft.LeaderReplies;
import io.tallyhouse.replication.raft.RaftGroup;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Reply;
import io.tallyhouse.replication.wire.Standing;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What a replica does before its node stops, so that the stop fails no command. */
record Departure(Replica replica, GroupContext context) {
    private static final Duration READMISSION_POLL = Duration.ofMillis(20);

    /** In a rolling restart the node before this one may be up, and not yet a voter again. */
    CompletableFuture<Void> awaitReadmission() {
        return replica.inSession(current -> {
            Standing own = current.standing();
            Members members = own.getCommitted();
            if (current.raft().flatMap(RaftGroup::leader).isEmpty()
                    || members.getVotersCount() != 2
                    || !members.getVotersList().contains(own.getSelf())
                    || members.getLearnersList().stream()
                            .noneMatch(learner -> context.transport().isConnected(learner.getNode()))) {
                return completedFuture(null);
            }
            CompletableFuture<Void> later = new CompletableFuture<>();
            context.loop().schedule(() -> later.complete(null), READMISSION_POLL);
            return later.thenCompose(_ -> awaitReadmission());
        });
    }

    /** Hands leadership to any voter that is caught up, if this replica leads. */
    CompletableFuture<Reply> resign() {
        return replica.inSession(current -> {
            Standing own = current.standing();
            return own.getCaughtUpList().stream()
                    .filter(member -> !member.equals(own.getSelf())
                            && own.getCommitted().getVotersList().contains(member))
                    .findFirst()
                    .flatMap(successor -> current.raft()
                            .map(raft -> raft.submit(LeaderRequest.newBuilder()
                                    .setHandOverTo(successor.getNode())
                                    .build())))
                    .orElse(completedFuture(LeaderReplies.DONE));
        });
    }
}
