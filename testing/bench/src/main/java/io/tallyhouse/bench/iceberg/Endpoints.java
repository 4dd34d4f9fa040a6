package io.tallyhouse.bench.iceberg;

import com.google.common.collect.ImmutableMap;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.StorageKeys;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;

/**
 * How writers reach one catalog.
 *
 * @param clients the client's properties for each node, over which the writers are spread
 */
public record Endpoints(List<Map<String, String>> clients, Map<String, String> tableProperties) {
    private static final String S3_FILE_IO = "org.apache.iceberg.aws.s3.S3FileIO";

    /** Compaction is off, since the reference catalog has none. */
    public static Endpoints ofTallyhouse(Target target) {
        Tenant tenant = target.createTenant();
        return new Endpoints(
                target.urls().stream()
                        .map(url -> Map.of(
                                "uri", url.toString(),
                                "warehouse", tenant.name(),
                                "token", tenant.token(),
                                "oauth2-server-uri", url + "/v1/oauth/tokens",
                                "rest.auth.type", "oauth2"))
                        .toList(),
                Map.of("compaction.enabled", "false"));
    }

    /** Starts the reference catalog. Its warehouse is a directory in the location of one of Tallyhouse's tables. */
    public static Endpoints ofReference(
            Target target,
            Children children,
            Map<String, String> database,
            int writers,
            Map<String, String> tableProperties)
            throws IOException {
        Tenant tenant = target.createTenant();
        Namespace namespace = Namespace.of("reference");
        tenant.createNamespace(namespace);
        Table host = tenant.createTable(TableIdentifier.of(namespace, "warehouse"), EventFile.schema(2));
        StorageKeys keys = host.storage().keys();

        Map<String, String> server = storage(keys, keys.endpoints().getFirst());
        server.putAll(database);
        server.put("io-impl", S3_FILE_IO);
        server.put("warehouse", host.location() + "/reference");
        server.put("jdbc.schema-version", "V1");
        // By default, requests would queue for 2 connections to the database and 50 to the store.
        server.put("clients", Integer.toString(writers));
        server.put("http-client.apache.max-connections", Integer.toString(2 * writers));
        int port = children.ask(ReferenceServer.MAIN_CLASS, Map.of("catalog-properties", server), Integer.class);

        return new Endpoints(
                keys.endpoints().stream()
                        .map(endpoint -> {
                            Map<String, String> client = storage(keys, endpoint);
                            client.put("uri", "http://127.0.0.1:" + port);
                            return client;
                        })
                        .toList(),
                tableProperties);
    }

    Map<String, String> of(int writer) {
        return clients.get(writer % clients.size());
    }

    RESTCatalog connect(int writer) {
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize(
                "bench",
                ImmutableMap.<String, String>builder()
                        .putAll(of(writer))
                        .put("io-impl", S3_FILE_IO)
                        // Only the reference catalog takes these reports, and they would cost it a request a commit.
                        .put("rest-metrics-reporting-enabled", "false")
                        // Writers in one process share a pool, and would otherwise queue for it.
                        .put("http-client.apache.max-connections", "1000")
                        .buildOrThrow());
        return catalog;
    }

    private static Map<String, String> storage(StorageKeys keys, URI endpoint) {
        return new HashMap<>(Map.of(
                "s3.endpoint", endpoint.toString(),
                "s3.path-style-access", "true",
                "client.region", keys.region(),
                "s3.access-key-id", keys.credentials().accessKeyId(),
                "s3.secret-access-key", keys.credentials().secretAccessKey(),
                "s3.session-token", keys.credentials().sessionToken()));
    }
}
