package io.tallyhouse.s3.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.tallyhouse.admission.Seat;
import io.tallyhouse.http.HttpSession;
import io.tallyhouse.http.ServerExchange;
import io.tallyhouse.s3.RequestFlow;
import io.tallyhouse.s3.S3Dispatcher;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;

/** Serves one connection. A small upload stays on its event loop, and any other request gets a virtual thread. */
public record S3Session(S3Dispatcher dispatcher, Seat seat, Duration stall) implements HttpSession {
    /** Its checksums hold the loop for about 0.2 ms. */
    private static final long SMALL_BODY_BYTES = 64 << 10;

    /** A body often follows its head in another packet. One that takes longer is streamed, or refused unread. */
    private static final Duration SMALL_BODY_WAIT = Duration.ofMillis(20);

    private static final ThreadFactory THREADS = Thread.ofVirtual().name("s3").factory();

    @Override
    public void serve(ServerExchange wire) {
        RequestFlow flow = dispatcher.visit(new S3Exchange(wire, stall), seat);
        if (!isSmallUpload(wire.head())) {
            runAside(flow);
            return;
        }
        wire.afterBodyArrives(SMALL_BODY_WAIT, () -> {
            if (!wire.hasBodyArrived() || !flow.begin(wire.loop())) {
                runAside(flow);
            }
        });
    }

    @Override
    public void closed() {
        seat.leave();
    }

    private static void runAside(RequestFlow flow) {
        THREADS.newThread(flow::run).start();
    }

    private static boolean isSmallUpload(HttpRequest request) {
        return request.decoderResult().isSuccess()
                && request.method().equals(HttpMethod.PUT)
                && !HttpUtil.is100ContinueExpected(request)
                && !HttpUtil.isTransferEncodingChunked(request)
                && HttpUtil.getContentLength(request, Long.MAX_VALUE) <= SMALL_BODY_BYTES;
    }
}
