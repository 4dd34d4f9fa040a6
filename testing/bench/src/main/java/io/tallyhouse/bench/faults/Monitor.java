package io.tallyhouse.bench.faults;

import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.gateway.admin.NodeRoutes;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What an operator can see of a cluster from outside. */
public final class Monitor implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Does what needs doing before each look at the cluster, and says which nodes to look at. */
    public interface Round {
        List<URI> nodes() throws IOException, InterruptedException;
    }

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final String adminToken;

    public Monitor(String adminToken) {
        this.adminToken = adminToken;
    }

    /** Returns once every shard has all its replicas, and every object written before the call all its copies. */
    public void awaitRedundancy(Round round) throws IOException, InterruptedException {
        long beginNanos = System.nanoTime();
        for (; ; Thread.sleep(POLL)) {
            List<URI> nodes = round.nodes();
            Duration waited = Duration.ofNanos(System.nanoTime() - beginNanos);
            Optional<String> obstacle = backlog(nodes, waited);
            obstacle = obstacle.isPresent() ? obstacle : trouble(nodes);
            if (obstacle.isEmpty()) {
                return;
            }
            if (waited.compareTo(PATIENCE) > 0) {
                throw new IOException("the cluster did not recover: " + obstacle.get());
            }
        }
    }

    /** Empty if all these nodes serve, and find every shard healthy. */
    public Optional<String> trouble(List<URI> nodes) throws InterruptedException {
        for (URI node : nodes) {
            try {
                get(node, "/health");
                if (!status(node).allHealthy()) {
                    return Optional.of(node + " finds shards that are not healthy");
                }
            } catch (IOException down) {
                return Optional.of(node + " does not serve: " + down);
            }
        }
        return Optional.empty();
    }

    public boolean hasHaltedReplica(URI node) throws InterruptedException {
        return metric(node, "replication_halts") > 0;
    }

    /** Zero if the node is down, or has no such metric. */
    public double metric(URI node, String name) throws InterruptedException {
        try {
            String metrics = get(node, "/metrics");
            return metrics.contains(name) ? highest(metrics, name) : 0;
        } catch (IOException down) {
            return 0;
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private Optional<String> backlog(List<URI> nodes, Duration waited) throws InterruptedException {
        for (URI node : nodes) {
            try {
                get(node, "/health");
                if (!status(node).settled()) {
                    return Optional.of(node + " finds the cluster unsettled");
                }
                String metrics = get(node, "/metrics");
                double oldestSeconds = Math.max(
                        highest(metrics, "store_repair_backlog_age"), highest(metrics, "store_copies_wanted_age"));
                if (oldestSeconds * 1000 >= waited.toMillis()) {
                    return Optional.of(node + " has had objects to repair for " + oldestSeconds + " s");
                }
            } catch (IOException down) {
                return Optional.of(node + " does not serve: " + down);
            }
        }
        return Optional.empty();
    }

    private ClusterStatus status(URI node) throws IOException, InterruptedException {
        return RestJson.MAPPER.readValue(get(node, "/admin/v1/cluster"), ClusterStatus.class);
    }

    private static double highest(String metrics, String name) {
        return metrics.lines()
                .filter(line -> !line.startsWith("#") && line.contains(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .max()
                .orElseThrow(() -> new IllegalStateException("there is no metric " + name));
    }

    private String get(URI node, String path) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(node.resolve(path))
                .header("Authorization", "Bearer " + adminToken)
                .timeout(TIMEOUT)
                .build();
        HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
        if (reply.statusCode() != 200 && !reply.body().contains(NodeRoutes.ONLY_SLOW)) {
            throw new IOException(path + " answered " + reply.statusCode());
        }
        return reply.body();
    }
}
