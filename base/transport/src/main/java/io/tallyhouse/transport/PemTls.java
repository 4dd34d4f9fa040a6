package io.tallyhouse.transport;

import com.google.common.base.Preconditions;
import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** TLS from PEM files, which can be replaced while the node serves. */
public final class PemTls implements Tls {
    private static final int HANDSHAKE_THREADS = 2;
    private static final int MAX_WAITING_HANDSHAKES = 8192;
    private static final int MAX_TRIAL_ROUNDS = 16;

    /** @param authority the certificates that peers' must chain to; without it, those that the JDK trusts */
    public record Sources(Path certificate, Path key, Optional<Path> authority) {}

    private record Contexts(List<ByteString> files, SslContext server, SslContext http2, SslContext dialler) {}

    private final Sources sources;
    private final Collection<String> ownHosts;
    private final Executor handshakes = new ThreadPoolExecutor(
            HANDSHAKE_THREADS,
            HANDSHAKE_THREADS,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING_HANDSHAKES),
            Thread.ofPlatform().name("tls-", 1).daemon().factory());
    private volatile Contexts contexts;

    /** Fails unless others could reach this node under each of its host names. */
    public PemTls(Sources sources, Collection<String> ownHosts) throws IOException {
        this.sources = sources;
        this.ownHosts = ownHosts;
        this.contexts = load(read());
    }

    /** Says whether the files had changed. If the new ones do not work, it fails and the old ones stay in use. */
    public boolean reload() throws IOException {
        List<ByteString> files = read();
        if (files.equals(contexts.files())) {
            return false;
        }
        contexts = load(files);
        return true;
    }

    /** The earliest in the chain that is in use. */
    public Instant expiry() {
        try {
            return CertificateFactory.getInstance("X.509")
                    .generateCertificates(contexts.files().getFirst().newInput())
                    .stream()
                    .map(certificate ->
                            ((X509Certificate) certificate).getNotAfter().toInstant())
                    .reduce(Instant.MAX, Comparators::min);
        } catch (CertificateException unreadable) {
            throw new IllegalStateException("cannot read " + sources.certificate(), unreadable);
        }
    }

    @Override
    public Optional<SslContext> serverContext() {
        return Optional.of(contexts.server());
    }

    @Override
    public Optional<SslContext> http2Context() {
        return Optional.of(contexts.http2());
    }

    @Override
    public Optional<byte[]> authorities() {
        return sources.authority().map(_ -> contexts.files().getLast().toByteArray());
    }

    @Override
    public void secureClient(Channel accepted) {
        accepted.pipeline().addFirst(contexts.server().newHandler(accepted.alloc(), handshakes));
    }

    @Override
    public void secureDialled(Channel dialled, HostAndPort peer) {
        dialled.pipeline().addFirst(contexts.dialler().newHandler(dialled.alloc(), peer.getHost(), peer.getPort()));
    }

    private List<ByteString> read() throws IOException {
        return List.of(
                ByteString.copyFrom(Files.readAllBytes(sources.certificate())),
                ByteString.copyFrom(Files.readAllBytes(sources.key())),
                sources.authority().isPresent()
                        ? ByteString.copyFrom(
                                Files.readAllBytes(sources.authority().get()))
                        : ByteString.EMPTY);
    }

    private Contexts load(List<ByteString> files) throws IOException {
        try {
            SslContextBuilder dialler =
                    SslContextBuilder.forClient().protocols("TLSv1.3").endpointIdentificationAlgorithm("HTTPS");
            if (sources.authority().isPresent()) {
                dialler.trustManager(files.get(2).newInput());
            }
            SslContextBuilder builder = SslContextBuilder.forServer(
                            files.get(0).newInput(), files.get(1).newInput())
                    .protocols("TLSv1.3", "TLSv1.2");
            SslContext server = builder.build();
            builder.applicationProtocolConfig(new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    ApplicationProtocolNames.HTTP_2));
            Contexts loaded = new Contexts(files, server, builder.build(), dialler.build());
            for (String host : ownHosts) {
                tryOut(loaded, host);
            }
            return loaded;
        } catch (IllegalArgumentException | DecoderException unusable) {
            throw new IOException(
                    "cannot serve TLS with %s and %s: %s"
                            .formatted(sources.certificate(), sources.key(), unusable.getMessage()),
                    unusable);
        }
    }

    /** A handshake with itself, in memory, finds a wrong key, name, date or authority before a peer does. */
    private static void tryOut(Contexts contexts, String host) {
        EmbeddedChannel server = new EmbeddedChannel(contexts.server().newHandler(ByteBufAllocator.DEFAULT));
        SslHandler dialler = contexts.dialler().newHandler(ByteBufAllocator.DEFAULT, host, 0);
        EmbeddedChannel client = new EmbeddedChannel(dialler);
        try {
            for (int round = 0; round < MAX_TRIAL_ROUNDS; round++) {
                pass(client, server);
                pass(server, client);
            }
            Preconditions.checkArgument(dialler.handshakeFuture().isSuccess(), "the handshake does not end");
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        Object bytes = from.readOutbound();
        if (bytes != null) {
            to.writeInbound(bytes);
        }
    }
}
