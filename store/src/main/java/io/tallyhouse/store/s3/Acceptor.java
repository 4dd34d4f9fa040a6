package io.tallyhouse.store.s3;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.model.Settings;
import io.tallyhouse.transport.Tls;
import java.time.Duration;

/** Sets up each new connection. */
final class Acceptor extends ChannelInitializer<SocketChannel> {
    private static final int MAX_HEAD_PART_BYTES = 16 * 1024;
    private static final HttpDecoderConfig LIMITS = new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_PART_BYTES)
            .setMaxHeaderSize(MAX_HEAD_PART_BYTES)
            .setMaxChunkSize(64 * 1024);

    private final Tls tls;
    private final Dispatcher dispatcher;
    private final Admission admission;
    private final Duration idle;
    private final Duration stall;
    private final OpenConnections open;

    Acceptor(Tls tls, Dispatcher dispatcher, Admission admission, Settings settings, MeterRegistry meters) {
        this.tls = tls;
        this.dispatcher = dispatcher;
        this.admission = admission;
        this.idle = settings.get(S3Settings.IDLE);
        this.stall = settings.get(S3Settings.STALL);
        this.open = new OpenConnections(settings.get(S3Settings.MAX_CONNECTIONS));
        meters.gauge("s3.connections", open, OpenConnections::count);
    }

    @Override
    protected void initChannel(SocketChannel channel) {
        tls.secureClient(channel);
        Inbound inbound = new Inbound(channel.config());
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(LIMITS),
                        inbound,
                        new Connection(channel, inbound, open, admission.newSeat(), dispatcher, idle, stall));
    }
}
