package io.tallyhouse.tests.disks;

import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Sends requests through one node only, each until it is answered with something other than "not now".
 *
 * @param record takes a line for each request's first refusal, and for its answer
 */
record NodeCaller(TestNode node, String token, Consumer<String> record) {
    private static final Set<Integer> NOT_NOW = Set.of(429, 500, 503);
    private static final Duration PAUSE = Duration.ofMillis(500);

    HttpResponse<String> catalog(String method, RoutePath route, String body) throws InterruptedException {
        Map<String, List<String>> headers = Map.of(
                "Authorization", List.of("Bearer " + token),
                "Content-Type", List.of("application/json"),
                "Idempotency-Key", List.of(UUID.randomUUID().toString()));
        return persist(method, node.url().resolve(route.path()), headers, body);
    }

    HttpResponse<String> store(String method, StorageKeys keys, String location, String body)
            throws InterruptedException {
        URI url = node.s3Url().resolve(location.substring("s3:/".length()));
        return persist(method, url, keys.sign(method, url, Map.of()), body);
    }

    private HttpResponse<String> persist(String method, URI url, Map<String, List<String>> headers, String body)
            throws InterruptedException {
        String request = "%s: %s %s %s".formatted(node, method, url.getPath(), body);
        for (boolean refusedBefore = false; ; Thread.sleep(PAUSE)) {
            try {
                HttpResponse<String> reply = RawHttp.send(method, url, headers, body);
                boolean refused = NOT_NOW.contains(reply.statusCode());
                if (!refused || !refusedBefore) {
                    record.accept("%s -> %d %s".formatted(request, reply.statusCode(), reply.body()));
                }
                if (!refused) {
                    return reply;
                }
                refusedBefore = true;
            } catch (IOException notListening) {
                // It is still starting, or cannot learn the cluster's map.
            }
        }
    }
}
