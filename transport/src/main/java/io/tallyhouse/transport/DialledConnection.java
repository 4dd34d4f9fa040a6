package io.tallyhouse.transport;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The end of a connection that sends messages and calls, and matches replies to those calls. */
final class DialledConnection extends Connection {
    private static final class Call {
        final CompletableFuture<ByteString> reply;
        volatile boolean written;

        Call(CompletableFuture<ByteString> reply) {
            this.reply = reply;
        }
    }

    private final Handshake handshake;
    private final String peer;
    private final Service service;
    private final Handlers handlers;
    private final Consumer<DialledConnection> onAuthenticated;
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    private final AtomicLong lastCallId = new AtomicLong();
    private volatile boolean ended;
    private boolean greeted;
    private String endReason = "it closed the connection";

    DialledConnection(
            EventLoop thread,
            Handshake handshake,
            String peer,
            Service service,
            Handlers handlers,
            Consumer<DialledConnection> onAuthenticated) {
        super(thread);
        this.handshake = handshake;
        this.peer = peer;
        this.service = service;
        this.handlers = handlers;
        this.onAuthenticated = onAuthenticated;
    }

    void call(ByteString request, CompletableFuture<ByteString> reply) {
        long callId = lastCallId.incrementAndGet();
        calls.put(callId, new Call(reply));
        var _ = reply.whenComplete((_, _) -> calls.remove(callId));
        // Read after the put: either end() sees this call, or this call sees that the connection has ended.
        if (ended) {
            reply.completeExceptionally(Calls.unreachable(peer));
        } else if (!enqueue(new Frame(Frame.Kind.CALL, callId, request))) {
            reply.completeExceptionally(Failure.UNAVAILABLE.because("too many bytes are waiting for node " + peer));
        }
    }

    /** Fails the open calls and says why it ended. Runs on the I/O thread once the channel has closed. */
    String end() {
        ended = true;
        for (Call call : calls.values()) {
            call.reply.completeExceptionally(call.written ? Calls.cutOff(peer) : Calls.unreachable(peer));
        }
        return endReason;
    }

    @Override
    Service service() {
        return service;
    }

    @Override
    long peerRun() {
        return handshake.peerRun();
    }

    @Override
    boolean beforeWriting(Frame frame) {
        if (frame.kind() != Frame.Kind.CALL) {
            return true;
        }
        Call call = calls.get(frame.callId());
        if (call != null) {
            call.written = true;
        }
        return call != null;
    }

    @Override
    boolean continueHandshake(Channel channel, Frame frame) throws IOException {
        if (frame.kind() == Frame.Kind.FAILURE) {
            throw new ProtocolException(frame.asFailure().getMessage());
        }
        if (!greeted) {
            greeted = true;
            writeNow(channel, new Frame(Frame.Kind.HANDSHAKE, 0, handshake.greet(frame.payload(), peer, service)));
            return false;
        }
        handshake.checkWelcome(frame.payload());
        onAuthenticated.accept(this);
        return true;
    }

    @Override
    void receive(Frame frame) throws IOException {
        if (frame.kind() == Frame.Kind.MESSAGE) {
            handlers.deliver(peer, service, frame.payload());
            return;
        }
        Call call = calls.get(frame.callId());
        if (call == null) {
            return; // It has timed out.
        }
        switch (frame.kind()) {
            case REPLY -> call.reply.complete(frame.payload());
            case FAILURE -> call.reply.completeExceptionally(frame.asFailure());
            default -> throw new ProtocolException("an acceptor sent " + frame.kind());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        endReason = String.valueOf(problem.getMessage());
        super.exceptionCaught(context, problem);
    }
}
