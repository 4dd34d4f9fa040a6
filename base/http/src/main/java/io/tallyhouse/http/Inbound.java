package io.tallyhouse.http;

import io.netty.channel.ChannelConfig;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Holds what a socket has sent until it is wanted, and stops reading while too much waits. Thread-safe. */
final class Inbound {
    private static final int MAX_WAITING_BYTES = 256 << 10;

    /** So that reading stops at a client's second request ahead. */
    private static final int HEAD_BYTES = MAX_WAITING_BYTES / 2;

    /** However small a piece is, it keeps the buffer that it was read into. */
    private static final int LEAST_PIECE_BYTES = 4 << 10;

    /** A connection that holds no more of bodies than this is never closed for them, and touches no shared count. */
    private static final int FREE_BYTES = 16 << 10;

    /** Direct memory is as large as the heap, two ports share it, and a piece can keep a buffer of twice its size. */
    private static final long PORT_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private final AtomicLong heldByPort;
    private final ChannelConfig socket;
    private final Queue<HttpObject> waiting = new ArrayDeque<>(2);
    private int waitingBytes;
    private int bodyBytes;
    private int waitingEnds;
    private boolean paused;
    private boolean awaited;
    private boolean closed;

    Inbound(ChannelConfig socket, AtomicLong heldByPort) {
        this.heldByPort = heldByPort;
        this.socket = socket;
    }

    synchronized void add(HttpObject part) {
        if (closed) {
            ReferenceCountUtil.release(part);
            return;
        }
        waiting.add(part);
        count(part, 1);
        wakeReader();
    }

    /** Whether all the port's connections hold too much, and this is one of those that do. */
    synchronized boolean isOverBudget() {
        return bodyBytes > FREE_BYTES && heldByPort.get() > PORT_BYTES;
    }

    /** Whether the first request that waits here can be read to its end without blocking. */
    synchronized boolean hasEndOfBody() {
        return waitingEnds > 0;
    }

    /** The next head or piece of a body, which the caller must release; null once closed or after the timeout. */
    synchronized @Nullable HttpObject poll(long timeoutNanos) {
        if (timeoutNanos > 0 && waiting.isEmpty()) {
            await(System.nanoTime() + timeoutNanos);
        }
        HttpObject part = waiting.poll();
        if (part != null) {
            count(part, -1);
        }
        return part;
    }

    synchronized boolean isClosed() {
        return closed;
    }

    /** From now on, whatever arrives is read and dropped. */
    synchronized void close() {
        closed = true;
        while (!waiting.isEmpty()) {
            ReferenceCountUtil.release(poll(0));
        }
        wakeReader();
    }

    private void await(long deadlineNanos) {
        awaited = true;
        try {
            while (waiting.isEmpty() && !closed && deadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        } finally {
            awaited = false;
        }
    }

    private void wakeReader() {
        if (awaited) {
            notifyAll();
        }
    }

    private void count(HttpObject part, int sign) {
        waitingEnds += part instanceof LastHttpContent ? sign : 0;
        if (part instanceof HttpContent piece) {
            int bytes = sign * Math.max(piece.content().readableBytes(), LEAST_PIECE_BYTES);
            int charge = Math.max(bodyBytes + bytes, FREE_BYTES) - Math.max(bodyBytes, FREE_BYTES);
            if (charge != 0) {
                heldByPort.addAndGet(charge);
            }
            bodyBytes += bytes;
            waitingBytes += bytes;
        } else {
            waitingBytes += sign * HEAD_BYTES;
        }
        if (paused ? waitingBytes < MAX_WAITING_BYTES / 2 : waitingBytes > MAX_WAITING_BYTES) {
            paused = !paused;
            socket.setAutoRead(!paused);
        }
    }
}
