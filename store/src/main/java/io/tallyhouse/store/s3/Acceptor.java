package io.tallyhouse.store.s3;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.tallyhouse.model.Settings;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** Sets up each new connection, unless there are too many. */
final class Acceptor extends ChannelInitializer<SocketChannel> {
    private static final int MAX_HEAD_PART_BYTES = 16 * 1024;
    private static final HttpDecoderConfig LIMITS = new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_PART_BYTES)
            .setMaxHeaderSize(MAX_HEAD_PART_BYTES)
            .setMaxChunkSize(64 * 1024);

    private final Dispatcher dispatcher;
    private final Duration idle;
    private final Duration stall;
    private final int maxConnections;
    private final AtomicInteger open = new AtomicInteger();

    Acceptor(Dispatcher dispatcher, Settings settings, MeterRegistry meters) {
        this.dispatcher = dispatcher;
        this.idle = settings.get(S3Settings.IDLE);
        this.stall = settings.get(S3Settings.STALL);
        this.maxConnections = settings.get(S3Settings.MAX_CONNECTIONS);
        meters.gauge("s3.connections", open);
    }

    @Override
    protected void initChannel(SocketChannel channel) {
        var _ = channel.closeFuture().addListener(_ -> open.decrementAndGet());
        if (open.incrementAndGet() > maxConnections) {
            var _ = channel.close();
            return;
        }
        Inbound inbound = new Inbound(channel.config());
        channel.pipeline().addLast(new HttpServerCodec(LIMITS), inbound);
        Thread.ofVirtual().name("s3").start(new Connection(channel, inbound, dispatcher, idle, stall));
    }
}
