package io.tallyhouse.catalog.client.review;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.Doubts;
import io.tallyhouse.catalog.client.names.NameRepairs;
import io.tallyhouse.catalog.client.review.ReviewProgress.Step;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Registration;
import io.tallyhouse.catalog.protocol.home.Suspension;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the shards agree again after some were rebuilt or restored from older copies: the registry with the tenants' homes, and the
 * names and retention with the tables. It walks the whole catalog in the background, on the registry's leader, and is safe to repeat.
 * A deletion that any of a tenant's rows records is finished, and nothing else is deleted.
 */
public record Review(
        Tenants tenants,
        NameRepairs names,
        Supplier<List<Integer>> clusterShards,
        Doubts doubts,
        Consumer<TenantAccount> recount,
        ReviewProgress progress) {
    private static final Logger LOG = LoggerFactory.getLogger(Review.class);

    public Review(
            Tenants tenants,
            NameRepairs names,
            Supplier<List<Integer>> clusterShards,
            Doubts doubts,
            Consumer<TenantAccount> recount) {
        this(tenants, names, clusterShards, doubts, recount, new ReviewProgress());
    }

    public void runIfWanted() {
        try {
            doubts.askForReviewOnce();
            long wanted = wantedOfThisNode();
            progress.turnTo(wanted);
            if (wanted != 0) {
                run();
                shards().propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setFinishReview(wanted));
                LOG.info("The names of all tenants and tables have been reviewed");
            }
        } catch (RequestException failure) {
            LOG.debug("the review of names must wait: {}", failure.getMessage());
        } catch (RuntimeException bug) {
            LOG.error("the review of names failed", bug);
        }
    }

    /** Zero if no review is wanted, or another node leads the registry. */
    private long wantedOfThisNode() {
        return shards().groups().ledHere().contains(HomeShards.REGISTRY)
                ? shards().query(HomeShards.REGISTRY, HomeQuery.newBuilder().setReviewWanted(true))
                        .getReviewWanted()
                : 0;
    }

    private void run() {
        Map<Integer, Registration> registered = registrations();
        Map<Integer, TenantAccount> live = new HashMap<>();
        Set<Integer> deleted = new HashSet<>();
        List<Registration> atHome = new ArrayList<>();
        for (int shard : clusterShards.get()) {
            for (HomeReply home = accountAfter(shard, 0);
                    home.hasAccount();
                    home = accountAfter(shard, home.getTenant())) {
                Registration registration = registered.remove(home.getTenant());
                if (!home.getAccount().getDeleted()) {
                    TenantAccount tenant = new TenantAccount(
                            home.getTenant(), home.getAccount().getName(), shard);
                    live.put(tenant.id(), tenant);
                    // Under a second name, deleting either would delete both.
                    String name = registration == null ? tenant.name() : registration.getName();
                    // One that needs nothing is left alone, since it may be deleted meanwhile.
                    if (registration == null
                            || !registration.getSuspension().equals(suspension(tenant.homeShard(), tenant.id()))) {
                        atHome.add(registration(tenant, name, home.getAccount().getGeneration()));
                    }
                } else {
                    deleted.add(home.getTenant());
                    if (registration != null && registration.getState() != Registration.State.DELETING) {
                        unlessDeleted(() -> tenants.delete(registration));
                    }
                }
            }
        }
        int highest = Sets.union(live.keySet(), deleted).stream().reduce(0, Math::max);
        shards().propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setPassTenantId(highest));
        // After the deletions, which may free their names.
        atHome.forEach(this::reinstate);
        for (Registration homeless : registered.values()) {
            if (homeless.getState() == Registration.State.ACTIVE) {
                TenantAccount tenant = tenants.reopen(homeless);
                live.put(tenant.id(), tenant);
                reinstate(registration(tenant, tenant.name(), 0));
            }
        }
        forEachOnce(live, Step.RELEASE_STRAYS, tenant -> names.releaseStrays(tenant, List.of()));
        clusterShards.get().forEach(shard -> reviewTables(shard, live, deleted));
        // After the tables, which may add to a tenant's shards.
        forEachOnce(live, Step.SPREAD_RETENTION, tenants::spreadRetention);
        forEachOnce(live, Step.RECOUNT_SIZE, recount);
    }

    private void forEachOnce(Map<Integer, TenantAccount> live, Step step, Consumer<TenantAccount> repair) {
        live.values().forEach(tenant -> progress.once(step, tenant, () -> unlessDeleted(() -> repair.accept(tenant))));
    }

    private void reviewTables(int shard, Map<Integer, TenantAccount> live, Set<Integer> deleted) {
        TableLifecycle lifecycle = names.lifecycle();
        for (List<TableId> page = lifecycle.tables(shard, progress.lastTable(shard));
                !page.isEmpty();
                page = lifecycle.tables(shard, progress.lastTable(shard))) {
            page.stream()
                    .map(TableId::tenant)
                    .distinct()
                    .filter(deleted::contains)
                    .forEach(tenant -> lifecycle.deleteTenant(shard, tenant));
            page.stream()
                    .filter(table -> live.containsKey(table.tenant()))
                    .gather(Gatherers.mapConcurrent(NameRepairs.AT_ONCE, table -> {
                        unlessDeleted(() -> names.listUnderItsName(requireNonNull(live.get(table.tenant())), table));
                        return table;
                    }))
                    .forEach(_ -> {});
            progress.reached(shard, page.getLast());
        }
    }

    private static Registration registration(TenantAccount tenant, String name, long generation) {
        return Registration.newBuilder()
                .setName(name)
                .setTenant(tenant.id())
                .setHomeShard(tenant.homeShard())
                .setState(Registration.State.ACTIVE)
                .setGeneration(generation)
                .build();
    }

    /** A deletion closes the account before it frees the name, so the second look sees any that this has undone. */
    private void reinstate(Registration atHome) {
        if (tenants.isDeleted(atHome.getHomeShard(), atHome.getTenant())) {
            return;
        }
        Suspension suspension = suspension(atHome.getHomeShard(), atHome.getTenant());
        Registration reinstated = shards().propose(
                        HomeShards.REGISTRY,
                        HomeCommand.newBuilder().setReinstate(atHome.toBuilder().setSuspension(suspension)))
                .getRegistrations(0);
        if (tenants.isDeleted(atHome.getHomeShard(), atHome.getTenant())) {
            unlessDeleted(() -> tenants.delete(reinstated));
        }
    }

    private Suspension suspension(int homeShard, int tenant) {
        return tenants.keyring(homeShard, tenant).getSuspension();
    }

    private Map<Integer, Registration> registrations() {
        Map<Integer, Registration> byId = new HashMap<>();
        Optional<String> after = Optional.of("");
        while (after.isPresent()) {
            Page<Registration> page = tenants.registrations(after.get(), Page.MAX_ITEMS, Function.identity());
            page.items().forEach(registration -> byId.put(registration.getTenant(), registration));
            after = page.resumeAfter();
        }
        return byId;
    }

    private HomeReply accountAfter(int shard, int tenant) {
        return shards().query(shard, HomeQuery.newBuilder().setAccountAfter(tenant));
    }

    /** A tenant may be deleted while the review runs. */
    private static void unlessDeleted(Runnable repair) {
        try {
            repair.run();
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.FORBIDDEN && refusal.failure() != Failure.NOT_FOUND) {
                throw refusal;
            }
        }
    }

    private HomeShards shards() {
        return names.shards();
    }
}
