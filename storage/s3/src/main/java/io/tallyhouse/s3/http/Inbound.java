package io.tallyhouse.s3.http;

import com.google.common.collect.Iterables;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds what a socket has sent for the thread that serves it, and stops reading while too much waits. */
final class Inbound extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);
    private static final int MAX_WAITING_BYTES = 256 * 1024;
    private static final int HEAD_BYTES = 32 * 1024;
    private static final int CONTENT_OVERHEAD_BYTES = 256;

    private final ChannelConfig socket;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final Queue<HttpObject> waiting = new ArrayDeque<>();
    private int waitingBytes;
    private boolean closed;

    Inbound(ChannelConfig socket) {
        this.socket = socket;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        lock.lock();
        try {
            if (closed) {
                ReferenceCountUtil.release(message);
                return;
            }
            HttpObject part = (HttpObject) message;
            waiting.add(part);
            waitingBytes += weightBytes(part);
            if (waitingBytes > MAX_WAITING_BYTES) {
                socket.setAutoRead(false);
            }
            changed.signal();
        } finally {
            lock.unlock();
        }
    }

    /** What {@link #poll} would give at once. */
    @Nullable
    HttpObject peek() {
        lock.lock();
        try {
            return waiting.peek();
        } finally {
            lock.unlock();
        }
    }

    /** Whether the first request that waits here can be read to its end without blocking. */
    boolean hasEndOfBody() {
        lock.lock();
        try {
            return Iterables.any(waiting, LastHttpContent.class::isInstance);
        } finally {
            lock.unlock();
        }
    }

    /** The next head or piece of a body, which the caller must release; null once closed or after the timeout. */
    @Nullable
    HttpObject poll(long timeoutNanos) {
        lock.lock();
        try {
            long remainingNanos = timeoutNanos;
            while (waiting.isEmpty() && !closed && remainingNanos > 0) {
                remainingNanos = changed.awaitNanos(remainingNanos);
            }
            HttpObject part = waiting.poll();
            if (part != null) {
                waitingBytes -= weightBytes(part);
                if (waitingBytes < MAX_WAITING_BYTES / 2) {
                    socket.setAutoRead(true);
                }
            }
            return part;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            return null;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("S3 connection failed", cause);
        var _ = context.close();
    }

    void close() {
        lock.lock();
        try {
            closed = true;
            waiting.forEach(ReferenceCountUtil::release);
            waiting.clear();
            changed.signal();
        } finally {
            lock.unlock();
        }
    }

    private static int weightBytes(HttpObject part) {
        return part instanceof HttpContent piece
                ? piece.content().readableBytes() + CONTENT_OVERHEAD_BYTES
                : HEAD_BYTES;
    }
}
