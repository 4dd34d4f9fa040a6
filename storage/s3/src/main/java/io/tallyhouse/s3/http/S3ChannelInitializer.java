package io.tallyhouse.s3.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.s3.S3Dispatcher;
import io.tallyhouse.s3.S3Settings;
import io.tallyhouse.transport.Tls;
import java.time.Duration;

/** Sets up each new connection. */
public final class S3ChannelInitializer extends ChannelInitializer<SocketChannel> {
    private static final int MAX_HEAD_PART_BYTES = 16 * 1024;
    private static final HttpDecoderConfig LIMITS = new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_PART_BYTES)
            .setMaxHeaderSize(MAX_HEAD_PART_BYTES)
            .setMaxChunkSize(64 * 1024);

    private final Tls tls;
    private final S3Dispatcher dispatcher;
    private final Admission admission;
    private final Duration idle;
    private final Duration stall;
    private final S3OpenConnections open;

    public S3ChannelInitializer(
            Tls tls, S3Dispatcher dispatcher, Admission admission, Settings settings, MeterRegistry meters) {
        this.tls = tls;
        this.dispatcher = dispatcher;
        this.admission = admission;
        this.idle = settings.get(S3Settings.IDLE);
        this.stall = settings.get(S3Settings.STALL);
        this.open = new S3OpenConnections(settings.get(S3Settings.MAX_CONNECTIONS));
        meters.gauge("s3.connections", open, S3OpenConnections::count);
    }

    @Override
    protected void initChannel(SocketChannel channel) {
        tls.secureClient(channel);
        Inbound inbound = new Inbound(channel.config());
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(LIMITS),
                        inbound,
                        new S3Connection(channel, inbound, open, admission.newSeat(), dispatcher, idle, stall));
    }
}
