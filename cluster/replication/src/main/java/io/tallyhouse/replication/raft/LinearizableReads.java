package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.statemachine.NoOp;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.rows.RowSnapshot;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.Reply;
import io.tallyhouse.replication.wire.Second;
import io.tallyhouse.runtime.scheduler.Payer;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a query once a majority has been in this leader's term since the query began. The leader and the voter that
 * forwarded it may be one already. Otherwise it asks, once for all that wait. No clock is trusted: journal/design/reads.md.
 */
final class LinearizableReads {
    private static final Logger LOG = LoggerFactory.getLogger(LinearizableReads.class);

    private final GroupContext context;
    private final RaftNodeImpl node;
    private final RowStore rows;
    private final LeaderClock clock;
    private final RequestQueue queue;
    private final Consumer<Throwable> halt;
    private final ApplyQueue applying;
    private final ReadExecutor readers;
    /** For their confirmation, or for the rows to catch up with it. */
    private final Queue<List<RequestQueue.Request>> waiting = new ConcurrentLinkedQueue<>();

    LinearizableReads(
            GroupContext context,
            RaftNodeImpl node,
            RowStore rows,
            ApplyQueue applying,
            ReadExecutor readers,
            LeaderClock clock,
            Consumer<Throwable> halt) {
        this.readers = readers;
        this.applying = applying;
        this.context = context;
        this.node = node;
        this.rows = rows;
        this.clock = clock;
        this.queue = new RequestQueue(context.group(), context.platform()::nanoTime);
        this.halt = halt;
    }

    RequestQueue queue() {
        return queue;
    }

    /** From any thread. Empty if the query needs a confirmation. */
    Optional<CompletableFuture<Reply>> runIfConfirmed(LeaderRequest request, Payer payer) {
        int term = node.state().term();
        Optional<LogPosition> now = hasMajority(request.getSecond(), term) ? clock.nowIn(term) : Optional.empty();
        return now.map(confirmedAt -> {
            RequestQueue.Request admitted = queue.admit(request.getQuery(), payer);
            if (!admitted.reply().isDone()) {
                List<RequestQueue.Request> requests = List.of(admitted);
                waiting.add(requests);
                if (queue.isClosed()) {
                    redirect(requests);
                }
                runOnceApplied(requests, confirmedAt);
            }
            return admitted.reply();
        });
    }

    void confirmWaiting() {
        if (queue.isEmpty()) {
            return;
        }
        List<RequestQueue.Request> requests = queue.takeAll();
        waiting.add(requests);
        var _ = node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                .whenComplete((confirmed, _) -> {
                    if (confirmed == null) {
                        redirect(requests);
                    } else {
                        runOnceApplied(requests, clock.now());
                    }
                });
    }

    /** MicroRaft lets a leader that hears only from learners stay, with its queries unconfirmed. */
    void expire() {
        queue.refuseOverdue();
        waiting.stream()
                .filter(requests -> requests.stream().allMatch(queue::isOverdue))
                .forEach(this::redirect);
    }

    void close() {
        queue.close();
        waiting.forEach(this::redirect);
    }

    private boolean hasMajority(Second second, int term) {
        RaftGroupMembersState members = node.state().effectiveGroupMembers();
        RaftEndpoint self = node.getLocalEndpoint();
        RaftEndpoint other = RaftModels.endpoint(second.getMember());
        boolean isSeconded = second.getTerm() == term
                && second.getGeneration() == rows.applied().getGeneration()
                && members.remoteVotingMembers().contains(other);
        return members.isVotingMember(self) && (isSeconded ? 2 : 1) >= members.getMajorityQuorumSize();
    }

    private void runOnceApplied(List<RequestQueue.Request> requests, LogPosition confirmedAt) {
        var _ = applying.caughtUp().thenRunAsync(() -> runAll(requests, confirmedAt), readers);
    }

    private void redirect(List<RequestQueue.Request> requests) {
        if (waiting.remove(requests)) {
            queue.answer(requests, LeaderReplies.NOT_LEADER);
        }
    }

    private void runAll(List<RequestQueue.Request> requests, LogPosition confirmedAt) {
        if (!waiting.remove(requests)) {
            return;
        }
        RowStore.Moment moment;
        try {
            moment = rows.moment();
        } catch (RuntimeException problem) {
            context.loop().execute(() -> halt.accept(problem));
            queue.answer(requests, LeaderReplies.NOT_LEADER);
            return;
        }
        RowSnapshot snapshot = moment.rows();
        Applied reached = moment.applied();
        LogPosition position = new LogPosition(
                reached.getIndex(),
                Math.max(confirmedAt.logTimeMs(), reached.getLogTimeMs()),
                Math.max(confirmedAt.wallTimeMs(), reached.getWallTimeMs()));
        AtomicInteger running = new AtomicInteger(requests.size());
        Consumer<RequestQueue.Request> answer = request -> {
            Reply reply = isTooLate(request) ? queue.overloaded() : run(request.payload(), position, moment);
            if (running.decrementAndGet() == 0) {
                snapshot.close();
            }
            queue.answer(request, reply);
        };
        int keptHere = requests.getFirst().payer().isLong() ? 0 : 1;
        for (RequestQueue.Request request : requests.subList(keptHere, requests.size())) {
            readers.executeFor(request.payer(), () -> answer.accept(request));
        }
        requests.subList(0, keptHere).forEach(answer);
    }

    /** A long query has waited for its tenant's turn, which says nothing about the group. It goes only once its sender has. */
    private boolean isTooLate(RequestQueue.Request request) {
        return request.payer().isLong()
                ? context.platform().nanoTime() - request.arrivalNanos() > Groups.LONG_QUERY_PATIENCE.toNanos()
                : queue.isOverdue(request);
    }

    private Reply run(ByteString query, LogPosition position, RowStore.Moment moment) {
        StateMachine machine = rows.around(context.machine(), moment.applied());
        try {
            return LeaderReplies.result(moment.rows().read(view -> machine.query(query, position, view)));
        } catch (RequestException refusal) {
            return LeaderReplies.failure(refusal.failure(), refusal.getMessage());
        } catch (DamagedException | UncheckedIOException damage) {
            rows.setDamage(damage);
            return LeaderReplies.NOT_LEADER;
        } catch (RuntimeException | Error problem) {
            LOG.error("A query of group {} failed", context.group(), problem);
            return LeaderReplies.failure(
                    Failure.UNKNOWN, "a query of group " + context.group() + " failed; its leader's log has the cause");
        }
    }
}
