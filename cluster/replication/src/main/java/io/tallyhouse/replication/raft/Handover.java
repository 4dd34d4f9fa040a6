package io.tallyhouse.replication.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.raft.FullDisks.Room;
import io.tallyhouse.replication.wire.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Passes leadership on between two entries. Commands wait meanwhile, and are then sent to the new leader. */
final class Handover {
    private static final Duration POLL = Duration.ofMillis(1);
    private static final Duration PATIENCE = Duration.ofMillis(700);

    private final GroupContext context;
    private final RaftNodeImpl node;
    private final Followers followers;
    private boolean underWay;
    private boolean invited;

    Handover(GroupContext context, RaftNodeImpl node, Followers followers) {
        this.context = context;
        this.node = node;
        this.followers = followers;
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** Success is a redirect, so that the caller learns from the target itself whether it won the election. */
    CompletableFuture<Reply> begin(String target) {
        if (target.equals(context.transport().self())) {
            return completedFuture(LeaderReplies.DONE);
        }
        Optional<RaftEndpoint> successor = followers.caughtUp().stream()
                .filter(member -> member.getNode().equals(target) && hasRoom(target))
                .map(RaftModels::endpoint)
                .filter(node.getCommittedMembers()::isVotingMember)
                .filter(voter -> !followers.hasRowsBehind(voter) || noVoterIsReady())
                .findFirst();
        if (successor.isEmpty() || underWay) {
            return completedFuture(refusal(target));
        }
        underWay = true;
        invited = false;
        CompletableFuture<Boolean> steppedDown = new CompletableFuture<>();
        poll(successor.get(), context.platform().nanoTime(), steppedDown);
        return steppedDown.thenApply(done -> {
            underWay = false;
            return done ? LeaderReplies.redirect(target) : refusal(target);
        });
    }

    void toAnyThatIsReady() {
        readyVoters().forEach(voter -> {
            var _ = begin(RaftModels.member(voter).getNode());
        });
    }

    /** A full node is handed a group only by one that is fuller. */
    private boolean hasRoom(String target) {
        Room room = context.disks().of(target);
        return room == Room.FOR_ALL || room.compareTo(context.disks().own()) > 0;
    }

    /** A leader that must go then has no better choice. */
    private boolean noVoterIsReady() {
        return readyVoters().isEmpty();
    }

    private List<RaftEndpoint> readyVoters() {
        return followers.caughtUp().stream()
                .map(RaftModels::endpoint)
                .filter(node.state().remoteVotingMembers()::contains)
                .filter(voter -> !followers.hasRowsBehind(voter))
                .toList();
    }

    private void poll(RaftEndpoint successor, long startNanos, CompletableFuture<Boolean> steppedDown) {
        RaftState state = node.state();
        LeaderState leadership = state.leaderState();
        FollowerState follower = leadership == null ? null : leadership.getFollowerStateOrNull(successor);
        if (follower == null || context.platform().nanoTime() - startNanos > PATIENCE.toNanos()) {
            steppedDown.complete(leadership == null);
            return;
        }
        BaseLogEntry last = state.log().lastLogOrSnapshotEntry();
        if (!invited && state.commitIndex() == last.getIndex() && follower.matchIndex() == last.getIndex()) {
            invited = true;
            node.send(
                    successor,
                    RaftModels.FACTORY
                            .createTriggerLeaderElectionRequestBuilder()
                            .setGroupId(node.getGroupId())
                            .setSender(state.localEndpoint())
                            .setTerm(state.term())
                            .setLastLogTerm(last.getTerm())
                            .setLastLogIndex(last.getIndex())
                            .build());
        }
        context.loop().schedule(() -> poll(successor, startNanos, steppedDown), POLL);
    }

    private Reply refusal(String target) {
        return LeaderReplies.failure(
                Failure.UNAVAILABLE,
                "%s is not ready to lead group %d: it must be a voter that is caught up and has room"
                        .formatted(target, context.group()));
    }
}
