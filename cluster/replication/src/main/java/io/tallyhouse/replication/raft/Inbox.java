package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.message.RaftMessage;
import io.tallyhouse.replication.wire.Append;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives peers' messages to MicroRaft, unless they ask for what this replica must not do. */
final class Inbox {
    private final GroupContext context;
    private final RaftNodeImpl node;
    private final Followers followers;
    private final ApplyQueue applying;
    private final Feeds feeds;
    private final LogStore store;
    private final RaftOutbox outbox;

    Inbox(
            GroupContext context,
            RaftNodeImpl node,
            Followers followers,
            ApplyQueue applying,
            Feeds feeds,
            LogStore store,
            RaftOutbox outbox) {
        this.outbox = outbox;
        this.feeds = feeds;
        this.store = store;
        this.applying = applying;
        this.context = context;
        this.node = node;
        this.followers = followers;
    }

    void receive(String fromNode, Envelope envelope) {
        if (envelope.getToIncarnation()
                != RaftModels.member(node.getLocalEndpoint()).getIncarnation()) {
            return;
        }
        if (isStrayReply(envelope) || backsLogBelowFloor(envelope)) {
            return;
        }
        context.wallClock().heard(fromNode, envelope.getWallTimeMs());
        RaftEndpoint sender = RaftModels.endpoint(Member.newBuilder()
                .setNode(fromNode)
                .setIncarnation(envelope.getFromIncarnation())
                .build());
        // MicroRaft knows no demotion, and would count the votes of members that are out, its own among them.
        if (isVote(envelope)
                && !(node.state().isVotingMember(sender) && node.state().isVotingMember(node.getLocalEndpoint()))) {
            return;
        }
        RaftMessage message = decode(sender, envelope);
        if (message == null) {
            return;
        }
        // A backup is brought back on every node, so the group has either gone on or moved its ids.
        if (!envelope.getCopied() && node.state().isVotingMember(sender)) {
            context.log().settleCopy();
        }
        if (envelope.hasAppendedThrough() || envelope.hasMismatch()) {
            followers.answered(sender, envelope.getRowsBehind());
            feeds.answered(sender, envelope, () -> node.handle(message));
        } else {
            outbox.answering(envelope);
            node.handle(message);
        }
        if (envelope.hasAppendedThrough() && envelope.getTerm() == node.state().term()) {
            store.countLeaderOnceSynced(envelope.getAppendedThrough());
        }
        feeds.send();
    }

    /** It answers another life or term of this replica, or confirms entries that this replica cannot have sent. */
    private boolean isStrayReply(Envelope envelope) {
        int term = node.state().term();
        return switch (envelope.getBodyCase()) {
            case PRE_VOTE_GRANTED -> envelope.getTicket() != outbox.ticket(term + 1);
            case VOTE_GRANTED, MISMATCH, APPENDED_THROUGH ->
                envelope.getTicket() != outbox.ticket(term)
                        || envelope.getAppendedThrough() > node.state().log().lastLogOrSnapshotIndex();
            case APPEND, PRE_VOTE, VOTE, HANDOVER_VOTE, TAKE_OVER, DISK_FULL, BODY_NOT_SET -> false;
        };
    }

    /** MicroRaft votes for itself whatever its log, so it is the others' votes that must not reach it. */
    private boolean backsLogBelowFloor(Envelope envelope) {
        return isVote(envelope) && !reachesFloor(RaftModels.last(node.state()));
    }

    private static boolean isVote(Envelope envelope) {
        return envelope.hasPreVoteGranted() || envelope.hasVoteGranted();
    }

    /** A log below the floor may lack an entry that this replica acknowledged and then forgot. */
    boolean reachesFloor(LogPoint last) {
        return LogPoints.ORDER.compare(last, context.log().state().getFloor()) >= 0;
    }

    /** An answer loses its flow sequence and the refused index, which are for {@link Feed} alone. */
    private @Nullable RaftMessage decode(RaftEndpoint sender, Envelope envelope) {
        return switch (envelope.getBodyCase()) {
            case APPEND -> append(sender, envelope);
            case APPENDED_THROUGH ->
                RaftModels.FACTORY
                        .createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setQuerySequenceNumber(envelope.getQuerySequence())
                        .setLastLogIndex(envelope.getAppendedThrough())
                        .build();
            case MISMATCH ->
                RaftModels.FACTORY
                        .createAppendEntriesFailureResponseBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setQuerySequenceNumber(envelope.getQuerySequence())
                        .build();
            case PRE_VOTE_GRANTED ->
                RaftModels.FACTORY
                        .createPreVoteResponseBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setGranted(envelope.getPreVoteGranted())
                        .build();
            case VOTE_GRANTED ->
                RaftModels.FACTORY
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
        if (append.getEntriesCount() > 0 && (context.log().isBacklogged() || applying.isBacklogged())) {
            return null;
        }
        // A full disk keeps the room that its log has left for when the group cannot do without it. It still answers,
        // as
        // to a heartbeat, or it would be put out. With no flow sequence, that does not prompt the leader to send again.
        boolean declines = append.getEntriesCount() > 0 && context.disks().ownIsFull() && !envelope.getLacksRoom();
        return RaftModels.FACTORY
                .createAppendEntriesRequestBuilder()
                .setGroupId(node.getGroupId())
                .setSender(sender)
                .setTerm(envelope.getTerm())
                .setQuerySequenceNumber(envelope.getQuerySequence())
                .setFlowControlSequenceNumber(declines ? 0 : envelope.getFlowSequence())
                .setPreviousLogTerm(append.getPrevious().getTerm())
                .setPreviousLogIndex(append.getPrevious().getIndex())
                .setCommitIndex(append.getCommitIndex())
                .setLogEntries(upToOwnRemoval(declines ? List.of() : append.getEntriesList()).stream()
                        .map(RaftModels::logEntry)
                        .toList())
                .build();
    }

    /** MicroRaft stops at this member's removal, and fails on a change that follows it in the same message. */
    private List<Entry> upToOwnRemoval(List<Entry> entries) {
        for (int at = 0; at < entries.size(); at++) {
            if (RaftModels.removes(entries.get(at), node.getLocalEndpoint())) {
                return entries.subList(0, at + 1);
            }
        }
        return entries;
    }

    /** A message that would have this replica back the log that ends at {@code last}. */
    private @Nullable RaftMessage campaign(RaftEndpoint sender, Envelope envelope, LogPoint last) {
        if (!reachesFloor(last)) {
            return null;
        }
        return switch (envelope.getBodyCase()) {
            case PRE_VOTE ->
                RaftModels.FACTORY
                        .createPreVoteRequestBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setLastLogTerm(last.getTerm())
                        .setLastLogIndex(last.getIndex())
                        .build();
            case TAKE_OVER ->
                RaftModels.FACTORY
                        .createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(node.getGroupId())
                        .setSender(sender)
                        .setTerm(envelope.getTerm())
                        .setLastLogTerm(last.getTerm())
                        .setLastLogIndex(last.getIndex())
                        .build();
            default ->
                RaftModels.FACTORY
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
}
