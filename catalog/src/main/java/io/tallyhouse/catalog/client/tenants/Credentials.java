package io.tallyhouse.catalog.client.tenants;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.protocol.Actor;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.CredentialChange;
import io.tallyhouse.catalog.protocol.home.CredentialRow;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.ProviderTrust;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.upgrade.Change;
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
            String name,
            TenantRole role,
            Grants grants,
            long secretMadeAtMs,
            OptionalLong previousEndsAtMs,
            long expiresAtMs,
            Optional<ProviderTrust> trust) {}

    /** Whatever is absent stays as it is. An expiry of zero means never. */
    public record Alteration(Optional<TenantRole> role, Optional<Grants> grants, OptionalLong expiresAtMs) {}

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
        return create(tenant, name, role, grants, 0, secrets, key);
    }

    /** @param expiresAtMs zero for never */
    public Issued create(
            TenantAccount tenant,
            String name,
            TenantRole role,
            Grants grants,
            long expiresAtMs,
            Function<byte[], String> secrets,
            Optional<RequestKey> key) {
        grants.requireWithin(role);
        grants.requirePlainNames();
        CredentialChange.Builder change = named(name).setRole(role.key()).addAllGrants(grants.texts());
        if (expiresAtMs != 0) {
            shards.groups().require(Change.CREDENTIAL_TERMS);
            change.setExpiresAtMs(expiresAtMs);
        }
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

    public Credential alter(TenantAccount tenant, String name, Alteration alteration, Optional<RequestKey> key) {
        shards.groups().require(Change.CREDENTIAL_TERMS);
        CredentialChange.Builder change = named(name);
        alteration.role().ifPresent(role -> change.setRole(role.key()));
        alteration.grants().ifPresent(Grants::requirePlainNames);
        alteration.grants().ifPresent(grants -> change.setReplacesGrants(true).addAllGrants(grants.texts()));
        alteration.expiresAtMs().ifPresent(change::setExpiresAtMs);
        return describe(shards.propose(
                        tenant.homeShard(),
                        command(tenant, key, "alter", change).setAlterCredential(change))
                .getCredential());
    }

    /** Creates or replaces a trust. Replacing one ends all sign-ins through it. */
    public Credential trust(TenantAccount tenant, String name, ProviderTrust trust, Optional<RequestKey> key) {
        shards.groups().require(Change.TRUSTS);
        if (name.equals(Client.FIRST)) {
            throw Failure.INVALID.because(
                    "the name %s is kept for the secret that the operator can set".formatted(name));
        }
        // All of its grants together, so that they fit any person's token, and keep their names' meanings.
        Grants all = Trusts.grants(trust.getGroupsList());
        all.requirePlainNames();
        CredentialChange.Builder change = named(name)
                .setRole(Trusts.role(trust.getGroupsList()).key())
                .addAllGrants(all.texts())
                .setTrust(trust);
        return describe(shards.propose(
                        tenant.homeShard(),
                        command(tenant, key, "trust", change).setCreateCredential(change))
                .getCredential());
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
                row.hasPrevious() ? OptionalLong.of(row.getPrevious().getEndsAtMs()) : OptionalLong.empty(),
                row.getExpiresAtMs(),
                Optional.of(row.getTrust()).filter(_ -> row.hasTrust()));
    }
}
