package io.tallyhouse.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.time.Duration;

/** One address that an {@link HttpServer} listens on, and the connections that were made to it. */
public final class HttpPort {
    private final Channel listener;
    private final EventLoopGroup loops;
    private final OpenConnections open;

    HttpPort(Channel listener, EventLoopGroup loops, OpenConnections open) {
        this.listener = listener;
        this.loops = loops;
        this.open = open;
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    public int connectionCount() {
        return open.count();
    }

    public void runOnEachLoop(Runnable task) {
        loops.forEach(loop -> loop.execute(task));
    }

    void beginStop(Duration untilLastCall) {
        open.beginStop(untilLastCall);
        listener.close().awaitUninterruptibly();
    }

    boolean isBusy() {
        return open.all().stream().anyMatch(HttpConnection::isBusy);
    }

    void closeConnections() {
        open.all().stream().map(HttpConnection::close).toList().forEach(ChannelFuture::awaitUninterruptibly);
    }
}
