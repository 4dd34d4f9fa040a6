package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.tallyhouse.replication.wire.Envelope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's appends, in place of MicroRaft's, which has one in flight. News goes at once to as many followers as a
 * majority needs. The others are spares, and get it in their next round. A spare that overtakes one takes its place.
 */
final class Feeds {
    private final GroupContext context;
    private final Supplier<RaftNodeImpl> node;
    private final RaftOutbox outbox;
    private final Followers followers;
    private final CatchUp catchUp;
    private final Comparator<Feed> bestFirst;
    /** As last ranked. */
    private final List<Feed> feeds = new ArrayList<>();

    private boolean sparesWait;

    Feeds(GroupContext context, Supplier<RaftNodeImpl> node, RaftOutbox outbox, Followers followers) {
        this.context = context;
        this.node = node;
        this.outbox = outbox;
        this.followers = followers;
        this.catchUp = new CatchUp(context, node, followers);
        this.bestFirst = Comparator.comparing((Feed feed) -> !state().isVotingMember(feed.peer()))
                .thenComparing(feed -> !feed.isFlowing() || !context.transport().isConnected(feed.node()))
                .thenComparingLong(feed -> context.rounds().lateness(feed.node()));
    }

    /** Call it whenever MicroRaft may have added an entry or begun to confirm reads. */
    void send() {
        update();
        if (!hasNews()) {
            return;
        }
        feeds.sort(bestFirst);
        for (int rank = 0; rank < feeds.size(); rank++) {
            Feed feed = feeds.get(rank);
            if (rank < needed() || feed.isOwed()) {
                feed.send();
            } else if (!sparesWait && feed.hasNews()) {
                sparesWait = true;
                context.rounds().joinSpares(this::sendToSpares);
            }
        }
    }

    void callAll() {
        update();
        feeds.forEach(Feed::call);
    }

    void tick() {
        update();
        feeds.forEach(Feed::tick);
        send();
    }

    /** Runs {@code handling}, in which MicroRaft learns of a follower's answer, and then acts on the answer. */
    void answered(RaftEndpoint sender, Envelope answer, Runnable handling) {
        Feed feed = find(sender);
        long matchedBefore = feed == null ? 0 : feed.matchIndex();
        handling.run();
        if (feed == null || !feed.isCurrent() || answer.getTerm() != state().term()) {
            return;
        }
        context.rounds().answered(answer.getFlowSequence());
        if (answer.hasMismatch()) {
            feed.refused(answer.getFlowSequence(), answer.getMismatch());
            return;
        }
        feed.accepted(answer.getFlowSequence(), feed.matchIndex() > matchedBefore);
        if (feeds.indexOf(feed) >= needed() && state().isVotingMember(sender)) {
            for (Feed chosen : feeds.subList(0, needed())) {
                if (chosen.matchIndex() < feed.matchIndex()) {
                    context.rounds().overtaken(chosen.node());
                }
            }
        }
    }

    private void sendToSpares() {
        sparesWait = false;
        update();
        feeds.forEach(Feed::send);
    }

    private int needed() {
        return state().logReplicationQuorumSize() - 1;
    }

    private boolean hasNews() {
        for (Feed feed : feeds) {
            if (feed.hasNews()) {
                return true;
            }
        }
        return false;
    }

    private void update() {
        RaftState state = state();
        feeds.removeIf(feed -> !feed.isCurrent() || outbox.withholdsFrom(feed.peer()));
        if (state.leaderState() != null) {
            for (RaftEndpoint member : state.remoteMembers()) {
                if (find(member) == null && !outbox.withholdsFrom(member)) {
                    feeds.add(new Feed(context, state, member, outbox, followers, catchUp));
                }
            }
        }
    }

    private @Nullable Feed find(RaftEndpoint member) {
        for (Feed feed : feeds) {
            if (feed.peer().equals(member)) {
                return feed;
            }
        }
        return null;
    }

    private RaftState state() {
        return node.get().state();
    }
}
