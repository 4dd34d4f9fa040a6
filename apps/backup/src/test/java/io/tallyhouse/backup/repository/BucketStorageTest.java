package io.tallyhouse.backup.repository;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A server on loopback stands in for Amazon's, and hangs in the ways that a socket's timeout does not notice. */
@Isolated
class BucketStorageTest {
    private static final Map<String, String> SDK_SETTINGS = Map.of(
            "aws.accessKeyId", "key",
            "aws.secretAccessKey", "secret",
            "aws.disableEc2Metadata", "true",
            "aws.configFile", "target/no-aws-config",
            "aws.sharedCredentialsFile", "target/no-aws-credentials");
    private static final int MORE_THAN_SOCKETS_BUFFER = 8 << 20;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private HttpServer server;
    private BucketStorage storage;

    @AfterEach
    void stop() {
        ended.complete(null);
        server.stop(0);
        storage.close();
        threads.close();
        System.getProperties().keySet().removeIf(name -> name.toString().startsWith("aws."));
    }

    @Test
    void anUploadThatTheServerStopsReadingIsSentAgain() throws IOException {
        AtomicBoolean first = new AtomicBoolean(true);
        AtomicLong received = new AtomicLong();
        serve(exchange -> {
            if (first.getAndSet(false)) {
                ended.join();
            }
            received.set(ByteStreams.exhaust(exchange.getRequestBody()));
            exchange.sendResponseHeaders(200, -1);
        });

        assertThat(threads.submit(() -> storage.put("part", new byte[MORE_THAN_SOCKETS_BUFFER])))
                .succeedsWithin(PATIENCE);
        assertThat(received).hasValueGreaterThanOrEqualTo(MORE_THAN_SOCKETS_BUFFER);
    }

    @Test
    void everyRequestWhoseAnswerTricklesFailsInTheEnd() throws IOException {
        serve(this::trickle);

        List<Future<?>> requests = List.of(
                threads.submit(() -> storage.get("part")),
                threads.submit(() -> storage.read("part", new BucketStorage.Version(1000, "tag"), 0, 1000)),
                threads.submit(() -> storage.list("packs/")));

        assertThat(requests)
                .allSatisfy(request -> assertThat(request)
                        .failsWithin(PATIENCE)
                        .withThrowableThat()
                        .withMessageContaining("s3://bucket/place/pa")
                        .withMessageContaining("timeout"));
    }

    @Test
    void anUploadOutlastsMoreThrottlingThanTheSdkWaitsFor() throws IOException {
        AtomicLong requests = new AtomicLong();
        URI endpoint = listen(exchange -> {
            try (exchange) {
                ByteStreams.exhaust(exchange.getRequestBody());
                exchange.sendResponseHeaders(requests.incrementAndGet() <= 5 ? 503 : 200, -1);
            }
        });
        storage = new BucketStorage("s3://bucket/place", Optional.of(endpoint), Optional.empty());

        storage.put("part", new byte[1]);

        assertThat(requests).hasValueGreaterThan(5);
    }

    @Test
    void anUploadHasTheChecksumThatObjectLockAsksFor() throws IOException {
        CompletableFuture<String> checksum = new CompletableFuture<>();
        URI endpoint = listen(exchange -> {
            checksum.complete(exchange.getRequestHeaders().getFirst("Content-MD5"));
            reply(exchange, "");
        });
        storage = new BucketStorage("s3://bucket/place", Optional.of(endpoint), Optional.empty());

        storage.put("part", "abc".getBytes(UTF_8));

        assertThat(checksum).isCompletedWithValue("kAFQmDzST7DWlj99KOF/cg==");
    }

    @Test
    void aWebIdentityTokenIsExchangedForTheKeysOfItsRole(@TempDir Path directory) throws IOException {
        CompletableFuture<String> signature = new CompletableFuture<>();
        URI endpoint = listen(exchange -> {
            if (exchange.getRequestMethod().equals("POST")) {
                reply(exchange, """
                        <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
                        <AccessKeyId>key-of-the-role</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                        <SessionToken>session</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
                        </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>""");
            } else {
                signature.complete(exchange.getRequestHeaders().getFirst("Authorization"));
                reply(exchange, "");
            }
        });
        System.clearProperty("aws.accessKeyId");
        System.clearProperty("aws.secretAccessKey");
        System.setProperty("aws.region", "eu-west-1");
        System.setProperty("aws.endpointUrlSts", endpoint.toString());
        System.setProperty("aws.roleArn", "arn:aws:iam::123456789012:role/backups");
        System.setProperty(
                "aws.webIdentityTokenFile",
                Files.writeString(directory.resolve("token"), "token").toString());
        storage = new BucketStorage("s3://bucket/place", Optional.of(endpoint), Optional.empty());

        storage.put("part", new byte[1]);

        assertThat(signature.join()).contains("Credential=key-of-the-role/");
    }

    private static void reply(HttpExchange exchange, String body) throws IOException {
        try (exchange) {
            ByteStreams.exhaust(exchange.getRequestBody());
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }

    private void trickle(HttpExchange exchange) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        while (!ended.isDone()) {
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
    }

    private void serve(HttpHandler handler) throws IOException {
        storage = new BucketStorage(
                "s3://bucket/place", Optional.of(listen(handler)), Optional.empty(), Duration.ofMillis(500));
    }

    private URI listen(HttpHandler handler) throws IOException {
        SDK_SETTINGS.forEach(System::setProperty);
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", handler);
        server.setExecutor(threads);
        server.start();
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }
}
