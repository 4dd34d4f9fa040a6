package io.tallyhouse.s3;

import static io.tallyhouse.s3.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AbandonedRequestTest {
    @AutoClose
    private final Front front = new Front();

    @Test
    void aReadWhoseClientLeftWhileItWaitedIsNotServed() throws IOException {
        var _ = front.store.put(KEY, new ByteArrayInputStream(new byte[5]));
        CompletableFuture<Void> waiting = new CompletableFuture<>();
        CompletableFuture<Void> turn = new CompletableFuture<>();
        front.permit.beforeConfirming = () -> {
            waiting.complete(null);
            turn.join();
        };
        try (Socket socket = front.connect()) {
            socket.getOutputStream().write(WireRequest.get(KEY).bytes());
            waiting.join();
        }
        await().until(() -> front.connectionCount() == 0);

        turn.complete(null);

        await().until(() -> front.meters.find("s3.requests").timer() != null);
        assertThat(front.meters.get("s3.requests").timer().getId().getTag("status"))
                .isEqualTo("503");
    }
}
