package io.tallyhouse.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.function.Consumer;

/** The end of a connection that dialled, and says what it is for. */
final class DialledConnection extends PeerConnection {
    private final String peer;
    private final Service service;
    private final Consumer<DialledConnection> onAuthenticated;
    private boolean greeted;
    private volatile boolean metStranger;
    private String endReason = "it closed the connection";

    DialledConnection(
            EventLoop thread, Side side, String peer, Service service, Consumer<DialledConnection> onAuthenticated) {
        super(thread, side);
        this.peer = peer;
        this.service = service;
        this.onAuthenticated = onAuthenticated;
    }

    /** The peer has proved that it knows the secret, and is of another cluster. */
    boolean metStranger() {
        return metStranger;
    }

    String endReason() {
        return endReason;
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
    boolean continueHandshake(Channel channel, Frame frame) throws IOException {
        if (frame.kind() == Frame.Kind.FAILURE) {
            throw new ProtocolException(frame.asFailure().getMessage());
        }
        if (!greeted) {
            greeted = true;
            writeNow(channel, new Frame(Frame.Kind.HANDSHAKE, 0, handshake().greet(frame.payload(), peer, service)));
            return false;
        }
        handshake().checkWelcome(frame.payload());
        metStranger = handshake().spansTwoClusters();
        handshake().checkCluster();
        handshake().checkLevel(peer);
        onAuthenticated.accept(this);
        return true;
    }

    @Override
    Handshake.Signers endHandshake(Channel channel) {
        return handshake().signers(channel, /* isDialler= */ true);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        endReason = String.valueOf(problem.getMessage());
        super.exceptionCaught(context, problem);
    }
}
