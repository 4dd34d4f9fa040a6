package io.tallyhouse.s3.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.payload.BulkStream;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One request's body as it came over the wire, with only HTTP's own framing removed. */
final class RequestBody extends BulkStream {
    private final Inbound inbound;
    private final ClientTimeout patience;
    private final IntConsumer pace;
    private @Nullable Runnable invitation;
    private ByteBuf current = Unpooled.EMPTY_BUFFER;
    private boolean arrived;

    /** @param invitation asks a waiting client for the body; it runs at the first read, so a refusal costs no upload */
    RequestBody(Inbound inbound, ClientTimeout patience, IntConsumer pace, @Nullable Runnable invitation) {
        this.inbound = inbound;
        this.patience = patience;
        this.pace = pace;
        this.invitation = invitation;
    }

    @Override
    public int readSome(byte[] target, int offset, int length) {
        if (invitation != null) {
            invitation.run();
            invitation = null;
        }
        while (!current.isReadable()) {
            if (arrived) {
                return -1;
            }
            long startNanos = System.nanoTime();
            if (!advance(patience.remainingNanos())) {
                throw S3Error.REQUEST_TIMEOUT.because("the body was cut short, malformed or sent too slowly");
            }
            patience.waited(System.nanoTime() - startNanos, current.readableBytes());
            pace.accept(current.readableBytes());
        }
        int count = Math.min(length, current.readableBytes());
        current.readBytes(target, offset, count);
        return count;
    }

    boolean hasArrived() {
        return arrived;
    }

    /** Throws the rest away, and tells whether its end came in time. */
    boolean discard(Duration limit) {
        long deadlineNanos = System.nanoTime() + limit.toNanos();
        boolean flowing = true;
        while (!arrived && flowing) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            flowing = remainingNanos >= 0 && advance(remainingNanos);
        }
        releaseCurrent();
        return arrived;
    }

    private boolean advance(long timeoutNanos) {
        releaseCurrent();
        HttpObject next = inbound.poll(timeoutNanos);
        if (next instanceof HttpContent piece && piece.decoderResult().isSuccess()) {
            current = piece.content();
            arrived = piece instanceof LastHttpContent;
            return true;
        }
        ReferenceCountUtil.release(next);
        inbound.close();
        return false;
    }

    private void releaseCurrent() {
        current.release();
        current = Unpooled.EMPTY_BUFFER;
    }
}
