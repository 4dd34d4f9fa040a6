package io.tallyhouse.http;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Gives one socket's requests to its session in order, and closes it if the client stalls. Its state belongs to its loop. */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    private enum State {
        /** Waits for a request's head. */
        IDLE,
        /** The session has the exchange. */
        SERVING,
        /** Waits for the socket to take the reply. */
        FLUSHING,
        /** Waits for the end of a body that was not wanted. */
        SKIPPING,
        /** Drops all input until the client closes. Closing first would reset the connection, and could lose the reply. */
        LINGERING,
        CLOSED
    }

    private final SocketChannel channel;
    private final LoopBacklog backlog;
    private final PortLimits limits;
    private final OpenConnections open;
    private final HttpSession session;
    private final Inbound inbound;
    private volatile State state = State.IDLE;
    private volatile boolean used;
    private @Nullable ServerExchange exchange;
    private @Nullable Future<?> timer;
    private volatile boolean stranger = true;
    private volatile int caller;
    private boolean advancing;
    private boolean limited;
    private long deadlineNanos;

    HttpConnection(
            SocketChannel channel, LoopBacklog backlog, PortLimits limits, OpenConnections open, HttpSession session) {
        this.channel = channel;
        this.backlog = backlog;
        this.limits = limits;
        this.open = open;
        this.session = session;
        this.inbound = new Inbound(channel.config(), open.unreadBytes());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        open.opened(this);
        limit(limits.idle());
        closeIfOverdue();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        inbound.add((HttpObject) message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        inputChanged();
        if (inbound.isOverBudget()) {
            var _ = close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        inbound.close();
        open.closed(this);
        if (timer != null) {
            timer.cancel(false);
        }
        inputChanged();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        // Any stranger can cause the first two, so they must not fill the log.
        boolean clientsDoing = problem instanceof IOException || problem instanceof DecoderException;
        LOG.atLevel(clientsDoing ? Level.DEBUG : Level.WARN)
                .log("closing the connection from {}", channel.remoteAddress(), problem);
        var _ = close();
    }

    EventLoop loop() {
        return channel.eventLoop();
    }

    LoopBacklog backlog() {
        return backlog;
    }

    /** From any thread. */
    ChannelFuture write(HttpObject message) {
        return channel.writeAndFlush(message);
    }

    /** From any thread. */
    ChannelFuture close() {
        return channel.close();
    }

    /** From any thread. */
    void hangUp() {
        var _ = close();
    }

    /** From any thread: whether a request awaits its reply. */
    boolean isBusy() {
        State now = state;
        return now == State.SERVING || now == State.FLUSHING;
    }

    /** From any thread: whether it has carried a request since this was last asked. */
    boolean takeUsed() {
        boolean was = used;
        used = false;
        return was;
    }

    boolean shouldBeAvoided() {
        return open.shouldBeAvoided();
    }

    boolean isOpen() {
        return channel.isActive();
    }

    boolean isAboutToClose() {
        return open.isAboutToClose();
    }

    boolean isStopping() {
        return open.isStopping();
    }

    /** From any thread. */
    void identified(int by) {
        used = true;
        if (stranger || by != caller) {
            stranger = false;
            caller = by;
            open.identified(this, by);
        }
    }

    /** The whole request has come, so any further wait is the server's. */
    void heardOut() {
        if (stranger) {
            open.servingStranger(this);
        }
    }

    /** From any thread, just before a reply. */
    void answering() {
        if (stranger) {
            open.servedStranger(this);
        }
    }

    void limitStall() {
        limit(limits.stall());
    }

    /** The time that the server takes is not held against the client. */
    void liftLimit() {
        limited = false;
    }

    /** From any thread. */
    void finished(@Nullable ChannelFuture lastWrite) {
        if (!loop().inEventLoop()) {
            try {
                loop().execute(() -> finished(lastWrite));
            } catch (RejectedExecutionException stopped) {
                LOG.debug("A request outlasted the server", stopped);
            }
        } else if (lastWrite == null || lastWrite.isDone()) {
            state = State.SKIPPING;
            limitStall();
            advance();
        } else {
            state = State.FLUSHING;
            limitStall();
            var _ = lastWrite.addListener(_ -> finished(lastWrite));
        }
    }

    private void inputChanged() {
        if (state == State.SERVING && exchange != null) {
            exchange.inputChanged();
        }
        advance();
    }

    /** An exchange may finish within {@link HttpSession#serve}, and a run of those must not deepen the stack. */
    private void advance() {
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            for (boolean moved = true; moved && !isBusy() && state != State.CLOSED; ) {
                moved = step();
            }
        } finally {
            advancing = false;
        }
    }

    private boolean step() {
        if (!channel.isActive()) {
            state = State.CLOSED;
            session.closed();
            return false;
        }
        return exchange != null ? leave(exchange) : state == State.IDLE && serveNext();
    }

    private boolean leave(ServerExchange finished) {
        boolean skipped = finished.skipBody();
        if (!finished.isReusable()) {
            state = State.LINGERING;
            inbound.close();
            var _ = skipped ? close() : channel.shutdownOutput();
        } else if (skipped) {
            state = State.IDLE;
            limit(limits.idle());
        } else {
            return false;
        }
        exchange = null;
        return true;
    }

    private boolean serveNext() {
        HttpObject next = inbound.poll(0);
        // Only the head of a malformed request has a buffer, and that is empty.
        ReferenceCountUtil.release(next);
        if (next instanceof HttpRequest head) {
            state = State.SERVING;
            liftLimit();
            exchange = new ServerExchange(this, inbound, head);
            session.serve(exchange);
        }
        return next != null;
    }

    /** Bytes that trickle in or out do not move a deadline, so a slow client cannot stay for ever. */
    private void limit(Duration wait) {
        limited = true;
        deadlineNanos = System.nanoTime()
                + (stranger ? Math.min(wait.toNanos(), limits.strangerWait().toNanos()) : wait.toNanos());
    }

    /** One timer looks often enough for any deadline, so that a request need not set and cancel its own. */
    private void closeIfOverdue() {
        long leftNanos = limited ? deadlineNanos - System.nanoTime() : Long.MAX_VALUE;
        if (leftNanos <= 0) {
            var _ = close();
        } else {
            timer = loop().schedule(
                            this::closeIfOverdue,
                            Math.min(leftNanos, limits.shortestWaitNanos()),
                            TimeUnit.NANOSECONDS);
        }
    }
}
