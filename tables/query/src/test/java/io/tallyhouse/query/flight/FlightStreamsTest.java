package io.tallyhouse.query.flight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.sun.net.httpserver.HttpServer;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.service.AccessCheck;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flight.BackpressureStrategy;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.memory.RootAllocator;
import org.junit.jupiter.api.Test;

class FlightStreamsTest {
    /** A real client could not tell these rows from those that its own buffers held. */
    @Test
    void aStalledStreamSendsNoMoreOnceItsCredentialIsRefused() throws Exception {
        HttpServer routes = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        routes.createContext("/", exchange -> {
            exchange.sendResponseHeaders(401, -1);
            exchange.close();
        });
        routes.start();
        List<String> calls = new ArrayList<>();
        ServerStreamListener client = Reflection.newProxy(ServerStreamListener.class, (_, method, _) -> {
            calls.add(method.getName());
            return method.getName().equals("isReady");
        });
        BackpressureStrategy pace = new BackpressureStrategy.CallbackBackpressureStrategy();
        pace.register(client);
        URI url = URI.create("http://127.0.0.1:" + routes.getAddress().getPort());
        try (Tallyhouse house = Tallyhouse.connect(List.of(url));
                RootAllocator memory = new RootAllocator()) {
            AccessCheck access =
                    new AccessCheck(house.tenant("acme", () -> new Rest.Token("ended", Duration.ofHours(1))));
            FlightStreams.Sink sink = new FlightStreams.Sink(client, pace, memory, access);
            Thread.sleep(1_100);

            assertThatThrownBy(sink::put).isInstanceOf(RequestException.class);
            assertThat(calls).contains("isReady").doesNotContain("putNext");
        } finally {
            routes.stop(0);
        }
    }
}
