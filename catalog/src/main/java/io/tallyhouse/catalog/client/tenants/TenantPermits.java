package io.tallyhouse.catalog.client.tenants;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.HomeSettings;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.catalog.protocol.home.ProviderTrust;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.Permit;
import io.tallyhouse.model.access.Permits;
import io.tallyhouse.model.access.SecretId;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** This node's leases on tenants' keyrings, which all of its ports share. */
public final class TenantPermits implements Permits {
    private static final int MAX_CHANGED_TENANTS = 10_000;

    /** A lost tenant's id can be issued again, to a tenant with another home. */
    private record Address(int tenant, int homeShard) {}

    private final Tenants tenants;
    private final KeyringMemory memory;
    private final Duration trust;
    private final InstantSource clock;
    private final LongSupplier nanoTime;

    /** A lease lasts as long as one of its permits is kept, so the ports' own caches bound them. */
    private final Cache<Address, KeyringLease> leases =
            Caffeine.newBuilder().weakValues().build();

    /** Those that know of a change made here, which pinned reads must heed even if nobody has a permit meanwhile. */
    private final Cache<Address, KeyringLease> changed =
            Caffeine.newBuilder().maximumSize(MAX_CHANGED_TENANTS).build();

    private volatile Consumer<TenantAccount> tellPeers = _ -> {};
    private volatile IntFunction<List<Keyring>> askPeers = _ -> List.of();

    public TenantPermits(
            Tenants tenants, KeyringMemory memory, Settings settings, InstantSource clock, LongSupplier nanoTime) {
        this.trust = settings.get(HomeSettings.ACCESS_LEASE);
        this.tenants = tenants;
        this.memory = memory;
        this.clock = clock;
        this.nanoTime = nanoTime;
    }

    private record LeasedPermit(KeyringLease lease, long serial) implements Permit {
        @Override
        public void screen() {
            lease.screen(serial);
        }

        @Override
        public boolean isConfirmed() {
            return lease.isConfirmed(serial);
        }

        @Override
        public void confirm() {
            lease.confirm(serial);
        }

        @Override
        public void confirmForPin() {
            lease.confirmForPin(serial);
        }
    }

    @Override
    public Permit of(SecretId secret) {
        return new LeasedPermit(lease(secret.tenant(), secret.homeShard()), secret.serial());
    }

    /** A node that refuses a sign-in first learns why, so that it serves none of that secret's pins in an outage. */
    public Optional<Client> signIn(String clientId, String secret) {
        return tenants.authenticate(clientId, secret, this::catchUp);
    }

    /** The same for one who brings a provider's token. */
    public Optional<Client> signInPerson(String clientId, Function<ProviderTrust, Optional<Trusts.Person>> verifier) {
        return tenants.authenticatePerson(clientId, verifier, this::catchUp);
    }

    /**
     * The same for the exchange of a token, which a pin needs in order to outlast an outage of the home shard. The new
     * token can do no more than the old one, since each use of either is checked against the keyring.
     */
    public boolean maySignInAgain(Client client) {
        try {
            return tenants.isCurrent(client, this::catchUp);
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.UNAVAILABLE) {
                throw refusal;
            }
            of(client.secretId()).confirmForPin();
            return true;
        }
    }

    private void catchUp(TenantAccount tenant) {
        lease(tenant.id(), tenant.homeShard()).catchUp();
    }

    /** The peers should {@link #hearOfChange}, or in an outage one that the tenant has not called would serve an ended secret's pins. */
    public void announceChangesTo(Consumer<TenantAccount> peers) {
        tellPeers = peers;
    }

    /** They answer with what they {@link #recall}, which a node that missed a change needs in an outage. */
    public void askInOutages(IntFunction<List<Keyring>> peers) {
        askPeers = peers;
    }

    /** It has no hashes of secrets. */
    public Keyring recall(int tenant) {
        return memory.recall(tenant);
    }

    /** Does not wait. */
    public void hearOfChange(int tenant, int homeShard) {
        // If the home is already out of reach, this node is as one that missed the message.
        var _ = CompletableFuture.runAsync(lease(tenant, homeShard)::catchUp, Thread::startVirtualThread);
    }

    /** Call it regularly. A suspension stops pinned reads in an outage, so its end must be heard of before one. */
    public void recheckSuspensions() {
        for (int tenant : memory.tenants()) {
            Keyring kept = memory.recall(tenant);
            if (kept.getSuspension().getSuspended() && kept.getHomeShard() > 0) {
                lease(tenant, kept.getHomeShard()).renew();
            }
        }
    }

    private KeyringLease lease(int tenant, int homeShard) {
        return leases.get(
                new Address(tenant, homeShard),
                _ -> new KeyringLease(
                        () -> tenants.keyring(homeShard, tenant),
                        () -> askPeers.apply(tenant),
                        memory.recall(tenant),
                        news -> memory.keep(
                                tenant, news.toBuilder().setHomeShard(homeShard).build()),
                        trust,
                        clock,
                        nanoTime));
    }

    /**
     * Makes a change to a tenant's access, which this node then follows at once, even if its outcome is unknown. One
     * that fails may have met an outage, so it spares the pinned reads of the secrets that it cannot have ended.
     */
    public <T> T changing(TenantAccount tenant, Reach reach, Supplier<T> change) {
        Reach doubted = reach;
        try {
            T result = change.get();
            doubted = Reach.TENANT;
            return result;
        } catch (RequestException refusal) {
            if (refusal.failure() == Failure.UNAVAILABLE) {
                doubted = Reach.NOTHING;
            }
            throw refusal;
        } finally {
            KeyringLease lease = lease(tenant.id(), tenant.homeShard());
            changed.put(new Address(tenant.id(), tenant.homeShard()), lease);
            lease.distrust(doubted);
            tellPeers.accept(tenant);
        }
    }
}
