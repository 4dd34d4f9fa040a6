package io.tallyhouse.s3;

import static io.tallyhouse.s3.Front.KEY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.runtime.scheduler.Payer;
import java.io.IOException;
import java.net.Socket;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Uploads that are served on their socket's event loop. */
class SmallUploadTest {
    private static final byte[] HELLO = "hello".getBytes(UTF_8);

    private final WatchedStore store = new WatchedStore();

    @AutoClose
    private final Front front = new Front(store, Map.of("s3.stall-seconds", "1", "s3.request-memory-bytes", "700000"));

    @Test
    void manyPipelinedOnesGiveBackTheirMemoryAndAreAnsweredInOrder() throws IOException {
        byte[][] requests = IntStream.range(0, 200)
                .mapToObj(number -> WireRequest.put(KEY + number, HELLO).bytes())
                .toArray(byte[][]::new);

        String replies = send(Bytes.concat(
                Bytes.concat(requests),
                WireRequest.put(KEY + 0, new byte[5]).bytes(),
                WireRequest.get(KEY + 199).with("Connection: close").bytes()));

        assertThat(Splitter.on("HTTP/1.1 ").omitEmptyStrings().splitToList(replies))
                .map(reply -> reply.substring(0, 3))
                .hasSize(202)
                .startsWith(Collections.nCopies(200, "200").toArray(String[]::new))
                .endsWith("409", "200");
        assertThat(store.begunPuts).hasPositiveValue();
    }

    @Test
    void oneThatWaitsForTheStoreHoldsUpNoOtherConnection() throws IOException {
        CountDownLatch storeReady = new CountDownLatch(1);
        store.beforePut = () -> Uninterruptibles.awaitUninterruptibly(storeReady);
        try (Front roomy = new Front(store, Map.of());
                Socket socket = roomy.connect()) {
            socket.getOutputStream().write(WireRequest.put(KEY, HELLO).bytes());
            await().until(() -> store.begunPuts.get() == 1);

            // More connections than there are loops.
            for (int other = 0; other < Runtime.getRuntime().availableProcessors(); other++) {
                try (Socket reader = roomy.connect()) {
                    reader.getOutputStream().write(WireRequest.get(KEY).bytes());
                    assertThat(reader.getInputStream().readNBytes(12))
                            .asString(UTF_8)
                            .isEqualTo("HTTP/1.1 404");
                }
            }
            storeReady.countDown();
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
        }
    }

    @Test
    void oneWhoseBodyComesOnlyOnceItIsAwaitedIsShortWorkToo() throws IOException {
        CompletableFuture<Payer> payer = new CompletableFuture<>();
        store.beforePut = () -> payer.complete(Payer.current());
        try (Front patient = new Front(store, Map.of());
                Socket socket = patient.connect()) {
            socket.getOutputStream()
                    .write(WireRequest.put(KEY, HELLO)
                            .with("Expect: 100-continue")
                            .with("Connection: close")
                            .headBytes());
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
            socket.getOutputStream().write(HELLO);

            assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("HTTP/1.1 200");
            assertThat(payer.join().isLong()).isFalse();
            assertThat(patient.get(KEY)).isEqualTo(HELLO);
        }
    }

    @Test
    void aDamagedBodyStoresNothing() throws IOException {
        byte[] request = WireRequest.put(KEY, HELLO).with("Connection: close").bytes();
        request[request.length - 1]++;

        assertThat(send(request)).contains("BadDigest");
        assertThat(front.storedKeys()).isEmpty();
    }

    @Test
    void aRefusalDoesNotWaitForTheBody() throws IOException {
        try (Socket socket = front.connect()) {
            socket.getOutputStream().write(WireRequest.put("elsewhere", HELLO).headBytes());

            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 403");
        }
    }

    @Test
    void andTheConnectionOutlivesTheRefusedBody() throws IOException {
        try (Front patient = new Front(store, Map.of());
                Socket socket = patient.connect()) {
            socket.getOutputStream().write(WireRequest.put("elsewhere", HELLO).headBytes());
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 403");

            socket.getOutputStream()
                    .write(Bytes.concat(
                            HELLO,
                            WireRequest.get(KEY).with("Connection: close").bytes()));

            assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("HTTP/1.1 404");
        }
    }

    @Test
    void aClientThatNeverReadsItsRepliesIsDropped() throws IOException {
        byte[] request = WireRequest.put(KEY, HELLO).bytes();
        try (Socket socket = front.connect()) {
            assertThatThrownBy(() -> {
                        for (int sent = 0; sent < 1_000_000; sent++) {
                            socket.getOutputStream().write(request);
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    private String send(byte[] request) throws IOException {
        try (Socket socket = front.connect()) {
            socket.getOutputStream().write(request);
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }
}
