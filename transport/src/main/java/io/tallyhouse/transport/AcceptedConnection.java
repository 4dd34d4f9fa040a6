package io.tallyhouse.transport;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.tallyhouse.model.Failure;
import io.tallyhouse.transport.wire.Greeting;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Optional;
import java.util.function.Consumer;

/** The end of a connection that takes a peer's messages and calls, and writes the replies. */
final class AcceptedConnection extends Connection {
    private final IoThreads threads;
    private final Handshake handshake;
    private final Handlers handlers;
    private final Consumer<AcceptedConnection> onAuthenticated;
    private String peer = "";
    private Service service = Service.CLUSTER;

    AcceptedConnection(
            EventLoop thread,
            IoThreads threads,
            Handshake handshake,
            Handlers handlers,
            Consumer<AcceptedConnection> onAuthenticated) {
        super(thread);
        this.threads = threads;
        this.handshake = handshake;
        this.handlers = handlers;
        this.onAuthenticated = onAuthenticated;
    }

    String peer() {
        return peer;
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
    public void channelActive(ChannelHandlerContext context) {
        writeNow(context.channel(), new Frame(Frame.Kind.HANDSHAKE, 0, handshake.challenge()));
    }

    @Override
    boolean continueHandshake(Channel channel, Frame frame) throws IOException {
        try {
            Greeting greeting = handshake.checkGreeting(frame.payload());
            peer = greeting.getFromNode();
            service = Service.fromWireId(greeting.getService());
        } catch (ProtocolException refusal) {
            // The dialler logs the reason. Logging it here would let any stranger fill the log.
            writeNow(channel, Frame.failure(0, Failure.UNAUTHENTICATED.because(String.valueOf(refusal.getMessage()))));
            throw refusal;
        }
        enqueue(new Frame(Frame.Kind.HANDSHAKE, 0, handshake.welcome()));
        onAuthenticated.accept(this);
        return true;
    }

    @Override
    Optional<EventLoop> reservedThread() {
        return threads.reservedFor(service);
    }

    @Override
    void receive(Frame frame) throws ProtocolException {
        long callId = frame.callId();
        switch (frame.kind()) {
            case MESSAGE -> handlers.deliver(peer, service, frame.payload());
            case CALL ->
                handlers.answer(
                        peer,
                        service,
                        frame.payload(),
                        reply -> reply(callId, reply),
                        problem -> enqueue(Frame.failure(callId, problem)));
            default -> throw new ProtocolException("a dialler sent " + frame.kind());
        }
    }

    private void reply(long callId, ByteString reply) {
        if (!enqueue(new Frame(Frame.Kind.REPLY, callId, reply))) {
            enqueue(Frame.failure(callId, Failure.UNKNOWN.because("too many replies are waiting for " + peer)));
        }
    }
}
