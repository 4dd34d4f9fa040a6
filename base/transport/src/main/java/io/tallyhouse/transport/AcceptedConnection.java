package io.tallyhouse.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.tallyhouse.model.Failure;
import io.tallyhouse.transport.wire.Greeting;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Optional;
import java.util.function.Consumer;

/** The end of a connection that was dialled. */
final class AcceptedConnection extends PeerConnection {
    private final IoThreads threads;
    private final Consumer<AcceptedConnection> onAuthenticated;
    private String peer = "";
    private String peerAddress = "";
    private Service service = Service.CLUSTER;

    AcceptedConnection(EventLoop thread, IoThreads threads, Side side, Consumer<AcceptedConnection> onAuthenticated) {
        super(thread, side);
        this.threads = threads;
        this.onAuthenticated = onAuthenticated;
    }

    /** The peer has proved that it knows the secret, and is of another cluster. */
    boolean metStranger() {
        return !peer.isEmpty() && handshake().spansTwoClusters();
    }

    /** Where the peer says that it is reached; empty if it serves nobody. */
    String peerAddress() {
        return peerAddress;
    }

    @Override
    String peer() {
        return peer;
    }

    @Override
    Service service() {
        return service;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        writeNow(
                context.channel(),
                new Frame(Frame.Kind.HANDSHAKE, 0, handshake().challenge()));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        end();
    }

    @Override
    boolean continueHandshake(Channel channel, Frame frame) throws IOException {
        try {
            Greeting greeting = handshake().checkGreeting(frame.payload());
            peer = greeting.getFromNode();
            peerAddress = greeting.getFromAddress();
            service = Service.fromWireId(greeting.getService());
        } catch (ProtocolException refusal) {
            // The dialler logs the reason. Logging it here would let any stranger fill the log.
            writeNow(channel, Frame.failure(0, Failure.UNAUTHENTICATED.because(String.valueOf(refusal.getMessage()))));
            throw refusal;
        }
        if (handshake().spansTwoClusters()) {
            // With this proof the dialler can believe the cluster that the challenge named.
            welcome(channel);
            throw new ProtocolException(peer + " is of another cluster");
        }
        onAuthenticated.accept(this);
        return true;
    }

    @Override
    Handshake.Signers endHandshake(Channel channel) {
        welcome(channel);
        return handshake().signers(channel, /* isDialler= */ false);
    }

    private void welcome(Channel channel) {
        writeNow(channel, new Frame(Frame.Kind.HANDSHAKE, 0, handshake().welcome()));
    }

    @Override
    Optional<EventLoop> reservedThread() {
        return threads.reservedFor(service);
    }
}
