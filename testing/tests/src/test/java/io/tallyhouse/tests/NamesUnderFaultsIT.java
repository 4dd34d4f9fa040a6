package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.SchemaParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Creates, renames and drops through random nodes while each is killed or paused. An impatient client resends with the
 * same key, so a paused node wakes up holding requests that have long been answered elsewhere.
 */
class NamesUnderFaultsIT {
    private static final int OWNERS = 12;
    private static final Duration IMPATIENCE = Duration.ofSeconds(2);
    /** Longer than the deadline of a change's step. */
    private static final Duration PAUSE = Duration.ofSeconds(6);

    private static final ObjectMapper JSON = new ObjectMapper();

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final AtomicInteger changes = new AtomicInteger();
    private final AtomicInteger resends = new AtomicInteger();
    private final Map<String, String> contestWinners = new ConcurrentHashMap<>();
    private final List<Future<?>> running = new ArrayList<>();
    private volatile boolean stopping;

    @Test
    void everyChangeTakesEffectExactlyOnceAndIsSeenEverywhere() throws Exception {
        List<TenantCredentials> tenants = List.of(cluster.newTenant(), cluster.newTenant(), cluster.newTenant());
        List<Owner> owners = new ArrayList<>();
        for (int number = 0; number < OWNERS; number++) {
            owners.add(new Owner(number, tenants.get(number % tenants.size())));
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                owners.forEach(owner -> running.add(threads.submit(owner::run)));
                for (TestNode node : cluster.nodes()) {
                    awaitProgress();
                    node.kill();
                    awaitProgress();
                    cluster.restartAndSettle();
                }
                TestNode sleeper = cluster.nodes().getFirst();
                sleeper.pause();
                try {
                    Thread.sleep(PAUSE);
                } finally {
                    sleeper.resume();
                }
                awaitProgress();
            } finally {
                stopping = true;
            }
        }
        for (int number = 0; number < OWNERS; number++) {
            running.get(number).get();
            owners.get(number).checkNames();
        }
        assertThat(resends).hasPositiveValue();
        System.out.printf("%s changes of names, %s resends%n", changes, resends);
    }

    /** Also returns once an owner has failed, so that its failure is what gets reported. */
    private void awaitProgress() {
        int target = changes.get() + 5 * OWNERS;
        await().atMost(TestCluster.PATIENCE)
                .until(() -> changes.get() >= target || running.stream().anyMatch(Future::isDone));
    }

    /** Alone in its namespace, so it knows what every answer must be. It also races the others for shared names. */
    private final class Owner {
        private final Random random;
        private final String prefix;
        private final String token;
        private final String namespace;
        private final Map<String, String> uuids = new TreeMap<>();

        Owner(int number, TenantCredentials credentials) throws Exception {
            random = new Random(number);
            prefix = "/v1/" + credentials.name();
            token = cluster.client().tenant(credentials).token();
            namespace = "owner" + number;
            expect(200, "POST", "/namespaces", "{\"namespace\":[\"" + namespace + "\"]}");
        }

        Void run() throws Exception {
            for (int round = 0; !stopping; round++) {
                change("t" + random.nextInt(4), "t" + random.nextInt(4));
                changes.incrementAndGet();
                checkNames();
                contest("contested" + round);
            }
            return null;
        }

        void checkNames() throws Exception {
            assertThat(JSON.readTree(expect(200, "GET", tables(namespace), "")).findValuesAsText("name"))
                    .containsExactlyElementsOf(uuids.keySet());
            for (Map.Entry<String, String> table : uuids.entrySet()) {
                assertThat(uuidIn(expect(200, "GET", tables(namespace) + "/" + table.getKey() + "/head", "")))
                        .isEqualTo(table.getValue());
            }
        }

        private void change(String name, String other) throws Exception {
            if (!uuids.containsKey(name)) {
                uuids.put(name, uuidIn(expect(200, "POST", tables(namespace), definition(name))));
            } else if (uuids.containsKey(other)) {
                expect(204, "DELETE", tables(namespace) + "/" + name, "");
                uuids.remove(name);
            } else {
                expect(
                        204,
                        "POST",
                        "/tables/rename",
                        "{\"source\":%s,\"destination\":%s}".formatted(identifier(name), identifier(other)));
                uuids.put(other, uuids.remove(name));
            }
        }

        private void contest(String name) throws Exception {
            String shared = tables(Clicks.NAMESPACE.toString());
            HttpResponse<String> reply = answer("POST", shared, definition(name));
            assertThat(reply.statusCode()).as(reply.body()).isIn(200, 409);
            String holder = uuidIn(expect(200, "GET", shared + "/" + name + "/head", ""));
            if (reply.statusCode() == 200) {
                assertThat(uuidIn(reply.body())).isEqualTo(holder);
                assertThat(contestWinners.put(prefix + name, holder))
                        .as("an earlier winner")
                        .isNull();
            }
        }

        private String expect(int status, String method, String path, String body) throws InterruptedException {
            HttpResponse<String> reply = answer(method, path, body);
            assertThat(reply.statusCode())
                    .as("%s %s %s: %s", method, path, body, reply.body())
                    .isEqualTo(status);
            return reply.body();
        }

        /** Resends until some node gives a definite answer. */
        private HttpResponse<String> answer(String method, String path, String body) throws InterruptedException {
            String key = UUID.randomUUID().toString();
            Instant giveUp = Instant.now().plus(TestCluster.PATIENCE);
            String last = "";
            for (; Instant.now().isBefore(giveUp); resends.incrementAndGet()) {
                TestNode node =
                        cluster.nodes().get(random.nextInt(cluster.nodes().size()));
                HttpRequest request = HttpRequest.newBuilder(node.url().resolve(prefix + path))
                        .timeout(IMPATIENCE)
                        .header("Authorization", "Bearer " + token)
                        .header("Idempotency-Key", key)
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build();
                try {
                    HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
                    if (reply.statusCode() != 429 && reply.statusCode() != 500) {
                        return reply;
                    }
                    last = reply.body();
                } catch (IOException unreachable) {
                    last = unreachable.toString();
                }
                Thread.sleep(20);
            }
            throw new AssertionError(method + " " + path + " got no answer: " + last);
        }

        private String identifier(String name) {
            return "{\"namespace\":[\"%s\"],\"name\":\"%s\"}".formatted(namespace, name);
        }
    }

    private static String tables(String namespace) {
        return "/namespaces/" + namespace + "/tables";
    }

    private static String definition(String name) {
        return "{\"name\":\"%s\",\"schema\":%s}".formatted(name, SchemaParser.toJson(Clicks.SCHEMA));
    }

    private static String uuidIn(String reply) throws IOException {
        return JSON.readTree(reply).findValue("table-uuid").asText();
    }
}
