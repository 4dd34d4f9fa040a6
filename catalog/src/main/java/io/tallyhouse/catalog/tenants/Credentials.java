package io.tallyhouse.catalog.tenants;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.home.HomeShards;
import io.tallyhouse.catalog.home.proto.CredentialChange;
import io.tallyhouse.catalog.home.proto.CredentialRow;
import io.tallyhouse.catalog.home.proto.HomeCommand;
import io.tallyhouse.catalog.home.proto.HomeQuery;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.catalog.names.NameRules;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.RequestKey;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A tenant's credentials, from any node. Only the hash of each secret is kept. */
public final class Credentials {
    public static final Duration LONGEST_OVERLAP = Duration.ofDays(7);
    private static final int SEED_BYTES = 32;

    /** @param previousEndsAtMs when the secret from before the last rotation ends, unless it has */
    public record Credential(
            String name, TenantRole role, Grants grants, long secretMadeAtMs, OptionalLong previousEndsAtMs) {}

    /** The one time that a secret is shown. */
    public record Issued(Credential credential, String secret) {
        @Override
        public String toString() {
            return "Issued[" + credential + "]";
        }
    }

    private final HomeShards shards;
    private final RandomGenerator random;

    public Credentials(HomeShards shards, RandomGenerator random) {
        this.shards = shards;
        this.random = random;
    }

    public List<Credential> list(TenantAccount tenant) {
        return shards.query(tenant, HomeQuery.newBuilder().setKeyring(true)).getKeyring().getCredentialsList().stream()
                .map(Credentials::describe)
                .sorted(Comparator.comparing(Credential::name))
                .toList();
    }

    /** @param secrets turns a random seed into a secret, the same on every node */
    public Issued create(
            TenantAccount tenant,
            String name,
            TenantRole role,
            Grants grants,
            Function<byte[], String> secrets,
            Optional<RequestKey> key) {
        grants.requireWithin(role);
        grants.requirePlainNames();
        CredentialChange.Builder change = named(name).setRole(role.key()).addAllGrants(grants.texts());
        return issue(
                tenant,
                command(tenant, key, "create", change).setCreateCredential(withSecret(change, secrets)),
                secrets);
    }

    /** @param overlap how much longer the present secret, and all that was issued for it, goes on working */
    public Issued rotate(
            TenantAccount tenant,
            String name,
            Duration overlap,
            Function<byte[], String> secrets,
            Optional<RequestKey> key) {
        if (overlap.compareTo(LONGEST_OVERLAP) > 0) {
            throw Failure.INVALID.because("an overlap is at most " + LONGEST_OVERLAP.toSeconds() + " seconds");
        }
        CredentialChange.Builder change = named(name).setOverlapMs(overlap.toMillis());
        return issue(
                tenant,
                command(tenant, key, "rotate", change).setRotateCredential(withSecret(change, secrets)),
                secrets);
    }

    public void revoke(TenantAccount tenant, String name, Optional<RequestKey> key) {
        shards.propose(
                tenant.homeShard(), command(tenant, key, "revoke", named(name)).setRevokeCredential(named(name)));
    }

    /** Every secret is made of 256 random bits, so a slow hash would add nothing. */
    static ByteString hash(String secret) {
        return ByteString.copyFrom(Hashing.sha256().hashString(secret, UTF_8).asBytes());
    }

    private static CredentialChange.Builder named(String name) {
        NameRules.checkShortName("a credential's", name);
        return CredentialChange.newBuilder().setName(name);
    }

    /** The actor is part of the request, so another who guesses its key is not shown the secret. */
    private static HomeCommand.Builder command(
            TenantAccount tenant, Optional<RequestKey> key, String verb, CredentialChange.Builder change) {
        return HomeShards.command(
                tenant, key, verb + " credential by " + Actor.current().name(), change.build());
    }

    private CredentialChange.Builder withSecret(CredentialChange.Builder change, Function<byte[], String> secrets) {
        byte[] seed = new byte[SEED_BYTES];
        random.nextBytes(seed);
        return change.setSecretSeed(ByteString.copyFrom(seed)).setSecretSha256(hash(secrets.apply(seed)));
    }

    private Issued issue(TenantAccount tenant, HomeCommand.Builder command, Function<byte[], String> secrets) {
        HomeReply reply = shards.propose(tenant.homeShard(), command);
        return new Issued(
                describe(reply.getCredential()),
                secrets.apply(reply.getSecretSeed().toByteArray()));
    }

    private static Credential describe(CredentialRow row) {
        return new Credential(
                row.getName(),
                TenantRole.named(row.getRole()),
                Grants.parse(row.getGrantsList()),
                row.getSecret().getMadeAtMs(),
                row.hasPrevious() ? OptionalLong.of(row.getPrevious().getEndsAtMs()) : OptionalLong.empty());
    }
}
