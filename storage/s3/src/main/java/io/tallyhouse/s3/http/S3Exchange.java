package io.tallyhouse.s3.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.tallyhouse.admission.Pass;
import io.tallyhouse.admission.RecentRefusals;
import io.tallyhouse.http.ServerExchange;
import io.tallyhouse.runtime.Patience;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.Xml;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request and its reply, as blocking calls. A reply is either sent whole, or begun, written and ended. On the
 * socket's event loop, sending does not wait.
 */
public final class S3Exchange {
    /** An unwanted body up to this size is skipped. After a longer one, it is quicker to connect again. */
    private static final long MAX_SKIPPED_BYTES = 1 << 20;

    /** Its checksums hold a loop for about 0.2 ms. */
    private static final long SMALL_BODY_BYTES = 64 << 10;

    private static final AsciiString REQUEST_ID = AsciiString.cached("x-amz-request-id");

    private final String id = RecentRefusals.newRequestId();
    private final ServerExchange wire;
    private final ClientTimeout patience;
    private final RequestBody body;
    private final HttpHeaders replyHeaders = new DefaultHttpHeaders();
    private @Nullable HttpResponseStatus status;
    private Pass pass = Pass.FREE;
    private Runnable accessCheck = () -> {};

    S3Exchange(ServerExchange wire, Duration stall) {
        this.wire = wire;
        this.patience = new ClientTimeout(stall);
        this.body = new RequestBody(wire, patience, this::pace);
    }

    public String id() {
        return id;
    }

    public HttpRequest request() {
        return wire.head();
    }

    public @Nullable String header(CharSequence name) {
        return request().headers().get(name);
    }

    public boolean isSmallUpload() {
        HttpRequest request = request();
        return request.decoderResult().isSuccess()
                && request.method().equals(HttpMethod.PUT)
                && !HttpUtil.isTransferEncodingChunked(request)
                && HttpUtil.getContentLength(request, Long.MAX_VALUE) <= SMALL_BODY_BYTES;
    }

    public InputStream body() {
        return body;
    }

    public HttpHeaders replyHeaders() {
        return replyHeaders;
    }

    /** Null until the reply has begun. */
    public @Nullable HttpResponseStatus status() {
        return status;
    }

    public void send(HttpResponseStatus replyStatus) {
        send(replyStatus, new byte[0]);
    }

    public void send(HttpResponseStatus replyStatus, Xml document) {
        replyHeaders.set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_XML);
        send(replyStatus, (Xml.DECLARATION + document).getBytes(UTF_8));
    }

    public void send(HttpResponseStatus replyStatus, byte[] content) {
        if (!replyHeaders.contains(HttpHeaderNames.CONTENT_LENGTH)) {
            replyHeaders.setInt(HttpHeaderNames.CONTENT_LENGTH, content.length);
        }
        settle(replyStatus);
        transmit(
                new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1,
                        replyStatus,
                        Unpooled.wrappedBuffer(content),
                        replyHeaders,
                        LastHttpContent.EMPTY_LAST_CONTENT.trailingHeaders()),
                content.length);
    }

    public void begin(HttpResponseStatus replyStatus) {
        if (!replyHeaders.contains(HttpHeaderNames.CONTENT_LENGTH)) {
            replyHeaders.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        settle(replyStatus);
        transmit(new DefaultHttpResponse(HttpVersion.HTTP_1_1, replyStatus, replyHeaders), 0);
    }

    /** Returns once the socket has taken the bytes, so the array can be used again. */
    public void write(byte[] content, int length) {
        transmit(new DefaultHttpContent(Unpooled.wrappedBuffer(content, 0, length)), length);
    }

    public void end() {
        transmit(LastHttpContent.EMPTY_LAST_CONTENT, 0);
    }

    /** @param check runs for each piece of a body, so that a slow transfer does not outlast its credentials' revocation */
    public void moveBytesUnder(Pass charged, Runnable check) {
        accessCheck = check;
        pass = charged;
    }

    public void identified(int tenant) {
        wire.identified(tenant);
    }

    /** Call it after a wait. Otherwise a backlog would be spent on requests that have already been sent again. */
    public void requireClient() {
        if (wire.hasClientLeft()) {
            throw S3Error.SLOW_DOWN.because("the client left before the request's turn came");
        }
    }

    public Runnable hangUp() {
        return wire.hangUp();
    }

    public void closeAfterReply() {
        wire.closeAfterReply();
    }

    /** For what its request waits on. */
    public Patience whileClientStays() {
        return new Patience(() -> !wire.hasClientLeft() && !wire.isAboutToClose(), () -> !wire.isAboutToClose());
    }

    public void abort() {
        wire.abort();
    }

    public void finish() {
        body.release();
        wire.finish();
    }

    /** A stream cannot be refused halfway, so it sleeps off its tenant's debt. */
    private void pace(int bytes) {
        if (bytes > 0) {
            long pauseNanos = pass.moved(bytes);
            if (pauseNanos > 0) {
                Uninterruptibles.sleepUninterruptibly(pauseNanos, TimeUnit.NANOSECONDS);
            }
            accessCheck.run();
            Scheduler.giveWay();
        }
    }

    private void settle(HttpResponseStatus replyStatus) {
        status = replyStatus;
        replyHeaders.set(REQUEST_ID, id);
        if (HttpUtil.getContentLength(request(), Long.MAX_VALUE) > MAX_SKIPPED_BYTES && !wire.hasBodyArrived()) {
            wire.closeAfterReply();
        }
    }

    private void transmit(HttpObject message, int bytes) {
        pace(bytes);
        ChannelFuture written = wire.write(message);
        if (wire.loop().inEventLoop()) {
            return;
        }
        long startNanos = System.nanoTime();
        // The piece earns its time beforehand, as we cannot see it leave bit by bit.
        patience.waited(0, bytes);
        if (!written.awaitUninterruptibly(patience.remainingNanos(), TimeUnit.NANOSECONDS) || !written.isSuccess()) {
            abort();
            throw S3Error.REQUEST_TIMEOUT.because("the client stopped reading");
        }
        patience.waited(System.nanoTime() - startNanos, 0);
    }
}
