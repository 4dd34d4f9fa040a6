package io.tallyhouse.catalog.client.tenants;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.Doubts;
import io.tallyhouse.catalog.client.names.NameChanges;
import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.Keyrings;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.TenantRefusals;
import io.tallyhouse.catalog.protocol.home.Account;
import io.tallyhouse.catalog.protocol.home.Enrolment;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.catalog.protocol.home.ProviderTrust;
import io.tallyhouse.catalog.protocol.home.Registration;
import io.tallyhouse.catalog.protocol.home.Suspension;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.Retention;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Tenants and their secrets, from any node. */
public final class Tenants {
    /** @param state {@code creating}, {@code active}, {@code suspended} or {@code deleting} */
    public record Status(String name, String state) {}

    private final HomeShards shards;
    private final TenantChores chores;
    private final ShardCount shardCount;
    private final RandomGenerator random;
    private final Doubts doubts;
    private final OperatorLimits.InForce limits;

    public Tenants(
            TenantChores chores,
            ShardCount shardCount,
            RandomGenerator random,
            Doubts doubts,
            OperatorLimits.InForce limits) {
        this.limits = limits;
        this.doubts = doubts;
        this.shards = chores.shards();
        this.chores = chores;
        this.shardCount = shardCount;
        this.random = random;
    }

    /** Only the secret's hash is kept. A resend with the same secret gets the first answer while that holds. */
    public Client create(String name, String secret, Optional<RequestKey> key) {
        NameRules.checkShortName("a tenant's", name);
        List<Integer> homes = shardCount.knownShards();
        if (homes.isEmpty()) {
            throw Failure.UNAVAILABLE.because("the cluster has no shards yet");
        }
        Registration.Builder wanted = Registration.newBuilder()
                .setName(name)
                .setHomeShard(homes.get(random.nextInt(homes.size())))
                .setSecretSha256(Credentials.hash(secret));
        doubts.requireFreshTenantIds();
        return enrol(toRegistry(settingSecret(wanted, key).setRegister(wanted)));
    }

    public Client create(String name, String secret) {
        return create(name, secret, Optional.empty());
    }

    public Client replaceSecret(String name, String secret) {
        return replaceSecret(name, secret, Optional.empty());
    }

    /** Sets the secret of the first credential, with no overlap. */
    public Client replaceSecret(String name, String secret, Optional<RequestKey> key) {
        Registration.Builder wanted = Registration.newBuilder()
                .setName(name)
                .setSecretSha256(Credentials.hash(secret))
                .setGeneration(atHome(name).getAccount().getGeneration());
        return enrol(toRegistry(settingSecret(wanted, key).setReplaceSecret(wanted)));
    }

    /** The same answer for an unknown client as for a wrong secret. */
    public Optional<Client> authenticate(String clientId, String secret) {
        return authenticate(clientId, secret, _ -> {});
    }

    /** @param beforeRefusal is not called for a tenant that never was, since anyone can make up a client id */
    Optional<Client> authenticate(String clientId, String secret, Consumer<TenantAccount> beforeRefusal) {
        return authenticate(
                clientId,
                (tenant, keyring, name) -> holder(tenant, keyring, name, Credentials.hash(secret)),
                beforeRefusal);
    }

    /** @param verifier is asked only if the client id is a trust's */
    Optional<Client> authenticatePerson(
            String clientId,
            Function<ProviderTrust, Optional<Trusts.Person>> verifier,
            Consumer<TenantAccount> beforeRefusal) {
        return authenticate(
                clientId,
                (tenant, keyring, name) -> keyring.getCredentialsList().stream()
                        .filter(row -> row.getName().equals(name) && row.hasTrust())
                        .findAny()
                        .flatMap(row ->
                                verifier.apply(row.getTrust()).flatMap(person -> Trusts.client(tenant, row, person))),
                beforeRefusal);
    }

    private interface Proof {
        Optional<Client> check(TenantAccount tenant, Keyring keyring, String credential);
    }

    private Optional<Client> authenticate(String clientId, Proof proof, Consumer<TenantAccount> beforeRefusal) {
        return Client.address(clientId)
                .filter(address -> isShard(address.homeShard()))
                .flatMap(address -> {
                    HomeReply found = describe(address.homeShard(), address.tenant());
                    TenantAccount tenant = new TenantAccount(
                            address.tenant(), found.getAccount().getName(), address.homeShard());
                    Optional<Client> client = proof.check(tenant, found.getKeyring(), address.credential());
                    return found.hasAccount()
                            ? admit(client, found.getKeyring(), () -> beforeRefusal.accept(tenant))
                            : Optional.empty();
                });
    }

    /** False once the secret has ended or the tenant has been deleted. It asks the home shard, unlike a permit. */
    public boolean isCurrent(Client client, Consumer<TenantAccount> beforeRefusal) {
        Keyring keyring = keyring(client.tenant().homeShard(), client.tenant().id());
        boolean current = Keyrings.serials(keyring).anyMatch(serial -> serial == client.secretSerial());
        return admit(Optional.of(client).filter(_ -> current), keyring, () -> beforeRefusal.accept(client.tenant()))
                .isPresent();
    }

    private static Optional<Client> admit(Optional<Client> holder, Keyring keyring, Runnable beforeRefusal) {
        if (holder.isEmpty()) {
            beforeRefusal.run();
        } else if (keyring.getSuspension().getSuspended()) {
            beforeRefusal.run();
            throw TenantRefusals.suspended();
        }
        return holder;
    }

    /** A suspended tenant keeps all that it has, and none of its credentials works. */
    public Status setSuspended(String name, boolean suspended, Optional<RequestKey> key) {
        Registration wanted = Registration.newBuilder()
                .setName(name)
                .setSuspension(Suspension.newBuilder().setSuspended(suspended))
                .build();
        Suspension atHome = atHome(name).getKeyring().getSuspension();
        Registration.Builder passingHome = wanted.toBuilder();
        passingHome
                .getSuspensionBuilder()
                .setRebuild(atHome.getRebuild())
                .setVersion(atHome.getVersion() + (atHome.getSuspended() == suspended ? 0 : 1));
        Registration tenant =
                toRegistry(HomeShards.keyed(key, "suspend", wanted).setSuspend(passingHome));
        finishing(() -> chores.spreadSuspension(tenant));
        return status(tenant);
    }

    /** {@code NOT_FOUND} once a deletion is complete. */
    public Status status(String name) {
        return status(registration(name));
    }

    public TenantAccount named(String name) {
        return tenant(registration(name));
    }

    /** All copies of a keyed request mean the tenant that the first one found, or none if it found none. */
    public TenantAccount meant(String name, Optional<RequestKey> key) {
        return tenant(registration(name, key));
    }

    /** Views count too. */
    public long tableCount(TenantAccount tenant) {
        return account(tenant).getNamedTables();
    }

    Account account(TenantAccount tenant) {
        return describe(tenant.homeShard(), tenant.id()).getAccount();
    }

    public Page<Status> list(String after, int limit) {
        return registrations(after, limit, Tenants::status);
    }

    public Page<TenantAccount> listWithIds(String after, int limit) {
        return registrations(after, limit, Tenants::tenant);
    }

    public <T> Page<T> registrations(String after, int limit, Function<Registration, T> view) {
        HomeReply listed = shards.query(
                HomeShards.REGISTRY,
                HomeQuery.newBuilder()
                        .setRegistrations(Listing.newBuilder().setAfter(after).setLimit(limit)));
        return HomeShards.page(listed.getRegistrationsList().stream().map(view).toList(), listed);
    }

    public Retention retention(String name) {
        Registration tenant = registration(name);
        return chores.account(tenant.getHomeShard(), tenant.getTenant()).getRetention();
    }

    /** Sets the default for all of the tenant's tables. A negative value leaves that limit as it is. */
    public void setRetention(String name, Retention retention, Optional<RequestKey> key) {
        Registration tenant = TenantRefusals.notDeleting(registration(name, key));
        shards.propose(
                tenant.getHomeShard(),
                HomeShards.command(tenant(tenant), key, "set retention", retention)
                        .setSetRetention(retention));
        finishing(() -> chores.imposeRetention(tenant.getHomeShard(), tenant.getTenant()));
    }

    /** On return every shard refuses the tenant. Removing what it had goes on in the background. */
    public void delete(String name, Optional<RequestKey> key) {
        delete(HomeShards.keyed(
                        key, "delete", Registration.newBuilder().setName(name).build())
                .setStartDeletion(name));
    }

    /** {@code NOT_FOUND} if it is gone, or another tenant has its name by now. */
    public void delete(Registration tenant) {
        delete(HomeCommand.newBuilder().setTenant(tenant.getTenant()).setStartDeletion(tenant.getName()));
    }

    private void delete(HomeCommand.Builder start) {
        Registration tenant = toRegistry(start);
        finishing(() -> chores.advanceDeletion(tenant, 1));
    }

    public boolean isDeleted(int homeShard, int tenant) {
        return chores.account(homeShard, tenant).getDeleted();
    }

    public void spreadRetention(TenantAccount tenant) {
        chores.spreadRetention(tenant.homeShard(), tenant.id());
    }

    public Keyring keyring(int homeShard, int tenant) {
        return describe(homeShard, tenant).getKeyring();
    }

    /** A tenant's home may be newer than this node's map, so that alone cannot call it absent. */
    private boolean isShard(int shard) {
        return shard > 0 && (shard <= shardCount.known() || shard <= Futures.await(shardCount.latest()));
    }

    /** Every such read also brings this node up to date with the tenant's limits. */
    private HomeReply describe(int homeShard, int tenant) {
        HomeReply found =
                shards.query(homeShard, HomeQuery.newBuilder().setTenant(tenant).setKeyring(true));
        found.getLimitsList().forEach(limits::follow);
        return found;
    }

    private static Optional<Client> holder(TenantAccount tenant, Keyring keyring, String name, ByteString sha256) {
        return keyring.getCredentialsList().stream()
                .filter(credential -> credential.getName().equals(name))
                .flatMap(credential -> Keyrings.secrets(credential)
                        .filter(secret ->
                                MessageDigest.isEqual(secret.getSha256().toByteArray(), sha256.toByteArray()))
                        .map(secret -> new Client(
                                tenant,
                                name,
                                TenantRole.named(credential.getRole()),
                                Grants.parse(credential.getGrantsList()),
                                secret.getSerial(),
                                credential.getFirstSerial())))
                .findFirst();
    }

    /** The secret's hash serves as the request's key, so that a resend undoes no later replacement or deletion. */
    private static HomeCommand.Builder settingSecret(Registration.Builder wanted, Optional<RequestKey> key) {
        String hash = HexFormat.of().formatHex(wanted.getSecretSha256().toByteArray());
        String dated = KeyLifetimes.derived(
                wanted.getName() + " " + hash, key.map(RequestKey::getKey).orElse(""));
        return HomeCommand.newBuilder().setKey(RequestKey.newBuilder().setKey(dated));
    }

    /** Opens an account that its home has lost. The suspension goes first, so that the secret does not work meanwhile. */
    public TenantAccount reopen(Registration homeless) {
        chores.spreadSuspension(homeless);
        return enrol(homeless, true).tenant();
    }

    private Client enrol(Registration registered) {
        return enrol(registered, false);
    }

    private Client enrol(Registration registered, boolean wasLost) {
        Enrolment.Builder enrolment = Enrolment.newBuilder()
                .setWasLost(wasLost)
                .setRegistration(registered)
                .setFirstSerial(random.nextLong(TableId.MAX_SERIAL / 2));
        HomeReply installed = finishingWith(() -> shards.propose(
                registered.getHomeShard(),
                HomeCommand.newBuilder().setTenant(registered.getTenant()).setInstallSecret(enrolment)));
        finishing(() -> toRegistry(HomeCommand.newBuilder().setActivate(registered)));
        return holder(tenant(registered), installed.getKeyring(), Client.FIRST, registered.getSecretSha256())
                .orElseThrow(
                        () -> Failure.CONFLICT.because("the secret that this request set has since been replaced"));
    }

    static void finishing(Runnable rest) {
        finishingWith(() -> {
            rest.run();
            return true;
        });
    }

    /** Runs the rest of a request that has already changed something, and so may no longer claim that it has not. */
    private static <T> T finishingWith(Supplier<T> rest) {
        try {
            return rest.get();
        } catch (RequestException failure) {
            throw failure.failure() == Failure.UNAVAILABLE
                    ? Failure.UNKNOWN.because(
                            "the change is under way; send it again: " + failure.getMessage(), failure)
                    : failure;
        }
    }

    private Registration registration(String name) {
        return shards.query(HomeShards.REGISTRY, HomeQuery.newBuilder().setRegistration(name))
                .getRegistrations(0);
    }

    /** The registry keeps the answer, since a key that is kept in a tenant's home ends with that tenant. */
    private Registration registration(String name, Optional<RequestKey> key) {
        if (key.isEmpty()) {
            return registration(name);
        }
        String given = key.get().getKey();
        String binding = "tenant/%s/%x/%s".formatted(name, key.get().getFingerprint(), given);
        return NameChanges.changingNothing(() -> toRegistry(HomeCommand.newBuilder()
                .setKey(RequestKey.newBuilder().setKey(KeyLifetimes.derived(binding, given)))
                .setBindTenant(name)));
    }

    /**
     * A registry that has gone back in time must pass the versions that the tenant's home has had from it. Empty if
     * there is no such tenant: the registry may still know the request's key.
     */
    private HomeReply atHome(String name) {
        try {
            Registration tenant = registration(name);
            return describe(tenant.getHomeShard(), tenant.getTenant());
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.NOT_FOUND) {
                throw refusal;
            }
            return HomeReply.getDefaultInstance();
        }
    }

    private Registration toRegistry(HomeCommand.Builder command) {
        return shards.propose(HomeShards.REGISTRY, command).getRegistrations(0);
    }

    static TenantAccount tenant(Registration registration) {
        return new TenantAccount(registration.getTenant(), registration.getName(), registration.getHomeShard());
    }

    private static Status status(Registration registration) {
        boolean suspended = registration.getState() == Registration.State.ACTIVE
                && registration.getSuspension().getSuspended();
        return new Status(
                registration.getName(),
                suspended ? "suspended" : registration.getState().name().toLowerCase(Locale.ROOT));
    }
}
