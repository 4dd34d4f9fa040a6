package io.tallyhouse.s3.http;

import static io.tallyhouse.model.TableId.BUCKET;
import static io.tallyhouse.s3.Front.KEY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.CountingInputStream;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.access.CredentialIssuer.Access;
import io.tallyhouse.s3.Front;
import io.tallyhouse.s3.WatchedStore;
import io.tallyhouse.s3.WireRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

class S3ConnectionTest {
    private final WatchedStore store = new WatchedStore();

    @AutoClose
    private final Front front = new Front(store, Map.of());

    @AutoClose
    private final Front impatient = new Front(store, Map.of("s3.stall-seconds", "1", "s3.idle-seconds", "1"));

    private static String readUntilClosed(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }

    private String send(byte[] request) throws IOException {
        try (Socket socket = front.connect()) {
            socket.getOutputStream().write(request);
            return readUntilClosed(socket);
        }
    }

    private static void awaitConnections(Front node, int count) {
        await().until(() -> node.meters.get("s3.connections").gauge().value() == count);
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrderOnOneConnection() throws IOException {
        String replies = send(Bytes.concat(
                WireRequest.get(KEY).bytes(),
                WireRequest.put(KEY, "hello".getBytes(UTF_8)).bytes(),
                WireRequest.get(KEY).with("Connection: close").bytes()));

        assertThat(replies)
                .containsSubsequence("HTTP/1.1 404", "HTTP/1.1 200", "HTTP/1.1 200")
                .endsWith("hello");
    }

    @Test
    void aBodyIsInvitedOnlyIfItIsWanted() throws IOException {
        for (String key : List.of(KEY, "elsewhere")) {
            try (Socket socket = front.connect()) {
                socket.getOutputStream()
                        .write(WireRequest.put(key, new byte[5])
                                .with("Expect: 100-continue")
                                .headBytes());

                assertThat(socket.getInputStream().readNBytes(12))
                        .asString(UTF_8)
                        .isEqualTo(key.equals(KEY) ? "HTTP/1.1 100" : "HTTP/1.1 403");
            }
        }
    }

    @Test
    void strangersGetAnErrorAndAreDisconnected() throws IOException {
        Clock anHourAgo = Clock.offset(Clock.systemUTC(), Duration.ofHours(-1));
        WireRequest old = WireRequest.sign(
                SdkHttpMethod.GET,
                KEY,
                new byte[0],
                options -> options.putProperty(AwsV4HttpSigner.SIGNING_CLOCK, anHourAgo));

        assertThat(send(old.bytes())).contains("RequestTimeTooSkewed");
        assertThat(send(WireRequest.put(KEY, new byte[5])
                        .with("x-amz-meta-added: 1")
                        .bytes()))
                .contains("must be signed");
        assertThat(send("GET /tallyhouse/a HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(UTF_8)))
                .contains("AccessDenied");
        assertThat(send("GET /tallyhouse/%ff HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(UTF_8)))
                .contains("InvalidArgument");
        try (Socket socket = impatient.connect()) {
            socket.getOutputStream()
                    .write(WireRequest.get(KEY)
                            .with("Long: " + "x".repeat(20_000))
                            .bytes());
            assertThat(readUntilClosed(socket)).contains("InvalidRequest");
        }
    }

    @Test
    void silentAndIdleConnectionsAreClosed() throws IOException {
        try (Socket silent = impatient.connect();
                Socket idle = impatient.connect()) {
            silent.getOutputStream().write("GET /tally".getBytes(UTF_8));
            idle.getOutputStream().write(WireRequest.get(KEY).bytes());

            assertThat(readUntilClosed(silent)).isEmpty();
            assertThat(readUntilClosed(idle)).startsWith("HTTP/1.1 404");
        }
    }

    @Test
    void aTrickledBodyTimesOutAndStoresNothing() throws IOException {
        try (Socket socket = impatient.connect()) {
            socket.getOutputStream()
                    .write(WireRequest.put(KEY, new byte[10_000]).headBytes());

            await().pollInterval(Duration.ofMillis(100)).ignoreExceptions().until(() -> {
                if (socket.getInputStream().available() > 0) {
                    return true;
                }
                socket.getOutputStream().write(0);
                return false;
            });
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 400");
        }
        assertThat(front.storedKeys()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 100_000})
    void anUploadThatIsCutOffStoresNothing(int bytes) throws IOException {
        WireRequest unsigned = WireRequest.sign(
                SdkHttpMethod.PUT,
                KEY,
                new byte[bytes],
                options -> options.putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false));
        try (Socket socket = front.connect()) {
            socket.getOutputStream().write(unsigned.with("Expect: 100-continue").headBytes());
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
            socket.getOutputStream().write(new byte[bytes - 1]);
        }

        await().until(() ->
                front.meters.find("s3.requests").tag("operation", "PUT_OBJECT").timer() != null);
        assertThat(front.storedKeys()).isEmpty();
    }

    @Test
    void aClientThatStopsReadingIsDroppedAndHoldsTheReadBack() throws IOException {
        store.put(KEY, new ByteArrayInputStream(new byte[64 << 20]));
        AtomicReference<CountingInputStream> read = new AtomicReference<>();
        store.onRead = content -> read.updateAndGet(_ -> new CountingInputStream(content));
        try (Socket socket = impatient.connect()) {
            socket.getOutputStream().write(WireRequest.get(KEY).bytes());

            await().until(() -> read.get() != null);
            awaitConnections(impatient, 0);
        }
        assertThat(read.get().getCount()).isLessThan(32 << 20);
    }

    @Test
    void aSlowStoreHoldsTheUploadBackWithoutTimingItOut() throws Exception {
        CountDownLatch storeReady = new CountDownLatch(1);
        store.beforePut = () -> Uninterruptibles.awaitUninterruptibly(storeReady);
        byte[] request = WireRequest.put(KEY, new byte[64 << 20])
                .with("Connection: close")
                .bytes();
        try (Socket socket = impatient.connect();
                ExecutorService sender = Executors.newSingleThreadExecutor()) {
            Future<?> sent = sender.submit(() -> {
                socket.getOutputStream().write(request);
                return null;
            });
            try {
                assertThatThrownBy(() -> sent.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            } finally {
                storeReady.countDown();
            }
            assertThat(readUntilClosed(socket)).startsWith("HTTP/1.1 200");
        }
    }

    /** An upload that the server has accepted, and whose body it now waits for. */
    private static Socket beginUpload(Front node, String key) throws IOException {
        Socket socket = node.connect();
        socket.getOutputStream()
                .write(WireRequest.put(key, new byte[1])
                        .with("Expect: 100-continue")
                        .with("Connection: close")
                        .headBytes());
        assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
        return socket;
    }

    private static void finishUpload(Socket socket) throws IOException {
        socket.getOutputStream().write(0);
        assertThat(readUntilClosed(socket)).contains("HTTP/1.1 200");
    }

    @Test
    void atTheLimitASilentConnectionMakesWayAndABusyOneDoesNot() throws IOException {
        try (Front small = new Front(store, Map.of("s3.max-connections", "2", "s3.stall-seconds", "600"));
                Socket first = beginUpload(small, KEY);
                Socket silent = small.connect()) {
            awaitConnections(small, 2);
            try (Socket second = beginUpload(small, KEY);
                    Socket excess = small.connect()) {
                assertThat(readUntilClosed(silent)).isEmpty();
                awaitConnections(small, 3);
                try (Socket _ = small.connect()) {
                    assertThat(readUntilClosed(excess)).isEmpty();
                }
                finishUpload(first);
                finishUpload(second);
            }
        }
    }

    @Test
    void aTenantThatHoldsItsShareOfMemoryIsSlowedAndOthersAreNot() throws IOException {
        try (Front small = new Front(store, Map.of("s3.request-memory-bytes", "300000"));
                Socket holder = beginUpload(small, KEY)) {
            assertThatThrownBy(() -> small.put(KEY, new byte[1])).hasMessageContaining("too many requests");
            small.client(Front.credentials(Front.OTHER_TENANTS_TABLE, Access.READ), _ -> {})
                    .headBucket(request -> request.bucket(BUCKET));

            finishUpload(holder);
            small.put(KEY, new byte[1]);
        }
    }
}
