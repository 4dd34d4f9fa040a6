package io.tallyhouse.store.s3;

import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import io.tallyhouse.admission.Seat;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Serves one socket's requests in order, on a virtual thread of its own. */
record Connection(
        SocketChannel channel,
        Inbound inbound,
        OpenConnections open,
        Seat seat,
        Dispatcher dispatcher,
        Duration idle,
        Duration stall)
        implements Runnable {

    @Override
    public void run() {
        try {
            // Until a request has been accepted the peer could be anyone, so it gets the shorter wait.
            Duration wait = stall;
            while (serve(inbound.poll(wait.toNanos()))) {
                wait = idle;
            }
        } finally {
            open.closed(channel);
            seat.leave();
            inbound.close();
            var _ = channel.close();
        }
    }

    /** Whether the connection can take another request. */
    private boolean serve(@Nullable HttpObject head) {
        ReferenceCountUtil.release(head);
        if (!(head instanceof HttpRequest request)) {
            return false;
        }
        Exchange exchange = new Exchange(request, channel, inbound, stall);
        open.beganRequest(channel);
        dispatcher.serve(exchange, seat);
        open.endedRequest(channel);
        return exchange.finish();
    }
}
