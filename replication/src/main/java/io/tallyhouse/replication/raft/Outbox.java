package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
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
import io.tallyhouse.replication.wire.Append;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Mismatch;
import io.tallyhouse.transport.Service;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Sends MicroRaft's messages, each once the log holds what it promises. */
final class Outbox implements io.microraft.transport.Transport {
    /** A follower applies what it is sent in one go, while the other groups of its loop wait. */
    static final long APPEND_BYTES = 256 << 10;

    private static final long QUIET_NANOS = Duration.ofMillis(50).toNanos();

    private final GroupContext context;
    private final long generation;
    private final Supplier<RaftNodeImpl> node;
    private final BooleanSupplier mayCampaign;
    private final CatchUp catchUp;
    private final Map<RaftEndpoint, Long> lastAppendNanos = new HashMap<>();

    Outbox(
            GroupContext context,
            long generation,
            Supplier<RaftNodeImpl> node,
            CatchUp catchUp,
            BooleanSupplier mayCampaign) {
        this.context = context;
        this.generation = generation;
        this.node = node;
        this.mayCampaign = mayCampaign;
        this.catchUp = catchUp;
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return !endpoint.equals(Models.NOBODY)
                && context.transport().isConnected(Models.member(endpoint).getNode());
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        if (target.equals(Models.NOBODY) || isBeingPutOut(target)) {
            return;
        }
        String peer = Models.member(target).getNode();
        Envelope.Builder envelope = Envelope.newBuilder()
                .setGroup(context.group())
                .setGeneration(generation)
                .setFromIncarnation(Models.member(message.getSender()).getIncarnation())
                .setToIncarnation(Models.member(target).getIncarnation())
                .setTerm(message.getTerm())
                .setWallTimeMs(context.platform().wallTimeMs());
        switch (message) {
            case AppendEntriesRequest request -> {
                // Followers serve no reads, so news of a commit can wait for the next entry or heartbeat.
                if (request.getFlowControlSequenceNumber() != 0 || isQuiet(target)) {
                    envelope.setQuerySequence(request.getQuerySequenceNumber())
                            .setFlowSequence(request.getFlowControlSequenceNumber());
                    lastAppendNanos.put(target, context.platform().nanoTime());
                    sendAppend(peer, envelope.setAppend(append(request)));
                }
            }
            case InstallSnapshotRequest request -> {
                envelope.setQuerySequence(request.getQuerySequenceNumber())
                        .setFlowSequence(request.getFlowControlSequenceNumber());
                catchUp.nextAppend(target, append -> sendAppend(peer, envelope.setAppend(append)));
            }
            case PreVoteRequest _ when !mayCampaign.getAsBoolean() -> {}
            default -> {
                ByteString bytes = withBody(envelope, message).build().toByteString();
                context.log().afterSync(() -> context.transport().send(peer, Service.RAFT, bytes));
            }
        }
    }

    /** With that change in its log it could not stand, though it may be the only one left with some commits. */
    private boolean isBeingPutOut(RaftEndpoint target) {
        RaftState state = node.get().state();
        return state.role() == RaftRole.LEADER
                && !state.isVotingMember(target)
                && state.committedGroupMembers().isVotingMember(target);
    }

    /** A leader's entries travel while it syncs them. */
    private void sendAppend(String peer, Envelope.Builder envelope) {
        ByteString bytes = envelope.build().toByteString();
        context.log().afterStateSync(() -> context.transport().send(peer, Service.RAFT, bytes));
    }

    private boolean isQuiet(RaftEndpoint peer) {
        Long lastNanos = lastAppendNanos.get(peer);
        return lastNanos == null || context.platform().nanoTime() - lastNanos >= QUIET_NANOS;
    }

    private static Append.Builder append(AppendEntriesRequest request) {
        Append.Builder append = Append.newBuilder()
                .setPrevious(LogPoints.of(request.getPreviousLogTerm(), request.getPreviousLogIndex()))
                .setCommitIndex(request.getCommitIndex());
        long bytes = 0;
        for (LogEntry entry : request.getLogEntries()) {
            if (bytes >= APPEND_BYTES) {
                break;
            }
            append.addEntries(Models.entry(entry));
            bytes += Models.sizeBytes(entry);
        }
        return append;
    }

    private Envelope.Builder withBody(Envelope.Builder envelope, RaftMessage message) {
        return switch (message) {
            case AppendEntriesSuccessResponse response ->
                envelope.setAppendedThrough(response.getLastLogIndex())
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber());
            case AppendEntriesFailureResponse response ->
                envelope.setMismatch(mismatch(response.getExpectedNextIndex()))
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber());
            case PreVoteRequest request ->
                envelope.setPreVote(LogPoints.of(request.getLastLogTerm(), request.getLastLogIndex()));
            case PreVoteResponse response -> envelope.setPreVoteGranted(response.isGranted());
            case VoteRequest request -> {
                LogPoint last = LogPoints.of(request.getLastLogTerm(), request.getLastLogIndex());
                yield request.isSticky() ? envelope.setVote(last) : envelope.setHandoverVote(last);
            }
            case VoteResponse response -> envelope.setVoteGranted(response.isGranted());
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
