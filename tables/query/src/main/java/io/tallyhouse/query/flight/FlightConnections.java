package io.tallyhouse.query.flight;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.tallyhouse.query.service.FairConnections;
import io.tallyhouse.transport.ClientSockets;
import java.net.SocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Tells {@link FairConnections} of gRPC's connections, and whose they are. */
final class FlightConnections implements ServerInterceptor {
    private static final Context.Key<SocketAddress> PEER = Context.key("peer");

    private final FairConnections bound;
    private final ClientSockets sockets;
    private final Map<SocketAddress, Channel> byPeer = Collections.synchronizedMap(new HashMap<>());

    FlightConnections(FairConnections bound, ClientSockets sockets) {
        this.bound = bound;
        this.sockets = sockets;
    }

    /** gRPC shows a connection to no one before its handshake, and then not in a form that can be closed. */
    ServerChannel newListener() {
        ServerChannel listener = new NioServerSocketChannel();
        listener.pipeline().addLast(sockets.doorOf(bound), new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                context.fireChannelRead(accepted);
                opened((Channel) accepted);
            }
        });
        return listener;
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        SocketAddress peer = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
        Optional.ofNullable(byPeer.get(peer)).ifPresent(channel -> {
            bound.beginWork(channel);
            // gRPC cancels a call's context however the call ends.
            Context.current().addListener(_ -> bound.endWork(channel), Runnable::run);
        });
        return Contexts.interceptCall(Context.current().withValue(PEER, peer), call, headers, next);
    }

    /** Call it within a call: the connection is then this tenant's. */
    void usedBy(String tenant) {
        Optional.ofNullable(PEER.get()).map(byPeer::get).ifPresent(channel -> bound.usedBy(channel, tenant));
    }

    private void opened(Channel channel) {
        SocketAddress peer = channel.remoteAddress();
        byPeer.put(peer, channel);
        bound.opened(channel);
        var _ = channel.closeFuture().addListener(_ -> byPeer.remove(peer, channel));
    }
}
