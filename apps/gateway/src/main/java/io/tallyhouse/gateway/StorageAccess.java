package io.tallyhouse.gateway;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.CredentialIssuer;
import io.tallyhouse.model.access.CredentialIssuer.Access;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.store.StorageCredentials;
import java.net.URI;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Vends S3 credentials in Iceberg's forms.
 *
 * @param nodeId this node, whose own S3 front it prefers: a client that reached the one can reach the other
 * @param isReachable whether this node is connected to the node of an id
 * @param balancer an address for all the fronts, which outlives any of them
 */
public record StorageAccess(
        CredentialIssuer issuer,
        Cluster cluster,
        String nodeId,
        Predicate<String> isReachable,
        Optional<URI> balancer) {
    /** Credentials for one table's location, as the properties of an Iceberg {@code FileIO}. */
    public record Grant(TableId table, Map<String, String> config) {
        /** The value of a reply's {@code storage-credentials}. */
        public ArrayNode storageCredentials() {
            ArrayNode credentials = Json.array();
            credentials.addObject().put("prefix", table.location()).set("config", Json.tree(config));
            return credentials;
        }

        @Override
        public String toString() {
            return "Grant[" + table + "]";
        }
    }

    /**
     * As much as the client's role allows. The table must already allow writes until then: see {@code Commits.allowWrites} and {@code Pins.hold}.
     */
    public Grant forRole(Client client, TableId table, Instant expiresAt) {
        return forRole(client, table, expiresAt, "");
    }

    /** The same for an engine's load. Whichever front the engine uses, this node then hears what it reads and uploads. */
    public Grant forVisit(Client client, TableId table, Instant expiresAt) {
        return forRole(client, table, expiresAt, nodeId);
    }

    private Grant forRole(Client client, TableId table, Instant expiresAt, String visitNode) {
        Access access = client.role().includes(TenantRole.WRITE) ? Access.READ_WRITE : Access.READ;
        Map<String, String> config = config(issuer.issue(client.secretId(), table, access, expiresAt, visitNode));
        // By UUID, so that an engine's refresh still works after a rename or drop.
        config.put(
                "client.refresh-credentials-endpoint",
                "v1/" + client.tenant().name() + "/tables/" + table + "/credentials");
        return new Grant(table, config);
    }

    public Grant readOnly(Client client, TableId table, Instant expiresAt) {
        return new Grant(table, config(issuer.issue(client.secretId(), table, Access.READ, expiresAt)));
    }

    private Map<String, String> config(StorageCredentials credentials) {
        Map<String, String> config = new LinkedHashMap<>();
        config.put("s3.access-key-id", credentials.accessKeyId());
        config.put("s3.secret-access-key", credentials.secretAccessKey());
        config.put("s3.session-token", credentials.sessionToken());
        config.put(
                "s3.session-token-expires-at-ms",
                Long.toString(credentials.expiresAt().toEpochMilli()));
        List<String> endpoints = balancer.map(url -> List.of(url.toString())).orElseGet(this::endpoints);
        config.put("s3.endpoint", endpoints.getFirst());
        config.put("tallyhouse.s3-endpoints", String.join(",", endpoints));
        config.put("s3.path-style-access", "true");
        // Java reads the first and PyIceberg the second. Without one, each would ask AWS.
        config.put("client.region", StorageCredentials.REGION);
        config.put("s3.region", StorageCredentials.REGION);
        return config;
    }

    /** An engine uses only the first. Every node has a front, and this one's is the only one that is surely up. */
    private List<String> endpoints() {
        return cluster.confirmedNodes().stream()
                .filter(node -> node.roles().contains(Role.STORE) || node.id().equals(nodeId))
                .sorted(Comparator.<ClusterNode, Boolean>comparing(node -> !isReachable.test(node.id()))
                        .thenComparing(node -> !node.isActive())
                        .thenComparing(node -> cluster.slowNodes().contains(node.id()))
                        .thenComparing(node -> !node.id().equals(nodeId)))
                .map(node -> node.s3Url().toString())
                .toList();
    }
}
