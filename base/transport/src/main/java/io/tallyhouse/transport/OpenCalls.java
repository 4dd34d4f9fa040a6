package io.tallyhouse.transport;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** The calls that one end of a connection has made, and that have no reply yet. Thread-safe. */
final class OpenCalls {
    private static final class Call {
        final CompletableFuture<ByteString> reply;
        volatile boolean written;

        Call(CompletableFuture<ByteString> reply) {
            this.reply = reply;
        }
    }

    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    private final AtomicLong lastId = new AtomicLong();
    private volatile boolean ended;

    void make(
            String peer,
            Frame.Kind kind,
            ByteString request,
            CompletableFuture<ByteString> reply,
            Predicate<Frame> enqueue) {
        long id = lastId.incrementAndGet();
        calls.put(id, new Call(reply));
        var _ = reply.whenComplete((_, _) -> calls.remove(id));
        // Read after the put: either end() sees this call, or this call sees that the connection has ended.
        if (ended) {
            reply.completeExceptionally(CallFailures.unreachable(peer));
        } else if (!enqueue.test(new Frame(kind, id, request))) {
            reply.completeExceptionally(Failure.UNAVAILABLE.because("too many bytes are waiting for node " + peer));
        }
    }

    int size() {
        return calls.size();
    }

    /** False if the call has timed out, and must not be written. */
    boolean markWritten(long id) {
        Call call = calls.get(id);
        if (call != null) {
            call.written = true;
        }
        return call != null;
    }

    /** The call is closed first, so that the caller's next one does not find it open. */
    void answer(Frame answer) throws IOException {
        Call call = calls.get(answer.callId());
        if (call == null) {
            return; // It has timed out.
        }
        if (answer.kind() == Frame.Kind.REPLY) {
            calls.remove(answer.callId());
            call.reply.complete(answer.payload());
        } else {
            call.reply.completeExceptionally(answer.asFailure());
        }
    }

    /** On the I/O thread, once the channel has closed. */
    void end(String peer) {
        ended = true;
        for (Call call : calls.values()) {
            call.reply.completeExceptionally(call.written ? CallFailures.cutOff(peer) : CallFailures.unreachable(peer));
        }
    }
}
