package io.tallyhouse.postgres.wire;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tallyhouse.transport.Tls;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A client's channel as its own virtual thread uses it, with reads and writes that block. */
public final class PgSocket extends ChannelInboundHandlerAdapter {
    /** Reading goes on while a query runs, to notice a client that leaves, until so much is waiting. */
    private static final int READ_AHEAD_BYTES = 16 << 10;
    /** What a waiting piece costs besides its bytes. */
    private static final int PIECE_BYTES = 64;

    private static final Duration MAX_STALL = Duration.ofHours(1);
    private static final long PROBE_MS = 200;
    private static final long QUIET_SECONDS = 20;
    private static final ByteBuffer END = ByteBuffer.allocate(0);

    private final Channel channel;
    private final BlockingQueue<ByteBuffer> arrived = new LinkedBlockingQueue<>();
    private final AtomicInteger waitingBytes = new AtomicInteger();
    private ByteBuffer current = END;
    private final Stopwatch sinceProbe = Stopwatch.createStarted();
    private Runnable whileQuiet = () -> {};

    /** The channel must not read by itself. */
    public PgSocket(Channel channel) {
        this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (bytes.isReadable()) {
            waitingBytes.addAndGet(bytes.readableBytes() + PIECE_BYTES);
            arrived.add(ByteBuffer.wrap(ByteBufUtil.getBytes(bytes)));
        }
        bytes.release();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (waitingBytes.get() < READ_AHEAD_BYTES) {
            context.read();
        }
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        arrived.add(END);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable broken) {
        close();
    }

    public byte[] read(int length) throws IOException, InterruptedException {
        byte[] bytes = new byte[length];
        for (int filled = 0; filled < length; ) {
            int more = Math.min(available(), length - filled);
            current.get(bytes, filled, more);
            filled += more;
        }
        return bytes;
    }

    public int readInt() throws IOException, InterruptedException {
        return Ints.fromByteArray(read(Integer.BYTES));
    }

    public void skip(int length) throws IOException, InterruptedException {
        for (int left = length; left > 0; ) {
            int more = Math.min(available(), left);
            current.position(current.position() + more);
            left -= more;
        }
    }

    /** Returns once the kernel has the bytes, so a slow reader holds no more memory than one call's. */
    public void write(ByteBuf bytes) throws IOException, InterruptedException {
        ChannelFuture written = channel.writeAndFlush(bytes);
        if (!written.await(MAX_STALL.toMillis()) || !written.isSuccess()) {
            throw new EOFException("the client has stopped reading");
        }
    }

    /** Bytes that came before the handshake could be anybody's, so they end the connection. */
    public void startTls(Tls tls) throws IOException, InterruptedException {
        var started = channel.eventLoop().submit(() -> {
            boolean isQuiet = arrived.isEmpty() && !current.hasRemaining();
            if (isQuiet) {
                var _ = channel.writeAndFlush(Unpooled.buffer(1).writeByte('S'));
                tls.secureClient(channel);
            }
            return isQuiet;
        });
        if (!Boolean.TRUE.equals(started.await().getNow())) {
            throw new EOFException("the client did not wait for TLS");
        }
    }

    /**
     * A close waits behind all that the client has sent, so once reading has stopped, only a write that fails reveals it.
     *
     * @param probe a message that the client can take at any time
     */
    public boolean isLost(Supplier<ByteBuf> probe) {
        if (waitingBytes.get() >= READ_AHEAD_BYTES
                && channel.isWritable()
                && sinceProbe.elapsed(TimeUnit.MILLISECONDS) >= PROBE_MS) {
            sinceProbe.reset().start();
            var _ = channel.writeAndFlush(probe.get()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        }
        return !channel.isOpen();
    }

    /** A read that waits runs this now and then. */
    public void whileQuiet(Runnable check) {
        whileQuiet = check;
    }

    public Channel channel() {
        return channel;
    }

    public void close() {
        var _ = channel.close();
    }

    private int available() throws IOException, InterruptedException {
        if (!current.hasRemaining()) {
            if (arrived.isEmpty()) {
                channel.read();
            }
            ByteBuffer next;
            while ((next = arrived.poll(QUIET_SECONDS, TimeUnit.SECONDS)) == null) {
                whileQuiet.run();
            }
            current = next;
            if (!current.hasRemaining()) {
                throw new EOFException("the client has left");
            }
            if (waitingBytes.addAndGet(-current.remaining() - PIECE_BYTES) < READ_AHEAD_BYTES) {
                channel.read();
            }
        }
        return current.remaining();
    }
}
