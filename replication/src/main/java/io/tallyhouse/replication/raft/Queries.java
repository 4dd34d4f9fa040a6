package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.QueryPolicy;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.statemachine.NoOp;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.rows.RowSnapshot;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Reply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Confirms with a majority that this replica still leads, then runs the queries that arrived before it asked. */
final class Queries {
    private static final Logger LOG = LoggerFactory.getLogger(Queries.class);

    private final GroupContext context;
    private final RaftNodeImpl node;
    private final RowStore rows;
    private final LeaderClock clock;
    private final RequestQueue queue;
    private final Consumer<Throwable> halt;
    private final Deque<List<RequestQueue.Request>> unconfirmed = new ArrayDeque<>();

    Queries(GroupContext context, RaftNodeImpl node, RowStore rows, LeaderClock clock, Consumer<Throwable> halt) {
        this.context = context;
        this.node = node;
        this.rows = rows;
        this.clock = clock;
        this.queue = new RequestQueue(context);
        this.halt = halt;
    }

    RequestQueue queue() {
        return queue;
    }

    void confirmWaiting() {
        if (queue.isEmpty()) {
            return;
        }
        List<RequestQueue.Request> requests = queue.take(Integer.MAX_VALUE, Long.MAX_VALUE);
        unconfirmed.add(requests);
        var _ = node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                .whenComplete((confirmed, _) -> {
                    if (!unconfirmed.remove(requests)) {
                        return;
                    }
                    // After a failed apply MicroRaft counts entries that the rows lack.
                    if (confirmed != null
                            && confirmed.getCommitIndex() == rows.applied().getIndex()) {
                        runAll(requests);
                    } else {
                        queue.answer(requests, Replies.NOT_LEADER);
                    }
                });
    }

    /** MicroRaft lets a leader that hears only from learners stay, with its queries unconfirmed. */
    void expire() {
        queue.refuseOverdue();
        while (!unconfirmed.isEmpty() && queue.isOverdue(unconfirmed.getFirst().getLast())) {
            queue.answer(unconfirmed.removeFirst(), Replies.NOT_LEADER);
        }
    }

    private void runAll(List<RequestQueue.Request> requests) {
        LogPosition position = clock.now();
        RowSnapshot snapshot;
        try {
            snapshot = rows.snapshot();
        } catch (RuntimeException problem) {
            halt.accept(problem);
            queue.answer(requests, Replies.NOT_LEADER);
            return;
        }
        AtomicInteger running = new AtomicInteger(requests.size());
        for (RequestQueue.Request request : requests) {
            context.platform().queries().execute(() -> {
                Reply reply =
                        queue.isOverdue(request) ? queue.overloaded() : run(request.payload(), position, snapshot);
                if (running.decrementAndGet() == 0) {
                    snapshot.close();
                }
                queue.answer(request, reply);
            });
        }
    }

    private Reply run(ByteString query, LogPosition position, RowSnapshot snapshot) {
        try {
            return Replies.result(snapshot.read(view -> context.machine().query(query, position, view)));
        } catch (RequestException refusal) {
            return Replies.failure(refusal.failure(), refusal.getMessage());
        } catch (DamagedException damage) {
            context.loop().execute(() -> halt.accept(damage));
            return Replies.NOT_LEADER;
        } catch (RuntimeException | Error problem) {
            LOG.error("A query of group {} failed", context.group(), problem);
            return Replies.failure(
                    Failure.UNKNOWN, "a query of group " + context.group() + " failed; its leader's log has the cause");
        }
    }
}
