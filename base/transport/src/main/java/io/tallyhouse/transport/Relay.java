package io.tallyhouse.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.tallyhouse.transport.wire.Relayed;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes the frames of {@link Detours}. It passes on those for another node, always directly, so none can circle. */
record Relay(String self, Handlers handlers, Connections connections) {
    /** Room for two nodes' ids, which fit in a handshake. */
    static final int ADDED_BYTES = Handshake.MAX_MESSAGE_BYTES;

    @FunctionalInterface
    interface Connections {
        /** Null while the node is known to be out of direct reach. */
        @Nullable
        PeerConnection to(String node, Service service);
    }

    static Relayed parse(Frame frame) throws IOException {
        CodedInputStream bytes = frame.payload().newCodedInput();
        bytes.enableAliasing(true);
        return Relayed.parseFrom(bytes);
    }

    void send(String nextNode, Service service, Relayed message) {
        PeerConnection connection = connections.to(nextNode, service);
        if (connection != null) {
            connection.enqueue(new Frame(Frame.Kind.RELAYED_MESSAGE, 0, message.toByteString()));
        }
    }

    /** Each leg tells a call that was not handled from one that may have been, so the whole does too. */
    CompletableFuture<ByteString> call(String nextNode, Service service, Relayed call) {
        PeerConnection connection = connections.to(nextNode, service);
        if (connection == null) {
            return CompletableFuture.failedFuture(CallFailures.unreachable(call.getToNode()));
        }
        CompletableFuture<ByteString> reply =
                CallFailures.replyWithin(Duration.ofMillis(call.getTimeoutMs()), call.getToNode());
        connection.call(Frame.Kind.RELAYED_CALL, call.toByteString(), reply);
        return reply;
    }

    void deliver(PeerConnection from, Relayed message) {
        if (message.getToNode().equals(self)) {
            handlers.deliver(message.getFromNode(), from.service(), message.getPayload());
        } else if (mayPassOn(from, message)) {
            send(message.getToNode(), from.service(), message);
        }
    }

    CompletableFuture<ByteString> answer(PeerConnection from, Relayed call) {
        if (call.getToNode().equals(self)) {
            return call.hasPayload()
                    ? handlers.handle(call.getFromNode(), from.service(), call.getPayload())
                    : CompletableFuture.completedFuture(call.getPadding());
        }
        return mayPassOn(from, call)
                ? call(call.getToNode(), from.service(), call)
                : CompletableFuture.failedFuture(CallFailures.unreachable(call.getToNode()));
    }

    /** Only for the process that this node itself dials by that id. A copy or a removed node must gain no way in. */
    private boolean mayPassOn(PeerConnection from, Relayed relayed) {
        PeerConnection known = connections.to(relayed.getFromNode(), Service.WATCHED);
        return known != null
                && known.isAuthenticated()
                && known.handshake().peerRun() == from.handshake().peerRun();
    }
}
