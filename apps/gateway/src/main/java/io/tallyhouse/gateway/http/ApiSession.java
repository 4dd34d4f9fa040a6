package io.tallyhouse.gateway.http;

import io.netty.buffer.ByteBuf;
import io.tallyhouse.http.BodyReceiver;
import io.tallyhouse.http.HttpSession;
import io.tallyhouse.http.ServerExchange;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** Takes each request of one connection through admission to its handler, and sends the reply. */
public final class ApiSession implements HttpSession {
    private final Dispatcher dispatcher;
    private final ConnectionAccount account;

    public ApiSession(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
        this.account = new ConnectionAccount(dispatcher.newSeat(), System::nanoTime);
    }

    @Override
    public void serve(ServerExchange wire) {
        account.beganRequest();
        HttpExchange admitted;
        try {
            if (wire.head().decoderResult().isFailure()) {
                throw malformed();
            }
            if (wire.isStopping()) {
                throw Answers.stopping();
            }
            admitted = dispatcher.admit(wire, account);
        } catch (RequestException refusal) {
            refuse(wire, refusal);
            return;
        }
        Arrival arrival = new Arrival(wire, admitted);
        admitted.whenBodyMayCome(dispatcher.largeBodies(), () -> wire.receive(arrival), arrival::abandon);
    }

    @Override
    public void closed() {
        account.closed();
    }

    private void refuse(ServerExchange wire, RequestException refusal) {
        if (account.isTurnedAway()) {
            wire.closeAfterReply();
        }
        reply(
                wire,
                dispatcher.refuse(refusal),
                account.refused(refusal.failure(), dispatcher.isOverloaded()),
                () -> {});
    }

    /** From any thread. */
    private void reply(ServerExchange wire, Response response, long holdNanos, Runnable onceSent) {
        if (holdNanos > 0 || !wire.loop().inEventLoop()) {
            try {
                var _ = wire.loop().schedule(() -> reply(wire, response, 0, onceSent), holdNanos, TimeUnit.NANOSECONDS);
            } catch (RejectedExecutionException serverHasStopped) {
                onceSent.run();
            }
            return;
        }
        dispatcher.label(response, wire.head(), account.caller());
        var _ = wire.write(response.message()).addListener(_ -> {
            account.endedRequest();
            onceSent.run();
        });
        wire.finish();
    }

    private static RequestException malformed() {
        return Failure.INVALID.because("the request is malformed HTTP, or its URL or headers are too long");
    }

    /** An admitted request, while its body arrives. */
    private final class Arrival implements BodyReceiver {
        private final ServerExchange wire;
        private final HttpExchange admitted;

        Arrival(ServerExchange wire, HttpExchange admitted) {
            this.wire = wire;
            this.admitted = admitted;
        }

        @Override
        public void piece(ByteBuf content) {
            try {
                admitted.append(content);
            } catch (RequestException refusal) {
                wire.ignoreBody();
                abandon(refusal);
            }
        }

        @Override
        public void ended() {
            try {
                dispatcher.enter(admitted);
            } catch (RequestException refusal) {
                abandon(refusal);
                return;
            }
            account.served();
            dispatcher
                    .answers()
                    .start(
                            admitted,
                            wire.loop(),
                            response -> reply(wire, response, admitted.holdNanos(), admitted::release));
        }

        @Override
        public void broken() {
            abandon(malformed());
        }

        private void abandon(RequestException refusal) {
            admitted.release();
            refuse(wire, refusal);
        }
    }
}
