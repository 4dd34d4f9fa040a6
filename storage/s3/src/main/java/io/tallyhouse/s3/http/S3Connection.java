package io.tallyhouse.s3.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ReferenceCountUtil;
import io.tallyhouse.admission.Seat;
import io.tallyhouse.s3.RequestFlow;
import io.tallyhouse.s3.S3Dispatcher;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Serves one socket's requests in order. A small upload stays on the socket's event loop, and any other request gets a
 * virtual thread. Only the loop touches the fields.
 */
final class S3Connection extends ChannelInboundHandlerAdapter {
    /** Its checksums hold the loop for about 0.2 ms. */
    private static final long SMALL_BODY_BYTES = 64 << 10;
    /** A body often follows its head in another packet. One that takes longer is streamed, or refused unread. */
    private static final Duration SMALL_BODY_WAIT = Duration.ofMillis(20);

    private static final ThreadFactory THREADS = Thread.ofVirtual().name("s3").factory();

    private enum State {
        IDLE,
        AWAITING_BODY,
        SERVING,
        ENDED
    }

    private final SocketChannel channel;
    private final Inbound inbound;
    private final S3OpenConnections open;
    private final Seat seat;
    private final S3Dispatcher dispatcher;
    private final Duration idle;
    private final Duration stall;
    private State state = State.IDLE;
    private @Nullable Future<?> timer;

    S3Connection(
            SocketChannel channel,
            Inbound inbound,
            S3OpenConnections open,
            Seat seat,
            S3Dispatcher dispatcher,
            Duration idle,
            Duration stall) {
        this.channel = channel;
        this.inbound = inbound;
        this.open = open;
        this.seat = seat;
        this.dispatcher = dispatcher;
        this.idle = idle;
        this.stall = stall;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // Until a request has been accepted the peer could be anyone, so it gets the shorter wait.
        enter(State.IDLE, stall, this::end);
        open.opened(channel);
        var _ = channel.closeFuture().addListener(_ -> advance());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        advance();
    }

    private void advance() {
        if (state == State.SERVING || state == State.ENDED) {
            return;
        }
        HttpObject head = inbound.peek();
        if (!channel.isOpen() || (head != null && !(head instanceof HttpRequest))) {
            end();
        } else if (head instanceof HttpRequest request) {
            boolean small = isSmallUpload(request);
            if (!small || inbound.hasEndOfBody()) {
                serve(request, small);
            } else if (state == State.IDLE) {
                enter(State.AWAITING_BODY, SMALL_BODY_WAIT, () -> serve(request, false));
            }
        }
    }

    private static boolean isSmallUpload(HttpRequest request) {
        return request.decoderResult().isSuccess()
                && request.method().equals(HttpMethod.PUT)
                && !HttpUtil.is100ContinueExpected(request)
                && !HttpUtil.isTransferEncodingChunked(request)
                && HttpUtil.getContentLength(request, Long.MAX_VALUE) <= SMALL_BODY_BYTES;
    }

    private void serve(HttpRequest request, boolean hasArrived) {
        enter(State.SERVING);
        ReferenceCountUtil.release(inbound.poll(0));
        S3Exchange exchange = new S3Exchange(request, channel, inbound, stall);
        open.beganRequest(channel);
        RequestFlow visit = dispatcher.visit(exchange, seat);
        if (!hasArrived || !visit.begin(channel.eventLoop(), () -> finish(exchange))) {
            finishAside(exchange, visit::run);
        }
    }

    private void finish(S3Exchange exchange) {
        if (exchange.canFinishAtOnce()) {
            open.endedRequest(channel);
            goOn(exchange.finish());
        } else {
            finishAside(exchange, () -> {});
        }
    }

    private void finishAside(S3Exchange exchange, Runnable work) {
        Runnable aside = () -> {
            boolean reusable = false;
            try {
                work.run();
                open.endedRequest(channel);
                reusable = exchange.finish();
            } finally {
                goOnFromAside(reusable);
            }
        };
        THREADS.newThread(aside).start();
    }

    private void goOnFromAside(boolean reusable) {
        if (channel.eventLoop().isShuttingDown()) {
            seat.leave();
        } else {
            channel.eventLoop().execute(() -> goOn(reusable));
        }
    }

    private void goOn(boolean reusable) {
        if (reusable) {
            enter(State.IDLE, idle, this::end);
            advance();
        } else {
            end();
        }
    }

    private void end() {
        enter(State.ENDED);
        open.closed(channel);
        seat.leave();
        inbound.close();
        var _ = channel.close();
    }

    private void enter(State next, Duration longest, Runnable otherwise) {
        enter(next);
        timer = channel.eventLoop().schedule(otherwise, longest.toNanos(), NANOSECONDS);
    }

    private void enter(State next) {
        state = next;
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }
}
