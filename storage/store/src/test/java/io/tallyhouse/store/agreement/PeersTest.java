package io.tallyhouse.store.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.transport.NettyTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PeersTest {
    @Test
    void longWorkNeverVotesOnItsOwnThread() throws IOException {
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (NettyTransport transport = new NettyTransport("a", anyPort, new ClusterSecret("s".repeat(32)))) {
            Peers peers = new Peers(transport, new BallotClock(InstantSource.system()), Duration.ofSeconds(1));
            CompletableFuture<Thread> voter = new CompletableFuture<>();
            peers.serve((_, _) -> {
                voter.complete(Thread.currentThread());
                return CompletableFuture.completedFuture(Response.getDefaultInstance());
            });
            Request vote =
                    Request.newBuilder().setAccept(Accept.getDefaultInstance()).build();

            CompletableFuture.supplyAsync(() -> peers.call("a", vote).join(), Thread::startVirtualThread)
                    .join();

            assertThat(voter.join().getName()).startsWith("store-relay");
        }
    }
}
