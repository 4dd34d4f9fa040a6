package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Mismatch;
import io.tallyhouse.transport.Service;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Sends MicroRaft's messages, each once the log holds what it promises. */
final class RaftOutbox implements io.microraft.transport.Transport {
    private final GroupContext context;
    private final long generation;
    private final long life;
    private final Supplier<RaftNodeImpl> node;
    private final BooleanSupplier couldNotServe;
    private final BooleanSupplier mayCampaign;
    private long answeredTicket;

    /** @param life drawn at random each time that the replica begins to run Raft */
    RaftOutbox(
            GroupContext context,
            long generation,
            long life,
            Supplier<RaftNodeImpl> node,
            BooleanSupplier couldNotServe,
            BooleanSupplier mayCampaign) {
        this.couldNotServe = couldNotServe;
        this.context = context;
        this.generation = generation;
        this.life = life;
        this.node = node;
        this.mayCampaign = mayCampaign;
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return !endpoint.equals(RaftModels.NOBODY)
                && context.transport().isConnected(RaftModels.member(endpoint).getNode());
    }

    /** Appends are made by {@link Feed}. MicroRaft waits in vain for the answer to its first, and so makes no more. */
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        if (withholdsFrom(target)
                || message instanceof AppendEntriesRequest
                || message instanceof InstallSnapshotRequest
                || (message instanceof PreVoteRequest && !mayCampaign.getAsBoolean())) {
            return;
        }
        Runnable delivery = delivery(target, withBody(envelope(target, message.getTerm()), message));
        if (message instanceof TriggerLeaderElectionRequest) {
            // It promises nothing, and a leader whose disk hangs must be able to send it.
            delivery.run();
        } else {
            context.log().afterSync(delivery);
        }
    }

    /** From any thread. A leader's entries travel before it has synced them. */
    void sendAppend(RaftEndpoint target, Envelope.Builder envelope) {
        context.log().afterStateSync(delivery(target, envelope));
    }

    Envelope.Builder envelope(RaftEndpoint target, int term) {
        return Envelope.newBuilder()
                .setGroup(context.group())
                .setGeneration(generation)
                .setCopied(context.log().state().getCopied())
                .setFromIncarnation(
                        RaftModels.member(node.get().getLocalEndpoint()).getIncarnation())
                .setToIncarnation(RaftModels.member(target).getIncarnation())
                .setTerm(term)
                .setTicket(ticket(term))
                .setWallTimeMs(context.platform().wallTimeMs());
    }

    /** What this replica's requests of that term carry, and no request of another life or term. */
    long ticket(int term) {
        return life + term;
    }

    /** Call it before MicroRaft handles a request, which it answers at once or never. */
    void answering(Envelope request) {
        answeredTicket = request.getTicket();
    }

    boolean withholdsFrom(RaftEndpoint target) {
        return target.equals(RaftModels.NOBODY) || isBeingPutOut(target);
    }

    /** With that change in its log it could not stand, though it may be the only one left with some commits. */
    private boolean isBeingPutOut(RaftEndpoint target) {
        RaftState state = node.get().state();
        return state.role() == RaftRole.LEADER
                && !state.isVotingMember(target)
                && state.committedGroupMembers().isVotingMember(target);
    }

    private Runnable delivery(RaftEndpoint target, Envelope.Builder envelope) {
        ByteString bytes = envelope.build().toByteString();
        return () -> context.transport().send(RaftModels.member(target).getNode(), Service.RAFT, bytes);
    }

    private Envelope.Builder withBody(Envelope.Builder envelope, RaftMessage message) {
        return switch (message) {
            case AppendEntriesSuccessResponse response ->
                envelope.setAppendedThrough(response.getLastLogIndex())
                        .setTicket(answeredTicket)
                        .setRowsBehind(couldNotServe.getAsBoolean())
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber());
            case AppendEntriesFailureResponse response ->
                envelope.setMismatch(mismatch(response.getExpectedNextIndex()))
                        .setTicket(answeredTicket)
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber());
            case PreVoteRequest request ->
                envelope.setPreVote(LogPoints.of(request.getLastLogTerm(), request.getLastLogIndex()));
            case PreVoteResponse response ->
                envelope.setPreVoteGranted(response.isGranted()).setTicket(answeredTicket);
            case VoteRequest request -> {
                LogPoint last = LogPoints.of(request.getLastLogTerm(), request.getLastLogIndex());
                yield request.isSticky() ? envelope.setVote(last) : envelope.setHandoverVote(last);
            }
            case VoteResponse response ->
                envelope.setVoteGranted(response.isGranted()).setTicket(answeredTicket);
            case TriggerLeaderElectionRequest request ->
                envelope.setTakeOver(LogPoints.of(request.getLastLogTerm(), request.getLastLogIndex()));
            default ->
                throw new IllegalArgumentException(
                        "cannot send a " + message.getClass().getSimpleName());
        };
    }

    /** A short log resumes at its end, and a conflicting one at what it knows to be committed. */
    private Mismatch.Builder mismatch(long refusedIndex) {
        RaftState state = node.get().state();
        long last = state.log().lastLogOrSnapshotIndex();
        return Mismatch.newBuilder()
                .setRefusedIndex(refusedIndex)
                .setRetryAfter(last < refusedIndex - 1 ? last : state.commitIndex());
    }
}
