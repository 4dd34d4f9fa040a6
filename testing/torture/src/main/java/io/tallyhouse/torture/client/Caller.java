package io.tallyhouse.torture.client;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client thread's requests, each a single attempt on one node, so that every answer can be recorded as it came. */
final class Caller {
    private static final Duration FIRST_TIMEOUT = Duration.ofMillis(1_500);
    /** A client with one node has nowhere else to go, and waits long enough to be refused. */
    private static final Duration LONE_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration LONGEST_TIMEOUT = Duration.ofSeconds(24);
    private static final Duration PATIENCE = Duration.ofMinutes(6);

    private final HttpClient http;
    private final List<Address> nodes;
    private final History history;
    private final Tenant tenant;
    private final SplittableRandom random;
    private Supplier<String> token;
    private int node;
    private int silences;

    Caller(HttpClient http, List<Address> nodes, History history, Tenant tenant, SplittableRandom random) {
        this.http = http;
        this.nodes = nodes;
        this.history = history;
        this.tenant = tenant;
        this.random = random;
        this.token = tenant::token;
    }

    History history() {
        return history;
    }

    Tenant tenant() {
        return tenant;
    }

    SplittableRandom random() {
        return random;
    }

    /** For another thread. */
    Caller fork() {
        return new Caller(http, nodes, history, tenant, random.split());
    }

    /** As the holder of another of the tenant's credentials. Its forks are the tenant's own again. */
    Caller withToken(String other) {
        Caller holder = fork();
        holder.token = () -> other;
        return holder;
    }

    List<Caller> oneForEachNode() {
        return nodes.stream()
                .map(only -> new Caller(http, List.of(only), history, tenant, random.split()))
                .toList();
    }

    AttemptReply get(String path) {
        return send("GET", path, null, null);
    }

    /** @param body is sent as JSON, unless it is bytes */
    AttemptReply send(String method, String path, @Nullable Object body, @Nullable UUID key) {
        byte[] content = switch (body) {
            case null -> new byte[0];
            case byte[] bytes -> bytes;
            default -> RestJson.write(body);
        };
        HttpRequest.Builder request = HttpRequest.newBuilder(nextNode().url().resolve(path))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(content))
                .header("Authorization", "Bearer " + token.get())
                .header("Content-Type", body instanceof byte[] ? "application/octet-stream" : "application/json");
        if (key != null) {
            request.header("Idempotency-Key", key.toString());
        }
        return attempt(request);
    }

    AttemptReply getObject(StorageKeys keys, String location) {
        return object("GET", keys, location, new byte[0]);
    }

    AttemptReply object(String method, StorageKeys keys, String location, byte[] content) {
        URI url = nextNode().s3Url().resolve(location.substring("s3:/".length()));
        HttpRequest.Builder request =
                HttpRequest.newBuilder(url).method(method, HttpRequest.BodyPublishers.ofByteArray(content));
        keys.sign(method, url, Map.of()).forEach((name, values) -> {
            if (!name.equals("Host")) {
                request.header(name, values.getFirst());
            }
        });
        return attempt(request);
    }

    /** Repeats an attempt until its answer is final, and returns that with the span of them all. */
    AttemptReply insist(Supplier<AttemptReply> attempt) {
        AttemptReply first = attempt.get();
        AttemptReply last = first;
        while (last.isOpen()) {
            if (last.span().endUs() - first.span().beginUs() > TimeUnit.MICROSECONDS.convert(PATIENCE)) {
                throw new IllegalStateException("no final answer in " + PATIENCE + ": " + last);
            }
            rest(200);
            last = attempt.get();
        }
        return new AttemptReply(first.span().through(last.span()), last.node(), last.status(), last.body());
    }

    /** Records a refusal that nothing could have caused. */
    boolean expectSuccess(AttemptReply reply, String what) {
        if (!reply.isSuccess() && !reply.isOpen()) {
            history.unexpected(what + " got " + reply);
        }
        return reply.isSuccess();
    }

    void rest(int atMostMs) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(atMostMs + 1)));
    }

    private Address nextNode() {
        if (silences > 0 || random.nextInt(4) == 0) {
            node = random.nextInt(nodes.size());
        }
        return nodes.get(node);
    }

    private AttemptReply attempt(HttpRequest.Builder request) {
        String nodeId = nodes.get(node).id();
        Duration first = nodes.size() == 1 ? LONE_TIMEOUT : FIRST_TIMEOUT;
        long timeoutMs = Math.min(first.toMillis() << Math.min(silences / 2, 8), LONGEST_TIMEOUT.toMillis());
        long beginUs = history.nowUs();
        var answer = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        try {
            HttpResponse<byte[]> reply =
                    Objects.requireNonNull(Uninterruptibles.getUninterruptibly(answer, Duration.ofMillis(timeoutMs)));
            silences = 0;
            return new AttemptReply(
                    history.since(beginUs), nodeId, reply.statusCode(), ByteString.copyFrom(reply.body()));
        } catch (ExecutionException | TimeoutException silent) {
            answer.cancel(true);
            silences++;
            return new AttemptReply(history.since(beginUs), nodeId, HistoryEvent.SILENCE, ByteString.EMPTY);
        }
    }
}
