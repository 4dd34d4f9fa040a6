package io.tallyhouse.s3.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.tallyhouse.http.ServerExchange;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.payload.BulkStream;
import java.util.function.IntConsumer;

/** One request's body as it came over the wire, with only HTTP's own framing removed. */
final class RequestBody extends BulkStream {
    private final ServerExchange wire;
    private final ClientTimeout patience;
    private final IntConsumer pace;
    private ByteBuf current = Unpooled.EMPTY_BUFFER;
    private boolean arrived;

    RequestBody(ServerExchange wire, ClientTimeout patience, IntConsumer pace) {
        this.wire = wire;
        this.patience = patience;
        this.pace = pace;
    }

    @Override
    public int readSome(byte[] target, int offset, int length) {
        while (!current.isReadable()) {
            if (arrived) {
                return -1;
            }
            long startNanos = System.nanoTime();
            advance();
            patience.waited(System.nanoTime() - startNanos, current.readableBytes());
            pace.accept(current.readableBytes());
        }
        int count = Math.min(length, current.readableBytes());
        current.readBytes(target, offset, count);
        return count;
    }

    private void advance() {
        release();
        HttpContent piece = wire.awaitPiece(patience.remainingNanos());
        if (piece == null) {
            throw S3Error.REQUEST_TIMEOUT.because("the body was cut short, malformed or sent too slowly");
        }
        current = piece.content();
        arrived = piece instanceof LastHttpContent;
    }

    void release() {
        current.release();
        current = Unpooled.EMPTY_BUFFER;
    }
}
