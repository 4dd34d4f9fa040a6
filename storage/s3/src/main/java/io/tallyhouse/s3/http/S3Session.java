package io.tallyhouse.s3.http;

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
    /** A body often follows its head in another packet. One that takes longer is awaited on a thread, or refused unread. */
    private static final Duration SMALL_BODY_WAIT = Duration.ofMillis(20);

    private static final ThreadFactory THREADS = Thread.ofVirtual().name("s3").factory();

    @Override
    public void serve(ServerExchange wire) {
        S3Exchange exchange = new S3Exchange(wire, stall);
        RequestFlow flow = dispatcher.visit(exchange, seat);
        if (!exchange.isSmallUpload() || HttpUtil.is100ContinueExpected(wire.head())) {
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
}
