package io.tallyhouse.tests.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.gateway.auth.Tokens;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.CredentialIssuer;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.store.StorageCredentials;
import io.tallyhouse.s3.auth.SignedCredentials;
import io.tallyhouse.server.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Map;

/** Tokens and storage credentials that must be refused. It holds the test cluster's secret, to sign expired ones. */
record Forgery(ClusterSecret secret) {
    private static final ClusterSecret OTHER_CLUSTER = new ClusterSecret("the secret of some other cluster entirely");
    private static final Duration HOUR = Duration.ofHours(1);

    static Forgery on(TestCluster cluster) throws IOException {
        return new Forgery(NodeConfig.read(cluster.directory().resolve("node1.properties"))
                .secret()
                .within(cluster.nodes().getFirst().clusterId()));
    }

    /** Signed here and valid, which shows that the expired one fails for its age alone. */
    String validToken(FurnishedTenant owner) {
        return sign(secret, owner, Instant.now());
    }

    Map<String, String> tokens(FurnishedTenant owner, FurnishedTenant intruder) {
        String[] own = owner.token(TenantRole.ADMIN).split("\\.");
        String[] reader = owner.token(TenantRole.READ).split("\\.");
        String[] other = intruder.token(TenantRole.ADMIN).split("\\.");
        String revoked = owner.signIn("revoked", TenantRole.ADMIN).token();
        owner.revoke("revoked");
        return Map.of(
                "empty",
                "",
                "revoked",
                revoked,
                "expired",
                sign(secret, owner, Instant.now().minus(HOUR).minusSeconds(5)),
                "of another cluster",
                sign(OTHER_CLUSTER, owner, Instant.now()),
                "with another tenant's signature",
                own[0] + "." + own[1] + "." + other[2],
                "with a higher role",
                reader[0] + "." + encode(decode(reader[1]).replace("\"role\":\"read", "\"role\":\"admin")) + "."
                        + reader[2],
                "unsigned",
                encode("{\"alg\":\"none\"}") + "." + own[1] + ".",
                "with a stray character",
                String.join(".", own) + "=");
    }

    Map<String, StorageKeys> keys(FurnishedTenant owner, FurnishedTenant intruder) {
        StorageKeys own = owner.table.storage().keys();
        StorageCredentials other = intruder.table.storage().keys().credentials();
        StorageKeys revoked = owner.signIn("revoked-keys", TenantRole.WRITE)
                .table(owner.table.name())
                .storage()
                .keys();
        owner.revoke("revoked-keys");
        StorageCredentials real = own.credentials();
        return Map.of(
                "revoked", revoked,
                "expired", signKeys(secret, owner, Instant.now().minusSeconds(5)),
                "of another cluster",
                        signKeys(OTHER_CLUSTER, owner, Instant.now().plus(HOUR)),
                "with another tenant's secret",
                        with(
                                own,
                                new StorageCredentials(
                                        real.accessKeyId(),
                                        other.secretAccessKey(),
                                        real.sessionToken(),
                                        real.expiresAt())),
                "with another tenant's key id",
                        with(
                                own,
                                new StorageCredentials(
                                        other.accessKeyId(),
                                        other.secretAccessKey(),
                                        real.sessionToken(),
                                        real.expiresAt())));
    }

    StorageKeys validKeys(FurnishedTenant owner) {
        return signKeys(secret, owner, Instant.now().plus(HOUR));
    }

    private StorageKeys signKeys(ClusterSecret signer, FurnishedTenant owner, Instant expiresAt) {
        TableId table = TableId.fromUuid(owner.table.uuid()).orElseThrow();
        return with(
                owner.table.storage().keys(),
                new SignedCredentials(signer)
                        .issue(client(owner).secretId(), table, CredentialIssuer.Access.READ_WRITE, expiresAt));
    }

    private static StorageKeys with(StorageKeys keys, StorageCredentials credentials) {
        return new StorageKeys(credentials, keys.region(), keys.endpoints());
    }

    private String sign(ClusterSecret signer, FurnishedTenant owner, Instant at) {
        return new Tokens(signer, HOUR, _ -> null, InstantSource.fixed(at)).issue(client(owner));
    }

    private Client client(FurnishedTenant owner) {
        return new Tokens(secret, HOUR, _ -> null, InstantSource.system())
                .verify(owner.token(TenantRole.ADMIN))
                .orElseThrow()
                .client();
    }

    private static String decode(String part) {
        return new String(Base64.getUrlDecoder().decode(part), UTF_8);
    }

    private static String encode(String text) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
    }
}
