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
import java.net.SocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the port's connections. One too many closes the longest unused connection of whoever holds the most, and all
 * that have not signed in count as one holder. So a flood pushes out only itself.
 */
final class FlightConnections implements ServerInterceptor {
    private static final Context.Key<SocketAddress> PEER = Context.key("peer");
    private static final String STRANGERS = "";

    private final int max;
    private final Map<SocketAddress, Channel> byPeer = new HashMap<>();
    private final Map<Channel, String> holders = new HashMap<>();
    private final Map<String, SequencedSet<Channel>> byHolder = new HashMap<>();

    FlightConnections(int max) {
        this.max = max;
    }

    /** gRPC shows a connection to no one before its handshake, and then not in a form that can be closed. */
    ServerChannel newListener() {
        ServerChannel listener = new NioServerSocketChannel();
        listener.pipeline().addLast(new ChannelInboundHandlerAdapter() {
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
        return Contexts.interceptCall(Context.current().withValue(PEER, peer), call, headers, next);
    }

    /** Call it within a call: the connection is then this tenant's. */
    synchronized void usedBy(String tenant) {
        Channel channel = byPeer.get(PEER.get());
        if (channel != null && forget(channel)) {
            remember(channel, tenant);
        }
    }

    private synchronized void opened(Channel channel) {
        if (holders.size() >= max) {
            Channel unused = Collections.max(byHolder.values(), Comparator.comparingInt(SequencedSet::size))
                    .getFirst();
            forget(unused);
            var _ = unused.close();
        }
        SocketAddress peer = channel.remoteAddress();
        byPeer.put(peer, channel);
        remember(channel, STRANGERS);
        var _ = channel.closeFuture().addListener(_ -> closed(peer, channel));
    }

    private synchronized void closed(SocketAddress peer, Channel channel) {
        byPeer.remove(peer, channel);
        forget(channel);
    }

    private void remember(Channel channel, String holder) {
        holders.put(channel, holder);
        byHolder.computeIfAbsent(holder, _ -> new LinkedHashSet<>()).add(channel);
    }

    /** False if it was forgotten already. */
    private boolean forget(Channel channel) {
        String holder = holders.remove(channel);
        byHolder.computeIfPresent(holder, (_, held) -> held.remove(channel) && held.isEmpty() ? null : held);
        return holder != null;
    }
}
