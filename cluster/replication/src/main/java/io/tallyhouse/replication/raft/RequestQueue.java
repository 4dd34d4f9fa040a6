package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.wire.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Requests that wait for a leader. Each counts against the bound until it is answered. Thread-safe. */
final class RequestQueue {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final long MAX_BYTES = 16 << 20;
    private static final int OVERHEAD_BYTES = 1024;

    record Request(ByteString payload, long arrivalNanos, CompletableFuture<Reply> reply) {}

    private final Deque<Request> waiting = new ArrayDeque<>();
    private final AtomicLong bytes = new AtomicLong();
    private final GroupContext context;
    private boolean closed;

    RequestQueue(GroupContext context) {
        this.context = context;
    }

    CompletableFuture<Reply> add(ByteString payload) {
        Request request = new Request(payload, context.platform().nanoTime(), new CompletableFuture<>());
        if (bytes.addAndGet(payload.size() + OVERHEAD_BYTES) > MAX_BYTES) {
            answer(request, overloaded());
        } else if (!enqueue(request)) {
            answer(request, LeaderReplies.NOT_LEADER);
        }
        return request.reply();
    }

    synchronized boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Takes at least one request, if there is any. */
    synchronized List<Request> take(int maxCount, long maxBytes) {
        List<Request> taken = new ArrayList<>();
        long takenBytes = 0;
        while (!waiting.isEmpty() && taken.size() < maxCount && takenBytes < maxBytes) {
            taken.add(waiting.removeFirst());
            takenBytes += taken.getLast().payload().size();
        }
        return taken;
    }

    /** The first answer counts. */
    void answer(Request request, Reply reply) {
        if (request.reply().complete(reply)) {
            bytes.addAndGet(-(request.payload().size() + OVERHEAD_BYTES));
        }
    }

    void answer(List<Request> requests, Reply reply) {
        requests.forEach(request -> answer(request, reply));
    }

    void redirectAll() {
        answer(take(Integer.MAX_VALUE, Long.MAX_VALUE), LeaderReplies.NOT_LEADER);
    }

    void refuseOverdue() {
        List<Request> overdue = new ArrayList<>();
        synchronized (this) {
            while (!waiting.isEmpty() && isOverdue(waiting.getFirst())) {
                overdue.add(waiting.removeFirst());
            }
        }
        overdue.forEach(request -> answer(request, overloaded()));
    }

    boolean isOverdue(Request request) {
        return isOverdue(request.arrivalNanos());
    }

    boolean isOverdue(long sinceNanos) {
        return context.platform().nanoTime() - sinceNanos > PATIENCE.toNanos();
    }

    void close() {
        synchronized (this) {
            closed = true;
        }
        redirectAll();
    }

    private synchronized boolean enqueue(Request request) {
        return !closed && waiting.add(request);
    }

    Reply overloaded() {
        return LeaderReplies.failure(
                Failure.UNAVAILABLE, "group " + context.group() + " is not keeping up with its requests");
    }
}
