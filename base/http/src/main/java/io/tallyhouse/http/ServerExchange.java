package io.tallyhouse.http;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tallyhouse.model.Avoidance;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply. One thread at a time uses it, which need not be the event loop unless a method says so. Only
 * {@link #awaitPiece} blocks.
 */
public final class ServerExchange {
    private final HttpConnection connection;
    private final Inbound inbound;
    private final HttpRequest head;
    private boolean awaitsConsent;
    private boolean reusable;
    private boolean bodyEnded;
    private boolean bodyBroken;
    private @Nullable ChannelFuture lastWrite;

    /** Belongs to the loop. */
    private @Nullable Runnable onInput;

    ServerExchange(HttpConnection connection, Inbound inbound, HttpRequest head) {
        this.connection = connection;
        this.inbound = inbound;
        this.head = head;
        this.awaitsConsent = HttpUtil.is100ContinueExpected(head);
        this.reusable = head.decoderResult().isSuccess() && HttpUtil.isKeepAlive(head);
    }

    public HttpRequest head() {
        return head;
    }

    public EventLoop loop() {
        return connection.loop();
    }

    /** Also runs tasks on the loop, but behind its other work, and by tenant in turn. */
    public Executor backlog(int tenant) {
        return task -> connection.backlog().add(tenant, task);
    }

    /** The client has shown this caller's credentials, so its connection is a stranger no more. */
    public void identified(int caller) {
        connection.identified(caller);
    }

    /** Closes the connection, from any thread. It may be kept after the exchange has finished. */
    public Runnable hangUp() {
        return connection::hangUp;
    }

    /** Whether the server is waiting for its last requests to end. */
    public boolean isStopping() {
        return connection.isStopping();
    }

    /** From any thread: whether a stop has left only the time to send a refusal. */
    public boolean isAboutToClose() {
        return connection.isAboutToClose();
    }

    /** From any thread. */
    public boolean hasClientLeft() {
        return !connection.isOpen();
    }

    /** On the loop: gives the body to {@code receiver}, until it ends or {@link #ignoreBody} is called. */
    public void receive(BodyReceiver receiver) {
        consent();
        connection.limitStall();
        onInput = () -> deliver(receiver);
        deliver(receiver);
    }

    /** On the loop. What is left of the body is skipped once the exchange has finished. */
    public void ignoreBody() {
        onInput = null;
        connection.liftLimit();
    }

    /** Whether {@link #awaitPiece} would reach the body's end without blocking. */
    public boolean hasBodyArrived() {
        return bodyEnded || inbound.hasEndOfBody();
    }

    /** On the loop: runs {@code next} there once the whole body has arrived, or else after {@code longest}. */
    public void afterBodyArrives(Duration longest, Runnable next) {
        if (hasBodyArrived()) {
            next.run();
            return;
        }
        Runnable proceed = () -> {
            onInput = null;
            next.run();
        };
        Future<?> timer = loop().schedule(proceed, longest.toNanos(), TimeUnit.NANOSECONDS);
        onInput = () -> {
            if (hasBodyArrived()) {
                timer.cancel(false);
                proceed.run();
            }
        };
    }

    /** The body's next piece, which the caller must release. Null if it is malformed, or did not come in time. */
    public @Nullable HttpContent awaitPiece(long timeoutNanos) {
        consent();
        HttpContent piece = nextPiece(timeoutNanos);
        reusable &= piece != null;
        return piece;
    }

    /** Sends a whole reply or a part of one. */
    public ChannelFuture write(HttpObject message) {
        if (message instanceof HttpResponse reply) {
            connection.answering();
            // If a client that asked first is refused, there is no telling whether its body will follow.
            reusable &= !awaitsConsent && !isStopping();
            if (!reusable) {
                HttpUtil.setKeepAlive(reply, false);
            }
            if (connection.shouldBeAvoided()) {
                reply.headers().set(Avoidance.HEADER, true);
            }
        }
        lastWrite = connection.write(message);
        return lastWrite;
    }

    public void closeAfterReply() {
        reusable = false;
    }

    /** The only way left to say that a reply which has begun is not whole. The exchange must still be finished. */
    public void abort() {
        reusable = false;
        var _ = connection.close();
    }

    /** The last call. The next request is served once the socket has taken this one's reply. */
    public void finish() {
        connection.finished(lastWrite);
    }

    void inputChanged() {
        if (onInput != null) {
            onInput.run();
        }
    }

    boolean isReusable() {
        return reusable;
    }

    /** Drops what has arrived of the body, and tells whether that was all of it. */
    boolean skipBody() {
        for (HttpContent piece; !bodyEnded && (piece = nextPiece(0)) != null; ) {
            piece.release();
        }
        return bodyEnded;
    }

    private void consent() {
        if (awaitsConsent) {
            awaitsConsent = false;
            var _ = connection.write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void deliver(BodyReceiver receiver) {
        for (HttpContent piece; onInput != null && !bodyEnded && (piece = nextPiece(0)) != null; ) {
            try {
                receiver.piece(piece.content());
            } finally {
                piece.release();
            }
        }
        if (onInput != null && bodyEnded) {
            ignoreBody();
            connection.heardOut();
            receiver.ended();
        } else if (onInput != null && (bodyBroken || inbound.isClosed())) {
            ignoreBody();
            receiver.broken();
        }
    }

    private @Nullable HttpContent nextPiece(long timeoutNanos) {
        HttpObject next = inbound.poll(timeoutNanos);
        if (next instanceof HttpContent piece && piece.decoderResult().isSuccess()) {
            bodyEnded = piece instanceof LastHttpContent;
            return piece;
        }
        if (next != null) {
            ReferenceCountUtil.release(next);
            bodyBroken = true;
            reusable = false;
        }
        return null;
    }
}
