package io.tallyhouse.store.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.io.BaseEncoding;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.membership.ClusterIdentity;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.format.Read;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;

/** A bare socket stands for the proxies and hung servers that do what a sound S3 server does not. */
class BucketClientTest {
    private static final CopyName COPY = new CopyName(1, 2, 3);
    private static final int MORE_THAN_SOCKETS_BUFFER = 30_000_000;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private ServerSocket server;
    private BucketClient client;

    @BeforeEach
    void listen() throws IOException {
        LoopbackBucket.SDK_SETTINGS.forEach(System::setProperty);
        server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    }

    @AfterEach
    void stop() throws IOException {
        ended.complete(null);
        server.close();
        client.close();
        threads.close();
        LoopbackBucket.SDK_SETTINGS.keySet().forEach(System::clearProperty);
    }

    @Test
    void metadataIsFoundThoughAProxyCapitalisesItsNames() {
        connect(
                Duration.ofMinutes(1),
                reply -> reply.print(String.join(
                        "\r\n",
                        "HTTP/1.1 200 OK",
                        "Content-Length: 1",
                        "X-Amz-Meta-Key: " + BaseEncoding.base64Url().encode("k".getBytes(UTF_8)),
                        "X-Amz-Meta-Owned: true",
                        "\r\n")));

        BucketClient.Found found = client.find(COPY).orElseThrow();

        assertThat(found.key()).isEqualTo("k");
        assertThat(found.byOwner()).isTrue();
    }

    @Test
    void anUploadThatTheServerStopsReadingRunsOutOfTime() {
        connect(Duration.ofSeconds(1), _ -> ended.join());
        byte[] framed = new byte[Math.toIntExact(Blocks.framedSize(MORE_THAN_SOCKETS_BUFFER))];

        assertRunsOutOfTime(
                () -> client.upload(COPY, "k", MORE_THAN_SOCKETS_BUFFER, (_, _) -> new ByteArrayInputStream(framed)));
    }

    @Test
    void soDoesARequestWhoseAnswerTrickles() {
        connect(Duration.ofSeconds(1), reply -> {
            reply.print("HTTP/1.1 200 OK\r\nServer: ");
            while (!ended.isDone()) {
                reply.print('x');
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
        });

        assertRunsOutOfTime(() -> client.find(COPY));
    }

    @Test
    void andAReadWhoseBodyDoes() {
        connect(Duration.ofSeconds(1), reply -> {
            reply.print("HTTP/1.1 206 Partial Content\r\nContent-Length: 100000\r\n\r\n");
            while (!ended.isDone()) {
                reply.print('x');
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
        });
        Read first = Read.newBuilder().setKey("k").setBlockCount(1).build();

        try (BucketRange range = new BucketRange(client, COPY, 50_000, 50_000)) {
            assertThat(threads.submit(() -> range.fetch(first)))
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .havingRootCause()
                    .withMessageContaining("too slowly");
        }
    }

    @Test
    void anOutageOfTheTokenServiceIsNoWrongSetting(@TempDir Path directory) throws IOException {
        Map<String, String> role = Map.of(
                "aws.endpointUrlSts",
                "http://127.0.0.1:" + server.getLocalPort(),
                "aws.roleArn",
                "arn:aws:iam::123456789012:role/node",
                "aws.webIdentityTokenFile",
                Files.writeString(directory.resolve("token"), "token").toString());
        System.clearProperty("aws.accessKeyId");
        System.clearProperty(LoopbackBucket.SECRET);
        role.forEach(System::setProperty);
        try {
            connect(
                    Duration.ofMinutes(1),
                    reply -> reply.print("HTTP/1.1 503 Unavailable\r\nContent-Length: 0\r\n\r\n"));

            assertThatCode(new BucketCheck(client, false)::atStart).doesNotThrowAnyException();
        } finally {
            role.keySet().forEach(System::clearProperty);
        }
    }

    private void assertRunsOutOfTime(Runnable request) {
        assertThat(threads.submit(request))
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableThat()
                .havingCause()
                .havingCause()
                .withCauseInstanceOf(ApiCallAttemptTimeoutException.class);
    }

    private void connect(Duration attemptLimit, Consumer<PrintStream> afterHeaders) {
        acceptNext(afterHeaders);
        client = new BucketClient(
                BucketAddress.parse("s3://bucket/cold"),
                () -> new ClusterIdentity("ours", true),
                new Settings(Map.of(StoreSettings.BUCKET_ENDPOINT.key(), "http://127.0.0.1:" + server.getLocalPort())),
                new SimpleMeterRegistry(),
                attemptLimit,
                Long.MAX_VALUE);
        client.allowChangesIf(() -> true);
    }

    private void acceptNext(Consumer<PrintStream> afterHeaders) {
        var _ = threads.submit(() -> {
            try (Socket socket = server.accept();
                    BufferedReader request =
                            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
                acceptNext(afterHeaders);
                if (request.lines().anyMatch(String::isEmpty)) {
                    afterHeaders.accept(new PrintStream(socket.getOutputStream(), true, UTF_8));
                }
            }
            return true;
        });
    }
}
