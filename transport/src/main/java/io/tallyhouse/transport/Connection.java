package io.tallyhouse.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** What both ends of a connection do: parse frames, drain the outbox, and notice a peer that has gone silent. */
abstract class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final long HEARTBEAT_MS = 1_000;
    // A machine that loses power closes nothing, and TCP backs off for minutes across a partition.
    private static final long SILENCE_LIMIT_MS = 5_000;

    private final FrameParser parser = new FrameParser();
    private final Outbox outbox = new Outbox();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private volatile EventLoop thread;
    private volatile @Nullable Channel authenticatedChannel;

    Connection(EventLoop thread) {
        this.thread = thread;
    }

    /** Takes a frame that arrived before the peer was authenticated; true if it now is. */
    abstract boolean continueHandshake(Channel channel, Frame frame) throws IOException;

    abstract void receive(Frame frame) throws IOException;

    /** The thread to move to once the peer is authenticated, if this one will not do. */
    Optional<EventLoop> reservedThread() {
        return Optional.empty();
    }

    /** The last word on whether a queued frame is written. */
    boolean beforeWriting(Frame frame) {
        return true;
    }

    /** Any thread. Frames wait until the handshake is over. False if too many bytes wait already. */
    final boolean enqueue(Frame frame) {
        if (!outbox.offer(frame)) {
            return false;
        }
        scheduleDrain();
        return true;
    }

    final boolean isAuthenticated() {
        return authenticatedChannel != null;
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
        Channel channel = authenticatedChannel;
        if (channel == null) {
            return;
        }
        if (thread.inEventLoop()) {
            outbox.drainTo(channel, this::beforeWriting);
        } else {
            // This drain was queued before the move, and two threads must not share the outbox.
            scheduleDrain();
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        var _ = thread.schedule(() -> expectAuthenticated(context), SILENCE_LIMIT_MS, MILLISECONDS);
    }

    private void expectAuthenticated(ChannelHandlerContext context) {
        if (!isAuthenticated() && context.channel().isOpen()) {
            exceptionCaught(context, new SocketTimeoutException("the handshake took too long"));
        }
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws IOException {
        while (context.channel().isOpen()) {
            Frame frame =
                    parser.next(bytes, isAuthenticated() ? Transport.MAX_MESSAGE_BYTES : Handshake.MAX_MESSAGE_BYTES);
            if (frame == null) {
                return;
            }
            if (isAuthenticated()) {
                if (frame.kind() != Frame.Kind.HEARTBEAT) {
                    receive(frame);
                }
            } else if (continueHandshake(context.channel(), frame)) {
                reservedThread()
                        .ifPresentOrElse(home -> moveTo(home, context.channel()), () -> open(context.channel()));
            }
        }
    }

    /** Nothing is in flight: the peer waits for our last frame of the handshake, which is still in the outbox. */
    private void moveTo(EventLoop home, Channel channel) {
        var _ = channel.deregister().addListener(_ -> {
            thread = home;
            var _ = home.register(channel).addListener(_ -> open(channel));
        });
    }

    private void open(Channel channel) {
        channel.pipeline().addFirst(new IdleStateHandler(SILENCE_LIMIT_MS, HEARTBEAT_MS, 0, MILLISECONDS));
        authenticatedChannel = channel;
        scheduleDrain();
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            scheduleDrain();
        }
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle) {
            if (idle.state() == IdleState.READER_IDLE) {
                exceptionCaught(context, new SocketTimeoutException("silent for " + SILENCE_LIMIT_MS + " ms"));
            } else {
                enqueue(Frame.HEARTBEAT);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        var _ = context.close();
    }
}
