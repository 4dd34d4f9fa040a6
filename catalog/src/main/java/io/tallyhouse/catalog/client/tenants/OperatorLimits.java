package io.tallyhouse.catalog.client.tenants;

import com.google.common.collect.Maps;
import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.NameChanges;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.TenantRefusals;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.LimitChange;
import io.tallyhouse.catalog.protocol.home.TenantLimits;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.RequestKey;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The limits that operators have set, from any node. Nothing polls for them. A node reads a tenant's with each lease on
 * its keyring, and the node that makes a change tells the others, so that they need not wait for their next read.
 */
public final class OperatorLimits {
    /** The limits that a node goes by. It may be given them in any order, since versions tell the newest. It never blocks. */
    public interface InForce {
        /** For a node that enforces nothing. */
        InForce NONE = new InForce() {
            @Override
            public long maxTables(int tenant) {
                return Long.MAX_VALUE;
            }

            @Override
            public void follow(TenantLimits limits) {}

            @Override
            public void spread(TenantLimits limits) {}
        };

        long maxTables(int tenant);

        /** Puts them in force on this node. */
        void follow(TenantLimits limits);

        /** Puts them in force on this node, and tries to on the others. */
        void spread(TenantLimits limits);
    }

    private final HomeShards shards;
    private final Tenants tenants;
    private final InForce inForce;

    /** Nothing puts limits into the registry any more, so one that was found empty stays so until it is rebuilt. */
    private volatile boolean allAreHome;

    public OperatorLimits(HomeShards shards, Tenants tenants, InForce inForce) {
        this.shards = shards;
        this.tenants = tenants;
        this.inForce = inForce;
    }

    /** Zero removes a limit, and those left out stay. Returns all that the tenant then has. */
    public TenantLimits change(String name, TenantLimits changes, Optional<RequestKey> key) {
        // A map's bytes have no fixed order, and the key's fingerprint covers the limits already.
        HomeCommand.Builder keyed = HomeShards.keyed(
                key, "change limits", LimitChange.newBuilder().setName(name).build());
        HomeReply bound = NameChanges.changingNothing(
                () -> shards.propose(HomeShards.REGISTRY, keyed.clone().setBindTenant(name)));
        if (bound.getLimitsCount() > 0) {
            // An earlier release made this change, and the registry has kept its answer.
            return bound.getLimits(0);
        }
        TenantAccount tenant = Tenants.tenant(TenantRefusals.notDeleting(bound.getRegistrations(0)));
        moveHome(tenant, unmoved());
        TenantLimits limits = shards.propose(
                        tenant.homeShard(), keyed.setTenant(tenant.id()).setSetLimits(changes))
                .getLimits(0);
        inForce.spread(limits);
        if (changes.hasPool()) {
            // The answer to a resend may be out of date, so the pool is read again.
            Tenants.finishing(() ->
                    new QueryLedger(shards.groups(), tenant.homeShard()).moveToPool(tenant.id(), of(name).getPool()));
        }
        return limits;
    }

    /** For an operator, since it needs the registry. */
    public TenantLimits of(String name) {
        TenantAccount tenant = tenants.named(name);
        moveHome(tenant, unmoved());
        return tenants.account(tenant).getLimits();
    }

    /** Moves what an earlier release left in the registry. A home that is out of reach holds up no other's tenants. */
    public void moveAllHome() {
        if (allAreHome) {
            return;
        }
        Map<Integer, TenantLimits> unmoved = unmoved();
        allAreHome = unmoved.isEmpty();
        Set<Integer> outOfReach = new HashSet<>();
        for (Optional<String> after = Optional.of(""); after.isPresent() && !unmoved.isEmpty(); ) {
            Page<TenantAccount> page = tenants.listWithIds(after.get(), Page.MAX_ITEMS);
            for (TenantAccount tenant : page.items()) {
                try {
                    if (!outOfReach.contains(tenant.homeShard())) {
                        moveHome(tenant, unmoved);
                    }
                } catch (RequestException leftForTheNextCall) {
                    outOfReach.add(tenant.homeShard());
                }
            }
            after = page.resumeAfter();
        }
    }

    /** The registry may have gone back to a time before the move. */
    public void lookAgain() {
        allAreHome = false;
    }

    private Map<Integer, TenantLimits> unmoved() {
        return Maps.uniqueIndex(
                shards.query(HomeShards.REGISTRY, HomeQuery.newBuilder().setUnmovedLimits(true))
                        .getLimitsList(),
                TenantLimits::getTenant);
    }

    private void moveHome(TenantAccount tenant, Map<Integer, TenantLimits> unmoved) {
        TenantLimits limits = unmoved.get(tenant.id());
        if (limits != null) {
            NameChanges.changingNothing(() -> {
                shards.propose(
                                tenant.homeShard(),
                                HomeCommand.newBuilder().setTenant(tenant.id()).setAdoptLimits(limits))
                        .getLimitsList()
                        .forEach(inForce::spread);
                return shards.propose(
                        HomeShards.REGISTRY, HomeCommand.newBuilder().setForgetLimits(tenant.id()));
            });
        }
    }
}
