package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.message.RaftMessage;
import io.tallyhouse.replication.wire.Append;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Mismatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives peers' messages to MicroRaft, unless they ask for what this replica must not do. */
final class Inbox {
    private final GroupContext context;
    private final RaftNodeImpl node;
    private final Followers followers;
    private final ApplyQueue applying;

    Inbox(GroupContext context, RaftNodeImpl node, Followers followers, ApplyQueue applying) {
        this.applying = applying;
        this.context = context;
        this.node = node;
        this.followers = followers;
    }

    void receive(String fromNode, Envelope envelope) {
        if (envelope.getToIncarnation()
                != Models.member(node.getLocalEndpoint()).getIncarnation()) {
            return;
        }
        context.wallClock().heard(fromNode, envelope.getWallTimeMs());
        RaftEndpoint sender = Models.endpoint(Member.newBuilder()
                .setNode(fromNode)
                .setIncarnation(envelope.getFromIncarnation())
                .build());
        if (envelope.hasAppendedThrough() || envelope.hasMismatch()) {
            followers.answered(sender);
        }
        // MicroRaft knows no demotion, and would count the votes of members that are out, its own among them.
        if ((envelope.hasPreVoteGranted() || envelope.hasVoteGranted())
                && !(node.state().isVotingMember(sender) && node.state().isVotingMember(node.getLocalEndpoint()))) {
            return;
        }
        RaftMessage message = decode(sender, envelope);
        if (message != null) {
            node.handle(message);
        }
        if (envelope.hasAppendedThrough()) {
            sendWaitingEntries(sender);
        }
    }

    /** A log below the floor may lack an entry that this replica acknowledged and then forgot. */
    boolean reachesFloor(LogPoint last) {
        return LogPoints.ORDER.compare(last, context.log().state().getFloor()) >= 0;
    }

    /** After the answer to a read's empty append, MicroRaft would leave them until the next heartbeat. */
    private void sendWaitingEntries(RaftEndpoint sender) {
        FollowerState follower = follower(sender);
        if (follower != null && follower.nextIndex() <= node.state().log().lastLogOrSnapshotIndex()) {
            node.sendAppendEntriesRequest(sender);
        }
    }

    /** Null unless this replica leads, and the sender is a member. */
    private @Nullable FollowerState follower(RaftEndpoint sender) {
        LeaderState leadership = node.state().leaderState();
        return leadership == null ? null : leadership.getFollowerStateOrNull(sender);
    }

    private @Nullable RaftMessage decode(RaftEndpoint sender, Envelope envelope) {
        return switch (envelope.getBodyCase()) {
            case APPEND -> append(sender, envelope);
            case APPENDED_THROUGH ->
                Models.FACTORY
                        .createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setQuerySequenceNumber(envelope.getQuerySequence())
                        .setFlowControlSequenceNumber(envelope.getFlowSequence())
                        .setLastLogIndex(envelope.getAppendedThrough())
                        .build();
            case MISMATCH ->
                Models.FACTORY
                        .createAppendEntriesFailureResponseBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setQuerySequenceNumber(envelope.getQuerySequence())
                        .setFlowControlSequenceNumber(envelope.getFlowSequence())
                        .setExpectedNextIndex(rewind(sender, envelope))
                        .build();
            case PRE_VOTE_GRANTED ->
                Models.FACTORY
                        .createPreVoteResponseBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setGranted(envelope.getPreVoteGranted())
                        .build();
            case VOTE_GRANTED ->
                Models.FACTORY
                        .createVoteResponseBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setGranted(envelope.getVoteGranted())
                        .build();
            case PRE_VOTE -> campaign(sender, envelope, envelope.getPreVote());
            case VOTE -> campaign(sender, envelope, envelope.getVote());
            case HANDOVER_VOTE -> campaign(sender, envelope, envelope.getHandoverVote());
            case TAKE_OVER -> campaign(sender, envelope, envelope.getTakeOver());
            case DISK_FULL, BODY_NOT_SET -> null;
        };
    }

    private @Nullable RaftMessage append(RaftEndpoint sender, Envelope envelope) {
        Append append = envelope.getAppend();
        if (append.getEntriesCount() > 0 && (context.log().isBacklogged() || applying.isBacklogged() || sparesDisk())) {
            return null;
        }
        return Models.FACTORY
                .createAppendEntriesRequestBuilder()
                .setGroupId(node.getGroupId())
                .setSender(sender)
                .setTerm(envelope.getTerm())
                .setQuerySequenceNumber(envelope.getQuerySequence())
                .setFlowControlSequenceNumber(envelope.getFlowSequence())
                .setPreviousLogTerm(append.getPrevious().getTerm())
                .setPreviousLogIndex(append.getPrevious().getIndex())
                .setCommitIndex(append.getCommitIndex())
                .setLogEntries(upToOwnRemoval(append.getEntriesList()).stream()
                        .map(Models::logEntry)
                        .toList())
                .build();
    }

    /** MicroRaft stops at this member's removal, and fails on a change that follows it in the same message. */
    private List<Entry> upToOwnRemoval(List<Entry> entries) {
        for (int at = 0; at < entries.size(); at++) {
            if (Models.removes(entries.get(at), node.getLocalEndpoint())) {
                return entries.subList(0, at + 1);
            }
        }
        return entries;
    }

    /** A full disk keeps the room that its log has left for when the group cannot do without it. */
    private boolean sparesDisk() {
        return context.disks().ownIsFull()
                && !context.disks().block(node.state().votingMembers());
    }

    /** A message that would have this replica back the log that ends at {@code last}. */
    private @Nullable RaftMessage campaign(RaftEndpoint sender, Envelope envelope, LogPoint last) {
        if (!reachesFloor(last)) {
            return null;
        }
        return switch (envelope.getBodyCase()) {
            case PRE_VOTE ->
                Models.FACTORY
                        .createPreVoteRequestBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setLastLogTerm(last.getTerm())
                        .setLastLogIndex(last.getIndex())
                        .build();
            case TAKE_OVER ->
                Models.FACTORY
                        .createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setLastLogTerm(last.getTerm())
                        .setLastLogIndex(last.getIndex())
                        .build();
            default ->
                Models.FACTORY
                        .createVoteRequestBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setLastLogTerm(last.getTerm())
                        .setLastLogIndex(last.getIndex())
                        .setSticky(envelope.hasVote())
                        .build();
        };
    }

    /**
     * MicroRaft steps back one entry a round trip, and never below what the follower once had. This puts it one step
     * above where the follower asks to resume, even if an old disk took that back, and returns the index to expect.
     */
    private long rewind(RaftEndpoint sender, Envelope envelope) {
        FollowerState follower = follower(sender);
        Mismatch mismatch = envelope.getMismatch();
        if (follower == null
                || envelope.getTerm() != node.state().term()
                || mismatch.getRefusedIndex() != follower.nextIndex()) {
            return mismatch.getRefusedIndex();
        }
        if (mismatch.getRetryAfter() >= follower.nextIndex() - 1) {
            // What it refused was a request of an earlier term.
            return 0;
        }
        follower.matchIndex(Math.min(follower.matchIndex(), mismatch.getRetryAfter()));
        follower.nextIndex(Math.min(follower.nextIndex(), mismatch.getRetryAfter() + 2));
        return follower.nextIndex();
    }
}
