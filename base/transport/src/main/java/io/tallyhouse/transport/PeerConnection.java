package io.tallyhouse.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.tallyhouse.model.Failure;
import io.tallyhouse.transport.wire.Relayed;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What both ends of a connection do: send, call and answer, and notice a peer that has gone silent. */
abstract class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
    private static final int MAX_SIGNED_BYTES =
            Transport.MAX_MESSAGE_BYTES + Relay.ADDED_BYTES + FrameSigner.ADDED_BYTES;
    private static final long SECOND_NANOS = SECONDS.toNanos(1);

    /** What there is once the peer is authenticated. */
    private record Session(Channel channel, Handshake.Signers signers) {}

    private final Silence silence = new Silence();
    private final FrameParser parser = new FrameParser();
    private final SendQueue outbox = new SendQueue();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final OpenCalls calls = new OpenCalls();
    private final Handshake handshake;
    private final Side.Credentials own;
    private final Handlers handlers;
    private final Relay relay;
    private volatile EventLoop thread;
    private volatile String toldCluster;
    private volatile @Nullable Session session;

    PeerConnection(EventLoop thread, Side side) {
        this.own = side.credentials();
        this.toldCluster = own.cluster;
        this.handshake = new Handshake(own);
        this.handlers = side.handlers();
        this.relay = side.relay();
        this.thread = thread;
    }

    /** Takes a frame that arrived before the peer was authenticated; true if it now is. */
    abstract boolean continueHandshake(Channel channel, Frame frame) throws IOException;

    /** Runs on the thread that the connection stays on. Every later frame is signed. */
    abstract Handshake.Signers endHandshake(Channel channel);

    abstract String peer();

    abstract Service service();

    final Handshake handshake() {
        return handshake;
    }

    /** The thread to move to once the peer is authenticated, if this one will not do. */
    Optional<EventLoop> reservedThread() {
        return Optional.empty();
    }

    /** Any thread. */
    final void call(Frame.Kind kind, ByteString request, CompletableFuture<ByteString> reply) {
        calls.make(peer(), kind, request, reply, this::enqueue);
    }

    final boolean hasOpenCalls() {
        return calls.size() > 0;
    }

    /** Fails the open calls. Runs on the I/O thread once the channel has closed. */
    final void end() {
        calls.end(peer());
    }

    /** Any thread. Frames wait until the handshake is over. False if too many bytes wait already. */
    final boolean enqueue(Frame frame) {
        if (!tellCluster() || !outbox.offer(frame)) {
            return false;
        }
        scheduleDrain();
        return true;
    }

    /** The peer must hear of the cluster before any frame that this node sends as its member. */
    private boolean tellCluster() {
        String cluster = own.cluster;
        if (cluster.equals(toldCluster)) {
            return true;
        }
        if (!outbox.offer(new Frame(Frame.Kind.HANDSHAKE, 0, ByteString.copyFromUtf8(cluster)))) {
            return false;
        }
        toldCluster = cluster;
        return true;
    }

    final boolean isAuthenticated() {
        return session != null;
    }

    /** Any thread. */
    final void close() {
        Session open = session;
        if (open != null) {
            var _ = open.channel().close();
        }
    }

    static void writeNow(Channel channel, Frame frame) {
        var _ = channel.writeAndFlush(frame.writeTo(channel.alloc().ioBuffer(frame.wireBytes())));
    }

    // Even on the I/O thread this waits for the present reads to end, so that their replies share a write.
    private void scheduleDrain() {
        if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
            try {
                thread.execute(this::drain);
            } catch (RejectedExecutionException stopping) {
                drainScheduled.set(false);
            }
        }
    }

    private void drain() {
        drainScheduled.set(false);
        Session open = session;
        if (open == null) {
            return;
        }
        if (thread.inEventLoop()) {
            outbox.drainTo(open.channel(), open.signers().own(), this::willWrite);
        } else {
            // This drain was queued before the move, and two threads must not share the outbox.
            scheduleDrain();
        }
    }

    private boolean willWrite(Frame frame) {
        if (!handshake.peerCanFollow()) {
            thread.execute(this::close);
            return false;
        }
        boolean wanted = !frame.kind().isCall() || calls.markWritten(frame.callId());
        if (wanted) {
            silence.wrote(frame.kind() == Frame.Kind.HEARTBEAT);
        }
        return wanted;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        var _ = thread.schedule(() -> expectAuthenticated(context), Silence.LIMIT_SECONDS, SECONDS);
    }

    private void expectAuthenticated(ChannelHandlerContext context) {
        if (!isAuthenticated() && context.channel().isOpen()) {
            exceptionCaught(context, new SocketTimeoutException("the handshake took too long"));
        }
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws IOException {
        // A part of a large frame must be answered too.
        silence.read(bytes.readableBytes() <= Frame.HEADER_BYTES + FrameSigner.ADDED_BYTES);
        while (context.channel().isOpen()) {
            Session open = session;
            Frame frame = open != null
                    ? nextChecked(bytes, open.signers().peer())
                    : parser.next(bytes, Handshake.MAX_MESSAGE_BYTES);
            if (frame == null) {
                return;
            }
            if (open != null) {
                silence.read(frame.kind() == Frame.Kind.HEARTBEAT);
                receive(frame);
            } else if (continueHandshake(context.channel(), frame)) {
                reservedThread()
                        .ifPresentOrElse(home -> moveTo(home, context.channel()), () -> open(context.channel()));
            }
        }
    }

    private @Nullable Frame nextChecked(ByteBuf bytes, FrameSigner signer) throws ProtocolException {
        try {
            Frame signed = parser.next(bytes, MAX_SIGNED_BYTES);
            if (signed == null) {
                signer.checkLength(parser.unfinished());
                return null;
            }
            return signer.check(signed);
        } catch (ProtocolException changed) {
            LOG.warn("Closing a connection with node {}: {}", peer(), changed.getMessage());
            throw changed;
        }
    }

    private void receive(Frame frame) throws IOException {
        handshake.checkCluster();
        handshake.checkLevel(peer());
        switch (frame.kind()) {
            case HEARTBEAT -> {}
            case MESSAGE -> {
                if (mayServePeer()) {
                    handlers.deliver(peer(), service(), frame.payload());
                }
            }
            case CALL ->
                answer(frame.callId(), mayServePeer(), () -> handlers.handle(peer(), service(), frame.payload()));
            case RELAYED_MESSAGE -> {
                if (handshake.namesSameCluster()) {
                    relay.deliver(this, Relay.parse(frame));
                }
            }
            case RELAYED_CALL -> {
                Relayed call = Relay.parse(frame);
                answer(frame.callId(), handshake.namesSameCluster(), () -> relay.answer(this, call));
            }
            case REPLY, FAILURE -> calls.answer(frame);
            case HANDSHAKE -> handshake.hearCluster(frame.payload());
        }
    }

    private boolean mayServePeer() {
        return !service().needsSameCluster() || handshake.namesSameCluster();
    }

    private void answer(long callId, boolean mayServe, Supplier<CompletableFuture<ByteString>> handling) {
        if (!mayServe) {
            reply(Frame.failure(
                    callId,
                    Failure.UNAVAILABLE.because(own.node + " and " + peer() + " do not both know their cluster")));
            return;
        }
        Handlers.answer(
                service(),
                handling.get(),
                reply -> reply(new Frame(Frame.Kind.REPLY, callId, reply)),
                problem -> reply(Frame.failure(callId, problem)));
    }

    private void reply(Frame reply) {
        if (!enqueue(reply)) {
            enqueue(Frame.failure(
                    reply.callId(), Failure.UNKNOWN.because("too many replies are waiting for " + peer())));
        }
    }

    /** Nothing is in flight: the peer waits for our last frame of the handshake, which follows the move. */
    private void moveTo(EventLoop home, Channel channel) {
        var _ = channel.deregister().addListener(_ -> {
            thread = home;
            var _ = home.register(channel).addListener(_ -> open(channel));
        });
    }

    private void open(Channel channel) {
        session = new Session(channel, endHandshake(channel));
        scheduleDrain();
        checkSilenceNextSecond(channel);
    }

    /** On the whole second, so that a thread wakes once for all its connections. */
    private void checkSilenceNextSecond(Channel channel) {
        long delayNanos = SECOND_NANOS - Math.floorMod(System.nanoTime(), SECOND_NANOS);
        var _ = thread.schedule(() -> checkSilence(channel), delayNanos, NANOSECONDS);
    }

    private void checkSilence(Channel channel) {
        if (!channel.isOpen()) {
            return;
        }
        switch (silence.secondPassed(service() == Service.WATCHED)) {
            case NOTHING -> {}
            case HEARTBEAT -> enqueue(Frame.HEARTBEAT);
            case GIVE_UP -> channel.pipeline().fireExceptionCaught(new SocketTimeoutException("it has gone silent"));
        }
        checkSilenceNextSecond(channel);
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            scheduleDrain();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        var _ = context.close();
    }
}
