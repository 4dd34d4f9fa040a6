package io.tallyhouse.cli.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallyhouse.gateway.admin.NodeRoutes;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/** Asks a cluster's nodes how far they have come. */
final class Readiness implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final ObjectMapper JSON = new ObjectMapper();

    /** @param isStoppage whether a shard or the store does not serve, and the cluster says that it waits for an operator */
    record Obstacle(String reason, boolean isStoppage) {}

    private final HttpClient http;

    Readiness(SSLContext trust) {
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(trust)
                .connectTimeout(TIMEOUT)
                .build();
    }

    /**
     * What keeps the cluster from being ready, if anything.
     *
     * @param redundant whether every replica must have caught up, and not just a majority
     */
    Optional<Obstacle> obstacle(ClusterFile cluster, boolean redundant) throws InterruptedException {
        Optional<Obstacle> stoppedStore = Optional.empty();
        for (ClusterFile.Entry node : cluster.nodes()) {
            try {
                JsonNode status = JSON.readTree(get(node.url().resolve("/admin/v1/cluster"), cluster));
                List<String> stopped = status.path("stopped")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList();
                if (!stopped.isEmpty()
                        && status.required("shards").valueStream().anyMatch(shard -> !shard.hasNonNull("leader"))) {
                    return Optional.of(new Obstacle(String.join("\n", stopped), true));
                }
                boolean active = status.required("nodes")
                        .valueStream()
                        .anyMatch(member -> member.path("id").asText().equals(node.id())
                                && member.path("state").asText().matches("active|held"));
                if (active && (redundant || !stopped.isEmpty())) {
                    try {
                        get(node.url().resolve("/health"), cluster);
                    } catch (IOException unwell) {
                        if (stopped.isEmpty()) {
                            throw unwell;
                        }
                        // It may only be waiting for a later node, which is still starting.
                        stoppedStore = Optional.of(new Obstacle(String.join("\n", stopped), true));
                    }
                }
                List<String> waiting = status.required("shards")
                        .valueStream()
                        .filter(shard -> redundant ? !shard.path("healthy").asBoolean() : !shard.hasNonNull("leader"))
                        .map(shard -> shard.path("id").asText())
                        .toList();
                if (!waiting.isEmpty()) {
                    return Optional.of(
                            new Obstacle("%s finds shards %s not ready".formatted(node.id(), waiting), false));
                }
            } catch (IOException notYet) {
                return Optional.of(new Obstacle("%s does not serve: %s".formatted(node.id(), notYet), false));
            }
        }
        return stoppedStore;
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private String get(URI url, ClusterFile cluster) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("Authorization", "Bearer " + cluster.adminToken())
                .timeout(TIMEOUT)
                .build();
        HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
        if (reply.statusCode() != 200 && !reply.body().contains(NodeRoutes.ONLY_SLOW)) {
            throw new IOException(url + " answered " + reply.statusCode());
        }
        return reply.body();
    }
}
