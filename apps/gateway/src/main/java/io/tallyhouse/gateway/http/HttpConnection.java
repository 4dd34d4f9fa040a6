package io.tallyhouse.gateway.http;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One client's connection, which serves one request at a time. Its state belongs to its network thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close shows as an inactive channel.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    private final Dispatcher dispatcher;
    private final ConnectionAccount standing;
    /** What a pipelining client sent early. Reading stops while it holds anything. */
    private final Queue<HttpObject> early = new ArrayDeque<>(0);

    /** Null while a refused request's body is being discarded: closing instead could keep the client from the reply. */
    private @Nullable HttpExchange receiving;

    private @Nullable HttpRequest unanswered;
    private @Nullable Future<?> idleCheck;
    private boolean keepAlive;
    private boolean answering;
    private boolean discarding;
    private volatile boolean handlerRunning;
    private volatile long activeAtNanos = System.nanoTime();

    HttpConnection(Dispatcher dispatcher, ConnectionAccount standing) {
        this.dispatcher = dispatcher;
        this.standing = standing;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        standing.opened();
        closeIfIdle(context);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (answering || !early.isEmpty()) {
            early.add((HttpObject) message);
            context.channel().config().setAutoRead(false);
        } else {
            accept(context, (HttpObject) message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        early.forEach(ReferenceCountUtil::release);
        early.clear();
        standing.closed();
        abandon();
        if (idleCheck != null) {
            idleCheck.cancel(false);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        // Any stranger can cause the first two, so they must not fill the log.
        boolean clientsDoing = problem instanceof IOException || problem instanceof DecoderException;
        LOG.atLevel(clientsDoing ? Level.DEBUG : Level.WARN)
                .log("closing the connection from {}", context.channel().remoteAddress(), problem);
        context.close();
    }

    private void accept(ChannelHandlerContext context, HttpObject message) {
        try {
            if (discarding) {
                return;
            }
            if (message instanceof HttpRequest head) {
                unanswered = head;
                standing.beganRequest();
            }
            if (message.decoderResult().isFailure()) {
                keepAlive = false;
                throw Failure.INVALID.because("the request is malformed HTTP, or its URL or headers are too long");
            }
            if (message instanceof HttpRequest head) {
                begin(context, head);
            }
            if (message instanceof HttpContent content && receiving != null) {
                receiving.append(content.content());
                if (content instanceof LastHttpContent) {
                    dispatch(context, receiving);
                }
            }
        } catch (RequestException refusal) {
            abandon();
            refuse(context, refusal);
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void begin(ChannelHandlerContext context, HttpRequest head) {
        activeAtNanos = System.nanoTime();
        boolean waitsForConsent = HttpUtil.is100ContinueExpected(head);
        // If such a client is refused, there is no telling whether its body will follow.
        keepAlive = HttpUtil.isKeepAlive(head) && !waitsForConsent;
        receiving = dispatcher.admit(head, standing);
        dispatcher.answers().bodyBegan();
        if (waitsForConsent) {
            keepAlive = HttpUtil.isKeepAlive(head);
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void dispatch(ChannelHandlerContext context, HttpExchange exchange) {
        dispatcher.enter(exchange);
        standing.served();
        boolean reuse = keepAlive;
        handlerRunning = true;
        answering = true;
        receiving = null;
        dispatcher
                .answers()
                .start(exchange, context.executor(), response -> answer(context, exchange, response, reuse));
        dispatcher.answers().bodyEnded();
    }

    /** The one method that may run on the request's own thread. */
    private void answer(ChannelHandlerContext context, HttpExchange exchange, Response response, boolean reuse) {
        activeAtNanos = System.nanoTime();
        handlerRunning = false;
        after(
                context,
                exchange.holdNanos(),
                () -> send(context, response, reuse).addListener(_ -> {
                    exchange.release();
                    if (reuse) {
                        resume(context);
                    } else {
                        context.close();
                    }
                }));
    }

    private void refuse(ChannelHandlerContext context, RequestException refusal) {
        answering = true;
        keepAlive &= !standing.isTurnedAway();
        discarding = !keepAlive;
        after(context, standing.refused(refusal.failure()), () -> sendRefusal(context, refusal));
    }

    private static void after(ChannelHandlerContext context, long delayNanos, Runnable sending) {
        if (delayNanos > 0) {
            context.executor().schedule(sending, delayNanos, TimeUnit.NANOSECONDS);
        } else {
            sending.run();
        }
    }

    private void sendRefusal(ChannelHandlerContext context, RequestException refusal) {
        // Through the executor, so that a run of pipelined refusals does not recurse.
        send(context, dispatcher.refuse(refusal), keepAlive)
                .addListener(_ -> context.executor().execute(() -> {
                    if (discarding) {
                        // The client reads the reply and closes, while the rest of what it sends is discarded.
                        ((DuplexChannel) context.channel()).shutdownOutput();
                    }
                    resume(context);
                }));
    }

    private ChannelFuture send(ChannelHandlerContext context, Response response, boolean reuse) {
        dispatcher.label(response, unanswered, standing.caller());
        unanswered = null;
        HttpUtil.setKeepAlive(response.message(), reuse);
        return context.writeAndFlush(response.message());
    }

    private void resume(ChannelHandlerContext context) {
        answering = false;
        while (!answering && !early.isEmpty()) {
            accept(context, early.remove());
        }
        if (early.isEmpty()) {
            context.channel().config().setAutoRead(true);
        }
    }

    private void abandon() {
        if (receiving != null) {
            receiving.release();
            receiving = null;
            dispatcher.answers().bodyEnded();
        }
    }

    /** Bytes that trickle in or out do not count as activity, so a slow client cannot stay for ever. */
    private void closeIfIdle(ChannelHandlerContext context) {
        long idleNanos = standing.idleNanos();
        long leftNanos = handlerRunning ? idleNanos : activeAtNanos + idleNanos - System.nanoTime();
        if (leftNanos <= 0) {
            context.close();
        } else {
            idleCheck = context.executor()
                    .schedule(
                            () -> closeIfIdle(context),
                            Math.min(leftNanos, ConnectionAccount.BRIEF_IDLE_NANOS),
                            TimeUnit.NANOSECONDS);
        }
    }
}
