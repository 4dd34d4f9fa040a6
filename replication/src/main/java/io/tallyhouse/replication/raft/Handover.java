package io.tallyhouse.replication.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.wire.Reply;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Passes leadership on between two entries. Commands wait meanwhile, and are then sent to the new leader. */
final class Handover {
    private static final Duration POLL = Duration.ofMillis(1);
    private static final int MAX_POLLS = 300;

    private final GroupContext context;
    private final RaftNodeImpl node;
    private boolean underWay;

    Handover(GroupContext context, RaftNodeImpl node) {
        this.context = context;
        this.node = node;
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** Success is a redirect, so that the caller learns from the target itself whether it won the election. */
    CompletableFuture<Reply> begin(String target) {
        if (target.equals(context.transport().self())) {
            return completedFuture(Replies.DONE);
        }
        Optional<RaftEndpoint> successor = Followers.caughtUp(node, context.transport()).stream()
                .filter(member -> member.getNode().equals(target))
                .map(Models::endpoint)
                .filter(node.getCommittedMembers()::isVotingMember)
                .findFirst();
        if (successor.isEmpty() || underWay) {
            return completedFuture(refusal(target));
        }
        underWay = true;
        CompletableFuture<Boolean> steppedDown = new CompletableFuture<>();
        awaitSameLog(successor.get(), MAX_POLLS, steppedDown);
        return steppedDown.thenApply(done -> {
            underWay = false;
            return done ? Replies.redirect(target) : refusal(target);
        });
    }

    private void awaitSameLog(RaftEndpoint successor, int pollsLeft, CompletableFuture<Boolean> steppedDown) {
        RaftState state = node.state();
        LeaderState leadership = state.leaderState();
        FollowerState follower = leadership == null ? null : leadership.getFollowerStateOrNull(successor);
        long last = state.log().lastLogOrSnapshotIndex();
        if (follower == null || pollsLeft == 0) {
            steppedDown.complete(leadership == null);
        } else if (state.commitIndex() == last && follower.matchIndex() == last) {
            var _ = node.transferLeadership(successor)
                    .whenComplete((_, problem) -> steppedDown.complete(problem == null));
        } else {
            context.loop().schedule(() -> awaitSameLog(successor, pollsLeft - 1, steppedDown), POLL);
        }
    }

    private Reply refusal(String target) {
        return Replies.failure(
                Failure.UNAVAILABLE,
                "%s is not ready to lead group %d: it must be a voter that is caught up"
                        .formatted(target, context.group()));
    }
}
