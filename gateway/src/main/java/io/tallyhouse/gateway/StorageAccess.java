package io.tallyhouse.gateway;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tallyhouse.catalog.home.Tenant;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.CredentialIssuer;
import io.tallyhouse.model.store.CredentialIssuer.Access;
import io.tallyhouse.model.store.StorageCredentials;
import java.net.URI;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Vends S3 credentials in Iceberg's forms.
 *
 * @param endpoint the S3 front that this node sends its clients to
 */
public record StorageAccess(CredentialIssuer issuer, URI endpoint) {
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

    /** The table must already allow writes until then: see {@code Commits.allowWrites} and {@code Pins.hold}. */
    public Grant readWrite(Tenant tenant, TableId table, Instant expiresAt) {
        Map<String, String> config = config(issuer.issue(table, Access.READ_WRITE, expiresAt));
        // By UUID, so that an engine's refresh still works after a rename or drop.
        config.put("client.refresh-credentials-endpoint", "v1/" + tenant.name() + "/tables/" + table + "/credentials");
        return new Grant(table, config);
    }

    public Grant readOnly(TableId table, Instant expiresAt) {
        return new Grant(table, config(issuer.issue(table, Access.READ, expiresAt)));
    }

    private Map<String, String> config(StorageCredentials credentials) {
        Map<String, String> config = new LinkedHashMap<>();
        config.put("s3.access-key-id", credentials.accessKeyId());
        config.put("s3.secret-access-key", credentials.secretAccessKey());
        config.put("s3.session-token", credentials.sessionToken());
        config.put(
                "s3.session-token-expires-at-ms",
                Long.toString(credentials.expiresAt().toEpochMilli()));
        config.put("s3.endpoint", endpoint.toString());
        config.put("s3.path-style-access", "true");
        // Java reads the first and PyIceberg the second. Without one, each would ask AWS.
        config.put("client.region", StorageCredentials.REGION);
        config.put("s3.region", StorageCredentials.REGION);
        return config;
    }
}
