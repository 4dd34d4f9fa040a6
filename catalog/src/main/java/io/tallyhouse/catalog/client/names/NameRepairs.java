package io.tallyhouse.catalog.client.names;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.client.shard.TableLifecycle.Naming;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TableHandles;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.catalog.protocol.home.NameChange;
import io.tallyhouse.catalog.protocol.home.NameLookup;
import io.tallyhouse.catalog.protocol.home.NamespaceChange;
import io.tallyhouse.catalog.protocol.home.TableHandle;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableName;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a home shard's names into line with the tables' own shards, which are the truth, after a rebuild has taken
 * one of them back in time. Each repair reserves the name and lets the {@link Settler} judge it, so it is safe beside
 * any create, rename or drop.
 */
public record NameRepairs(HomeShards shards, TableLifecycle lifecycle, Settler settler) {
    public static final int AT_ONCE = 16;
    private static final Logger LOG = LoggerFactory.getLogger(NameRepairs.class);

    /** Frees the names, in this namespace and below it, that their tables no longer have or never had. */
    public void releaseStrays(TenantAccount tenant, List<String> namespace) {
        for (boolean views : new boolean[] {false, true}) {
            forEachPage(
                    tenant,
                    Listing.newBuilder().addAllNamespace(namespace).setViews(views),
                    HomeQuery.Builder::setNames,
                    page -> IntStream.range(0, page.getNamesCount())
                            .boxed()
                            .gather(Gatherers.mapConcurrent(
                                    AT_ONCE,
                                    index -> releaseIfStray(
                                            tenant,
                                            views,
                                            TableName.newBuilder()
                                                    .addAllNamespace(namespace)
                                                    .setName(page.getNames(index))
                                                    .build(),
                                            page.getNameRows(index).getTable())))
                            .flatMap(Optional::stream)
                            .forEach(name -> LOG.warn(
                                    "Tenant {} has no table {} since the rebuild",
                                    tenant.name(),
                                    NameRules.dotted(name))));
        }
        forEachPage(
                tenant,
                Listing.newBuilder().addAllNamespace(namespace),
                HomeQuery.Builder::setNamespaces,
                page -> page.getNamesList()
                        .forEach(child -> releaseStrays(
                                tenant,
                                Stream.concat(namespace.stream(), Stream.of(child))
                                        .toList())));
    }

    /**
     * Lists the table under the name that it has, unless the home saw it dropped. If another table has that name too,
     * this one gets a new one.
     */
    public void listUnderItsName(TenantAccount tenant, TableId table) {
        Naming naming = lifecycle.naming(table);
        if (naming.name().isEmpty() || isListed(tenant, table, naming)) {
            return;
        }
        if (lifecycle.naming(table).version() != naming.version()) {
            // A rename or a drop came between the two looks.
            return;
        }
        if (shards.query(tenant, HomeQuery.newBuilder().setWasDropped(table.serial()))
                .getDropped()) {
            lifecycle.dropAgain(table, naming.version(), naming.logTimeMs() + Settler.STEP_DEADLINE.toMillis());
            LOG.warn("Table {} of tenant {} is dropped again since the rebuild", table, tenant.name());
            return;
        }
        TableName name = naming.name().get();
        createNamespaces(tenant, name.getNamespaceList());
        NameChange.Builder change = NameChange.newBuilder()
                .setIsView(naming.view())
                .setNameVersion(naming.version())
                .setTable(TableHandle.newBuilder().setShard(table.shard()).setSerial(table.serial()));
        try {
            reserve(tenant, change.setTo(name)).ifPresent(reserved -> resolve(tenant, reserved));
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.ALREADY_EXISTS) {
                throw refusal;
            }
            if (!isListed(tenant, table, naming)) {
                renameAside(tenant, table, change.setTo(aside(name, table)));
            }
        }
        LOG.warn(
                "Table {} of tenant {} is listed as {} since the rebuild",
                table,
                tenant.name(),
                NameRules.dotted(change.getTo()));
    }

    /** The name that a table gets when another has its own. */
    public static TableName aside(TableName taken, TableId table) {
        return taken.toBuilder()
                .setName("recovered_" + table.toString().replace("-", ""))
                .build();
    }

    /** Frees the name if its table has another or none. */
    Optional<TableName> releaseIfStray(TenantAccount tenant, boolean view, TableName name, TableHandle handle) {
        Naming naming = lifecycle.naming(TableHandles.id(tenant.id(), handle));
        if (naming.name().equals(Optional.of(name))) {
            return Optional.empty();
        }
        try {
            Optional<NameChange> reserved = reserve(
                    tenant,
                    NameChange.newBuilder()
                            .setTable(handle)
                            .setIsView(view)
                            .setFrom(name)
                            .setNameVersion(naming.version()));
            reserved.ifPresent(change -> resolve(tenant, change));
            return reserved.map(NameChange::getFrom);
        } catch (RequestException refusal) {
            if (refusal.failure() != (view ? Failure.NO_SUCH_VIEW : Failure.NO_SUCH_TABLE)) {
                throw refusal;
            }
            return Optional.empty();
        }
    }

    private boolean isListed(TenantAccount tenant, TableId table, Naming naming) {
        NameLookup.Builder lookup =
                NameLookup.newBuilder().setName(naming.name().orElseThrow()).setIsView(naming.view());
        return shards.query(tenant, HomeQuery.newBuilder().setName(lookup)).getNameRowsList().stream()
                .anyMatch(row -> TableHandles.id(tenant.id(), row.getTable()).equals(table));
    }

    /** The step is refused if the table has been renamed or dropped since its name was read. */
    private void renameAside(TenantAccount tenant, TableId table, NameChange.Builder change) {
        change.setDeadlineMs(lifecycle.naming(table).logTimeMs() + Settler.STEP_DEADLINE.toMillis());
        reserve(tenant, change).ifPresent(reserved -> {
            lifecycle.rename(table, reserved.getNameVersion(), reserved.getTo(), reserved.getDeadlineMs());
            resolve(tenant, reserved);
        });
    }

    private void createNamespaces(TenantAccount tenant, List<String> levels) {
        for (int depth = 1; depth <= levels.size(); depth++) {
            try {
                shards.propose(
                        tenant.homeShard(),
                        HomeCommand.newBuilder()
                                .setTenant(tenant.id())
                                .setCreateNamespace(
                                        NamespaceChange.newBuilder().addAllLevels(levels.subList(0, depth))));
            } catch (RequestException refusal) {
                if (refusal.failure() != Failure.ALREADY_EXISTS) {
                    throw refusal;
                }
            }
        }
    }

    /** Empty if the old name has passed to another table. */
    private Optional<NameChange> reserve(TenantAccount tenant, NameChange.Builder change) {
        HomeReply reply = settler.unblocked(
                tenant.homeShard(),
                () -> shards.propose(
                        tenant.homeShard(),
                        HomeCommand.newBuilder().setTenant(tenant.id()).setReserve(change.setTenant(tenant.id()))));
        return reply.hasReserved() ? Optional.of(reply.getReserved()) : Optional.empty();
    }

    private void resolve(TenantAccount tenant, NameChange reserved) {
        settler.resolve(tenant.homeShard(), reserved);
    }

    private void forEachPage(
            TenantAccount tenant,
            Listing.Builder listing,
            BiFunction<HomeQuery.Builder, Listing, HomeQuery.Builder> question,
            Consumer<HomeReply> visitor) {
        HomeReply page;
        do {
            try {
                page = shards.query(
                        tenant,
                        question.apply(
                                HomeQuery.newBuilder(),
                                listing.setLimit(Page.MAX_ITEMS).build()));
            } catch (RequestException refusal) {
                if (refusal.failure() != Failure.NO_SUCH_NAMESPACE) {
                    throw refusal;
                }
                return;
            }
            visitor.accept(page);
            page.getNamesList().forEach(listing::setAfter);
        } while (page.getMore());
    }
}
