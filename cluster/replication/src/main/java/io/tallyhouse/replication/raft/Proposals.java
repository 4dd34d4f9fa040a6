package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.DistributionSummary;
import io.microraft.Ordered;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.platform.StepTimer;
import io.tallyhouse.replication.raft.FullDisks.Room;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Turns a leader's waiting commands into entries. */
final class Proposals {
    private static final int ENTRY_COMMANDS = 256;
    /** With more, a busy group would pay for many small entries, and gain no time. */
    private static final int MAX_REPLICATING = 3;
    /** Past this, commands wait where they can still be refused. */
    private static final int MAX_UNAPPLIED_ENTRIES = 3;
    /** An idle group records the time this often, which bounds what a failover adds to a lease. */
    private static final long IDLE_ENTRY_MS = 10_000;

    /** A follower's log records a commit two entries later, and recovery must know that a change was committed. */
    private static final int ENTRIES_AFTER_CHANGE = 2;

    /** A leader that was itself paused needs a moment to hear what became of its entries. */
    private static final long LEAST_TICKS_IN_LOG = Duration.ofSeconds(1).dividedBy(RaftTimers.TICK);

    private record Sent(List<RequestQueue.Request> requests, long atNanos, long atTick, long index, int term) {
        boolean isAnswered() {
            return requests.isEmpty() || requests.getLast().reply().isDone();
        }
    }

    private final GroupContext context;
    private final RaftNodeImpl node;
    private final RowStore rows;
    private final LeaderClock clock;
    private final RequestQueue queue;
    private final DistributionSummary entrySizes;
    private final StepTimer queuedTimes;
    private final StepTimer replicatingTimes;
    private final StepTimer applyingTimes;
    private final Reply unknown;
    private final Reply disksFull;
    private final ApplyQueue applying;
    private final Followers followers;
    private final Runnable wake;
    /** Those that are in the log, oldest first. */
    private final Deque<Sent> unanswered = new ArrayDeque<>();

    /** Those that a later term overtook. Its leader will commit either them or others in their place. */
    private final List<Sent> overtaken = new ArrayList<>();

    private final AtomicInteger replicating = new AtomicInteger();
    private int termThatMovedIds;
    private long ticks;

    Proposals(
            GroupContext context,
            RaftNodeImpl node,
            RowStore rows,
            ApplyQueue applying,
            Followers followers,
            LeaderClock clock,
            Runnable wake) {
        this.applying = applying;
        this.followers = followers;
        this.wake = wake;
        this.context = context;
        this.node = node;
        this.rows = rows;
        this.clock = clock;
        this.queue = new RequestQueue(context.group(), context.platform()::nanoTime);
        this.entrySizes = context.metrics().summary("replication.entry.commands");
        this.queuedTimes = new StepTimer("replication.entry.queued", context.metrics(), context.platform());
        this.replicatingTimes = new StepTimer("replication.entry.replicating", context.metrics(), context.platform());
        this.applyingTimes = new StepTimer("replication.entry.applying", context.metrics(), context.platform());
        this.disksFull = LeaderReplies.failure(
                Failure.UNAVAILABLE, "too many of the disks of group " + context.group() + " are full");
        this.unknown = LeaderReplies.failure(
                Failure.UNKNOWN, "group " + context.group() + " did not confirm the command, which may yet be applied");
    }

    RequestQueue queue() {
        return queue;
    }

    /** From any thread: whether {@link #appendNext} has work that it will not be called for anyway. */
    boolean isReady() {
        return replicating.get() < MAX_REPLICATING && queue.hasNext();
    }

    void appendNext() {
        RaftState state = node.state();
        Room room = followers.room();
        if (room != Room.FOR_ALL) {
            queue.keepOnly(command -> fits(command, room), disksFull);
        }
        // Around a change of members, each entry must tell the followers that the one before it is committed.
        boolean settled = state.commitIndex() - state.effectiveGroupMembers().getLogIndex() >= ENTRIES_AFTER_CHANGE;
        long uncommitted = state.log().lastLogOrSnapshotIndex() - state.commitIndex();
        if (uncommitted >= (settled && queue.hasNext() ? MAX_REPLICATING : 1)
                || applying.size() >= MAX_UNAPPLIED_ENTRIES
                || context.log().isBacklogged()) {
            return;
        }
        LogPosition now = clock.now();
        boolean afterBackup =
                termThatMovedIds != state.term() && context.log().state().getCopied();
        if (!afterBackup
                && !queue.hasNext()
                && settled
                && now.logTimeMs() - rows.applied().getLogTimeMs() < IDLE_ENTRY_MS) {
            return;
        }
        List<RequestQueue.Request> requests = take(room);
        Batch.Builder batch = Batch.newBuilder().setLogTimeMs(now.logTimeMs()).setWallTimeMs(now.wallTimeMs());
        if (afterBackup) {
            batch.setAfterBackup(true);
            termThatMovedIds = state.term();
        }
        requests.forEach(request -> batch.addCommands(request.payload()).addOrigins(request.origin()));
        entrySizes.record(requests.size());
        forgetAnswered();
        replicating.incrementAndGet();
        long sentNanos = requests.isEmpty()
                ? context.platform().nanoTime()
                : queuedTimes.finish(requests.getFirst().arrivalNanos());
        Sent sent = new Sent(requests, sentNanos, ticks, state.log().lastLogOrSnapshotIndex() + 1, state.term());
        unanswered.add(sent);
        var _ = node.<CompletableFuture<List<ByteString>>>replicate(batch.build())
                .whenComplete((committed, _) -> {
                    if (afterBackup && committed != null) {
                        context.log().settleCopy();
                    }
                    replicated(sent, committed);
                });
    }

    /** The log's terms never fall, so an entry is lost for good once a later term is committed at or before its index. */
    void committed(Entry entry, CompletableFuture<List<ByteString>> replies) {
        for (Sent sent : List.copyOf(overtaken)) {
            if (entry.getIndex() == sent.index() && entry.getTerm() == sent.term()) {
                var _ = replies.thenAccept(results -> answer(sent, results));
            } else if (entry.getIndex() <= sent.index() && entry.getTerm() > sent.term()) {
                queue.answer(sent.requests(), LeaderReplies.NOT_LEADER);
            }
        }
    }

    /** An entry's time counts from its append. Behind a long queue, its commands have already used all of theirs. */
    void expire() {
        ticks++;
        queue.refuseOverdue();
        forgetAnswered();
        while (!unanswered.isEmpty() && isOverdue(unanswered.getFirst())) {
            queue.answer(unanswered.removeFirst().requests(), unknown);
        }
    }

    void close() {
        queue.close();
        List.copyOf(unanswered).forEach(sent -> queue.answer(sent.requests(), unknown));
    }

    /** The sender of a command for an earlier term may have been told that it lapsed, and have sent it again. */
    private List<RequestQueue.Request> take(Room room) {
        List<RequestQueue.Request> taken = new ArrayList<>();
        for (RequestQueue.Request request : queue.take(ENTRY_COMMANDS, Feed.APPEND_BYTES)) {
            if (request.isForAnotherTermThan(node.state().term())) {
                queue.answer(request, LeaderReplies.LAPSED);
            } else if (!fits(request.payload(), room)) {
                queue.answer(request, disksFull);
            } else {
                taken.add(request);
            }
        }
        return taken;
    }

    private boolean fits(ByteString command, Room room) {
        return room == Room.FOR_ALL
                || (room == Room.FOR_READERS
                        && context.disks().own() != Room.NONE
                        && context.transport().has(Change.ROOM_FOR_READERS)
                        && context.machine().servesReaders(command));
    }

    private boolean isOverdue(Sent sent) {
        return queue.isOverdue(sent.atNanos()) && ticks - sent.atTick() >= LEAST_TICKS_IN_LOG;
    }

    private void forgetAnswered() {
        overtaken.removeIf(Sent::isAnswered);
        while (!unanswered.isEmpty() && unanswered.getFirst().isAnswered()) {
            unanswered.removeFirst();
        }
    }

    private void replicated(Sent sent, @Nullable Ordered<CompletableFuture<List<ByteString>>> committed) {
        replicating.decrementAndGet();
        // A leader that has heard of no later term is cut off, and would wait in vain to learn the outcome.
        if (committed == null && node.state().term() > sent.term()) {
            overtaken.add(sent);
        } else if (committed == null) {
            queue.answer(sent.requests(), unknown);
        } else {
            long committedNanos = replicatingTimes.finish(sent.atNanos());
            queue.replicatedIn(committedNanos - sent.atNanos());
            var _ = committed.getResult().thenAccept(replies -> {
                applyingTimes.finish(committedNanos);
                answer(sent, replies);
                wake.run();
            });
        }
        wake.run();
    }

    private void answer(Sent sent, List<ByteString> replies) {
        for (int i = 0; i < sent.requests().size(); i++) {
            queue.answer(sent.requests().get(i), LeaderReplies.applied(replies.get(i)));
        }
    }
}
