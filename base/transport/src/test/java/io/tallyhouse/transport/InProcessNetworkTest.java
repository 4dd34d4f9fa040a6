package io.tallyhouse.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.model.Failure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class InProcessNetworkTest extends TransportContract {
    @AutoClose
    private final InProcessNetwork network = new InProcessNetwork();

    @Override
    Transport start(String node) {
        return network.join(node);
    }

    @Override
    void stop(String node) {
        network.leave(node);
    }

    @Test
    void aOneWayCutLosesTheReplyOfAHandledCall() {
        AtomicInteger handled = new AtomicInteger();
        b.onCall(Service.QUERY, (_, request) -> {
            handled.incrementAndGet();
            return CompletableFuture.completedFuture(request);
        });
        network.cut("b", "a");
        assertThat(failureOf(a.call("b", Service.QUERY, PING, Duration.ofMillis(100)))
                        .failure())
                .isEqualTo(Failure.UNKNOWN);
        await().until(() -> handled.get() == 1);

        network.isolate("b");
        failureOf(a.call("b", Service.QUERY, PING, Duration.ofMillis(100)));
        network.heal();
        assertThat(callB(PING).join()).isEqualTo(PING);
        assertThat(handled).hasValue(2);
    }
}
