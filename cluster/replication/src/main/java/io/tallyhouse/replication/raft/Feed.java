package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.tallyhouse.replication.wire.Append;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.replication.wire.Mismatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A leader's appends to one follower, with several in flight. After a refusal or a silence it goes back to what the
 * follower is known to have, and probes with one append at a time until one is accepted.
 */
final class Feed {
    /** A follower handles an append in one go, while the other groups of its loop wait. */
    static final long APPEND_BYTES = 256 << 10;

    private static final int APPEND_ENTRIES = 512;
    private static final int MAX_UNANSWERED = 32;
    private static final long MAX_UNANSWERED_BYTES = 1 << 20;
    private static final long HEARTBEAT_NANOS = Duration.ofMillis(100).toNanos();
    private static final long RESEND_NANOS = HEARTBEAT_NANOS - RaftTimers.TICK.toNanos() / 4;

    private record Sent(long sequence, long bytes, long atNanos) {}

    private final GroupContext context;
    private final RaftState state;
    private final LeaderState leadership;
    private final RaftEndpoint peer;
    private final FollowerState progress;
    private final RaftOutbox outbox;
    private final Followers followers;
    private final CatchUp catchUp;
    private final Deque<Sent> unanswered = new ArrayDeque<>();
    private long unansweredBytes;
    private boolean probing = true;
    private long sentThrough;
    private long sentQuery;
    private long sentNanos;
    /** What was in the log at the last call of {@link #send}. It follows as soon as there is room. */
    private long owedThrough;

    private long acceptedNanos;

    Feed(
            GroupContext context,
            RaftState state,
            RaftEndpoint peer,
            RaftOutbox outbox,
            Followers followers,
            CatchUp catchUp) {
        this.context = context;
        this.state = state;
        this.leadership = state.leaderState();
        this.peer = peer;
        this.progress = leadership.getFollowerState(peer);
        this.outbox = outbox;
        this.followers = followers;
        this.catchUp = catchUp;
        this.sentThrough = progress.nextIndex() - 1;
        this.acceptedNanos = context.platform().nanoTime();
    }

    RaftEndpoint peer() {
        return peer;
    }

    String node() {
        return RaftModels.member(peer).getNode();
    }

    /** False once the leadership has ended, or the follower has left. */
    boolean isCurrent() {
        return leadership.equals(state.leaderState()) && progress.equals(leadership.getFollowerStateOrNull(peer));
    }

    long matchIndex() {
        return progress.matchIndex();
    }

    boolean isFlowing() {
        return !probing;
    }

    boolean isOwed() {
        return probing || sentThrough < owedThrough;
    }

    boolean hasNews() {
        return probing || sentThrough < state.log().lastLogOrSnapshotIndex() || lacksQuery();
    }

    void send() {
        owedThrough = state.log().lastLogOrSnapshotIndex();
        while (hasNews() && hasRoom()) {
            sendNext();
        }
    }

    /** Asks for an answer, even if there is no news. */
    void call() {
        if (hasRoom()) {
            sendNext();
        }
    }

    /** Heartbeats fall on the same tick in all groups, and so share packets. */
    void tick() {
        long nowNanos = context.platform().nanoTime();
        if (unanswered.isEmpty()) {
            if (nowNanos - sentNanos > RaftTimers.TICK.toNanos() / 2
                    && Math.floorDiv(nowNanos, HEARTBEAT_NANOS) != Math.floorDiv(sentNanos, HEARTBEAT_NANOS)) {
                call();
            }
        } else if (nowNanos - unanswered.getFirst().atNanos() > RESEND_NANOS
                && nowNanos - acceptedNanos > RESEND_NANOS) {
            rewind();
            send();
        }
    }

    /** Call it after MicroRaft has seen the answer. One to an append that was given up counts if it brought progress. */
    void accepted(long sequence, boolean progressed) {
        if (!progressed && !awaits(sequence)) {
            return;
        }
        acceptedNanos = context.platform().nanoTime();
        probing = false;
        while (awaits(sequence)) {
            Sent sent = unanswered.removeFirst();
            unansweredBytes -= sent.bytes();
            if (sent.bytes() > 0) {
                context.rounds().entriesAnsweredAfter(acceptedNanos - sent.atNanos());
            }
        }
        long held = progress.nextIndex() - 1;
        sentThrough = unanswered.isEmpty() ? held : Math.max(sentThrough, held);
    }

    /** Resumes where the follower asks, even below what it once had: an old disk may have taken that back. */
    void refused(long sequence, Mismatch mismatch) {
        if (awaits(sequence) && mismatch.getRetryAfter() < mismatch.getRefusedIndex() - 1) {
            progress.matchIndex(Math.min(progress.matchIndex(), mismatch.getRetryAfter()));
            progress.nextIndex(Math.min(progress.nextIndex(), mismatch.getRetryAfter() + 1));
            rewind();
        }
    }

    private boolean awaits(long sequence) {
        return !unanswered.isEmpty() && unanswered.getFirst().sequence() <= sequence;
    }

    private void rewind() {
        unanswered.clear();
        unansweredBytes = 0;
        probing = true;
        sentThrough = progress.nextIndex() - 1;
    }

    private boolean lacksQuery() {
        return sentQuery < leadership.querySequenceNumber(state.isVotingMember(peer))
                && leadership.queryState().isAckNeeded(peer, state.logReplicationQuorumSize());
    }

    private boolean hasRoom() {
        return unanswered.isEmpty()
                || (!probing
                        && unanswered.size() < MAX_UNANSWERED
                        && unansweredBytes < MAX_UNANSWERED_BYTES
                        && isOnHeap(sentThrough + 1));
    }

    private boolean isOnHeap(long index) {
        RaftLog log = state.log();
        return index > log.snapshotIndex()
                || (log.containsLogEntry(index) && (index == 1 || log.containsLogEntry(index - 1)));
    }

    private void sendNext() {
        long sequence = context.rounds().nextSequence();
        sentQuery = leadership.querySequenceNumber(state.isVotingMember(peer));
        sentNanos = context.platform().nanoTime();
        Envelope.Builder envelope = outbox.envelope(peer, state.term())
                .setQuerySequence(sentQuery)
                .setFlowSequence(sequence)
                .setLacksRoom(followers.needReserveOf(node()));
        long bytes = 0;
        if (isOnHeap(sentThrough + 1)) {
            Append.Builder append = Append.newBuilder().setCommitIndex(state.commitIndex());
            bytes = fill(append);
            outbox.sendAppend(peer, envelope.setAppend(append));
        } else {
            probing = true;
            catchUp.nextAppend(peer, append -> outbox.sendAppend(peer, envelope.setAppend(append)));
        }
        unanswered.add(new Sent(sequence, bytes, sentNanos));
        unansweredBytes += bytes;
    }

    /** Returns the entries' size. None are sent while it is unknown where the two logs match. */
    private long fill(Append.Builder append) {
        RaftLog log = state.log();
        if (sentThrough > 0) {
            BaseLogEntry previous =
                    sentThrough == log.snapshotIndex() ? log.snapshotEntry() : log.getLogEntry(sentThrough);
            append.setPrevious(LogPoints.of(previous.getTerm(), sentThrough));
            if (probing && progress.matchIndex() == 0) {
                return 0;
            }
        }
        long last = Math.min(log.lastLogOrSnapshotIndex(), sentThrough + APPEND_ENTRIES);
        long bytes = 0;
        while (sentThrough < last && bytes < APPEND_BYTES) {
            LogEntry entry = log.getLogEntry(++sentThrough);
            append.addEntries(RaftModels.entry(entry));
            bytes += RaftModels.sizeBytes(entry);
        }
        return bytes;
    }
}
