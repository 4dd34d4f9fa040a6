package io.tallyhouse.bench.torture.fault;

import io.tallyhouse.bench.torture.history.History;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.http.Json;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Watches the cluster as its operator would, and does only what the manual tells one to. */
final class Operator implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final List<Machine> machines;
    private final Machine damageable;
    private final String adminToken;
    private final History history;

    Operator(List<Machine> machines, Machine damageable, String adminToken, History history) {
        this.machines = machines;
        this.damageable = damageable;
        this.adminToken = adminToken;
        this.history = history;
    }

    /** Returns once every shard has all its replicas, and every object written before the call all its copies. */
    void awaitRedundancy() throws IOException, InterruptedException {
        long beginNanos = System.nanoTime();
        for (; ; Thread.sleep(POLL)) {
            reviveTheDead();
            Duration waited = Duration.ofNanos(System.nanoTime() - beginNanos);
            Optional<String> obstacle = obstacle(waited);
            if (obstacle.isEmpty()) {
                return;
            }
            if (waited.compareTo(PATIENCE) > 0) {
                throw new IOException("the cluster did not recover: " + obstacle.get());
            }
        }
    }

    /** Call only when every node should be up. */
    void reviveTheDead() throws IOException {
        for (Machine machine : machines) {
            if (!machine.isUp()) {
                history.unexpected(machine + " died by itself");
                machine.start();
            }
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private Optional<String> obstacle(Duration waited) throws InterruptedException {
        for (Machine machine : machines) {
            try {
                String metrics = get(machine, "/metrics");
                if (metrics.contains("replication_halts") && highest(metrics, "replication_halts") > 0) {
                    restartHalted(machine);
                }
                get(machine, "/health");
                double oldestSeconds = Math.max(
                        highest(metrics, "store_repair_backlog_age"), highest(metrics, "store_copies_wanted_age"));
                if (oldestSeconds * 1000 >= waited.toMillis()) {
                    return Optional.of(machine + " has had objects to repair for " + oldestSeconds + " s");
                }
                if (!Json.MAPPER
                        .readValue(get(machine, "/admin/v1/cluster"), ClusterStatus.class)
                        .allHealthy()) {
                    return Optional.of(machine + " finds shards that are not healthy");
                }
            } catch (IOException notYet) {
                return Optional.of(machine + " does not serve: " + notYet);
            }
        }
        return Optional.empty();
    }

    /** A replica that meets damaged rows halts until its node is restarted. */
    private void restartHalted(Machine machine) throws IOException {
        if (!machine.equals(damageable)) {
            history.unexpected(machine + " halted a replica, though its disk was never damaged");
        }
        machine.stop();
        machine.start();
    }

    private static double highest(String metrics, String name) {
        return metrics.lines()
                .filter(line -> !line.startsWith("#") && line.contains(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .max()
                .orElseThrow(() -> new IllegalStateException("there is no metric " + name));
    }

    private String get(Machine machine, String path) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(machine.url().resolve(path))
                .header("Authorization", "Bearer " + adminToken)
                .timeout(TIMEOUT)
                .build();
        HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
        if (reply.statusCode() != 200) {
            throw new IOException(path + " answered " + reply.statusCode());
        }
        return reply.body();
    }
}
