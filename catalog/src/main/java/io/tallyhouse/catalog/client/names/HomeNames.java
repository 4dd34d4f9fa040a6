package io.tallyhouse.catalog.client.names;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.NameChanges.Step;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.protocol.DropTerms;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TableHandles;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.Account;
import io.tallyhouse.catalog.protocol.home.Allocation;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.catalog.protocol.home.NameBinding;
import io.tallyhouse.catalog.protocol.home.NameChange;
import io.tallyhouse.catalog.protocol.home.NameLookup;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@link Names} on the home shards. */
public final class HomeNames implements Names {
    /** A post starts over only if a table takes the name just after it found none. */
    private static final int POST_ATTEMPTS = 3;

    private final HomeShards shards;
    private final TableLifecycle lifecycle;
    private final Settler settler;
    private final NameChanges changes;
    private final Supplier<List<Integer>> clusterShards;
    private final NameCache cache;
    private final PostsByName posts;
    private final IntToLongFunction maxTables;

    public HomeNames(
            Settler settler, Supplier<List<Integer>> clusterShards, NameCache cache, IntToLongFunction maxTables) {
        this.maxTables = maxTables;
        this.shards = settler.shards();
        this.lifecycle = settler.lifecycle();
        this.settler = settler;
        this.changes = new NameChanges(shards, lifecycle, settler);
        this.clusterShards = clusterShards;
        this.cache = cache;
        this.posts = new PostsByName(settler);
    }

    @Override
    public Optional<TableId> find(TenantAccount tenant, Kind kind, TableName name) {
        NameRules.check(name);
        NameLookup.Builder lookup = NameLookup.newBuilder().setName(name).setIsView(kind == Kind.VIEW);
        return shards.query(tenant, HomeQuery.newBuilder().setName(lookup)).getNameRowsList().stream()
                .filter(row -> !row.hasPending()
                        || settler.presentName(tenant.homeShard(), row.getPending())
                                .equals(Optional.of(name)))
                .map(row -> TableHandles.id(tenant.id(), row.getTable()))
                .findAny();
    }

    @Override
    public <T> T onTable(TenantAccount tenant, Kind kind, TableName name, Function<TableRef, T> call) {
        return cache.onTable(tenant, kind, name, () -> find(tenant, kind, name), call);
    }

    @Override
    public <T> T postTo(
            TenantAccount tenant,
            TableName name,
            RequestKey key,
            Predicate<TableId> hasLanded,
            Function<TableRef, T> call) {
        for (int attempt = 0; attempt < POST_ATTEMPTS; attempt++) {
            try {
                return onTable(
                        tenant, Kind.TABLE, name, table -> posts.post(tenant, table, name, key, hasLanded, call));
            } catch (RequestException refusal) {
                if (refusal.failure() != Failure.NO_SUCH_TABLE || posts.keepMissing(tenant, name, key, refusal)) {
                    throw refusal;
                }
            }
        }
        throw Failure.UNAVAILABLE.because("the table's name keeps passing from one table to another");
    }

    @Override
    public TableId create(
            TenantAccount tenant,
            Kind kind,
            TableName name,
            Function<TableId, DefinitionChange> definition,
            Optional<RequestKey> key) {
        return changes.run(tenant, firstNaming(tenant, kind, name, key), _ -> {
            TableId table = allocate(tenant, HomeCommand.newBuilder().setTenant(tenant.id()));
            DefinitionChange first = definition.apply(table);
            return new Step(
                    table,
                    (change, _) -> lifecycle.create(
                            table, Optional.of(name), kind == Kind.VIEW, first, change.getDeadlineMs()));
        });
    }

    @Override
    public TableId stage(
            TenantAccount tenant,
            TableName intended,
            Function<TableId, DefinitionChange> definition,
            Optional<RequestKey> key) {
        HomeCommand.Builder reservation = firstNaming(tenant, Kind.TABLE, intended, key);
        changes.rehearse(tenant, reservation);
        TableId table = allocate(tenant, reservation.clearReserve());
        DefinitionChange first = definition.apply(table);
        long deadlineMs = lifecycle.naming(table).logTimeMs() + Settler.STEP_DEADLINE.toMillis();
        try {
            lifecycle.stage(table, intended, first, deadlineMs);
        } catch (RequestException refusal) {
            // Every copy of a keyed request gets the same id, and another may have come this far.
            if (key.isEmpty() || refusal.failure() != Failure.CONFLICT) {
                throw refusal;
            }
        }
        return table;
    }

    @Override
    public Optional<TableId> bind(TenantAccount tenant, TableName name, RequestKey key) {
        return bind(tenant, key, NameBinding.newBuilder().setName(name));
    }

    @Override
    public Set<TableId> formerTables(TenantAccount tenant, TableName name) {
        HomeQuery.Builder question = HomeQuery.newBuilder();
        Listing.Builder page =
                question.getFormerTablesBuilder().setName(name).getPageBuilder().setLimit(Page.MAX_ITEMS);
        Set<TableId> tables = new LinkedHashSet<>();
        while (true) {
            HomeReply reply = shards.query(tenant, question);
            reply.getNameRowsList().forEach(row -> tables.add(TableHandles.id(tenant.id(), row.getTable())));
            if (!reply.getMore()) {
                return tables;
            }
            page.setAfter(reply.getNamesList().getLast());
        }
    }

    @Override
    public TableId bindOrRefuse(TenantAccount tenant, TableName name, RequestKey key, RequestException refusal) {
        NameBinding.Builder binding = NameBinding.newBuilder()
                .setName(name)
                .setFailure(refusal.failure().name())
                .setMessage(refusal.asRepeated().getMessage());
        return bind(tenant, key, binding).orElseThrow(() -> refusal);
    }

    /** The key gets the fingerprint that publishing would give it, so each finds the other's answer. */
    private Optional<TableId> bind(TenantAccount tenant, RequestKey key, NameBinding.Builder binding) {
        HomeCommand.Builder command = firstNaming(tenant, Kind.TABLE, binding.getName(), Optional.of(key))
                .setBind(binding);
        HomeReply reply = settler.unblocked(
                tenant.homeShard(),
                () -> NameChanges.changingNothing(() -> shards.propose(tenant.homeShard(), command)));
        return reply.hasTable() ? Optional.of(TableHandles.id(tenant.id(), reply.getTable())) : Optional.empty();
    }

    @Override
    public TableId publish(TenantAccount tenant, TableId staged, TableName name, Optional<RequestKey> key) {
        if (staged.tenant() != tenant.id()) {
            throw Kind.TABLE.missing(name);
        }
        return changes.run(tenant, firstNaming(tenant, Kind.TABLE, name, key), _ -> {
            // It may just have been named by an earlier request with this key, whose answer then stands.
            if (lifecycle.naming(staged).version() != 0
                    && !changes.rehearse(tenant, firstNaming(tenant, Kind.TABLE, name, key))
                            .getReplayed()) {
                throw Failure.CONFLICT.because("table " + staged + " is no longer staged");
            }
            return renaming(staged);
        });
    }

    @Override
    public void rename(
            TenantAccount tenant,
            Kind kind,
            TableName from,
            Optional<TableId> meant,
            TableName to,
            Optional<RequestKey> key) {
        changes.run(
                tenant,
                reservation(tenant, kind, from, meant, to, key),
                source -> renaming(TableHandles.id(tenant.id(), source)));
    }

    @Override
    public void drop(
            TenantAccount tenant,
            Kind kind,
            TableName name,
            Optional<TableId> meant,
            OptionalLong unchangedSince,
            Duration kept,
            Optional<RequestKey> key) {
        HomeCommand.Builder reservation = reservation(tenant, kind, name, meant, null, key);
        // After the key's fingerprint is made, so that a resend across an upgrade finds its answer.
        reservation.getReserveBuilder().setDrops(true).setKeptMs(kept.toMillis());
        lifecycle.awaitCheckpoints(tenant.homeShard());
        changes.run(tenant, reservation, source -> {
            TableId table = TableHandles.id(tenant.id(), source);
            // A step that the shard refuses is tried afresh, and ends here. Ids only grow, so no copy can land later.
            unchangedSince.ifPresent(
                    since -> DropTerms.requireUnchanged(lifecycle.naming(table).snapshotId(), since));
            return new Step(
                    table,
                    (change, before) -> lifecycle.drop(
                            table,
                            change.getNameVersion(),
                            change.getDeadlineMs(),
                            // It may keep nothing only if the table is still as empty.
                            change.getHadNoRow()
                                    ? OptionalLong.of(
                                            Math.min(before.snapshotId(), unchangedSince.orElse(Long.MAX_VALUE)))
                                    : unchangedSince,
                            Duration.ofMillis(change.getKeptMs())));
        });
    }

    @Override
    public Optional<TableId> lastDropped(TenantAccount tenant, TableName name) {
        NameRules.check(name);
        // A drop is acknowledged even if its settlement fails.
        var _ = settler.unblocked(tenant.homeShard(), () -> {
            HomeReply.Builder reply = HomeReply.newBuilder();
            shards
                    .query(
                            tenant,
                            HomeQuery.newBuilder()
                                    .setName(NameLookup.newBuilder().setName(name)))
                    .getNameRowsList()
                    .stream()
                    .filter(row -> row.getPending().getDrops())
                    .forEach(row -> reply.setBlocker(row.getPending()));
            return reply.build();
        });
        return shards.query(tenant, HomeQuery.newBuilder().setLastDropped(name)).getNameRowsList().stream()
                .map(row -> TableHandles.id(tenant.id(), row.getTable()))
                .findAny();
    }

    @Override
    public boolean isGrantInDoubt(TenantAccount tenant, List<String> path) {
        return shards.query(
                        tenant,
                        HomeQuery.newBuilder()
                                .setGrantInDoubt(Listing.newBuilder().addAllNamespace(path)))
                .getMore();
    }

    @Override
    public Page<String> list(
            TenantAccount tenant, Kind kind, List<String> namespace, Set<String> only, String after, int limit) {
        return new NameListing(settler).page(tenant, kind, namespace, only, after, limit);
    }

    private Step renaming(TableId table) {
        return new Step(
                table,
                (change, _) ->
                        lifecycle.rename(table, change.getNameVersion(), change.getTo(), change.getDeadlineMs()));
    }

    /** A new id, on a shard that knows the tenant's retention before the table can expire anything. */
    private TableId allocate(TenantAccount tenant, HomeCommand.Builder command) {
        return NameChanges.changingNothing(() -> {
            HomeReply reply = shards.propose(
                    tenant.homeShard(),
                    command.setAllocate(Allocation.newBuilder()
                            .addAllShards(clusterShards.get())
                            .setMaxTables(maxTables.applyAsLong(tenant.id()))));
            TableId table = TableHandles.id(tenant.id(), reply.getTable());
            Account account = reply.getAccount();
            if (account.getRetentionVersion() > 0) {
                lifecycle.setRetentionFor(table, account.getRetentionVersion(), account.getRetention());
            }
            return table;
        });
    }

    private static HomeCommand.Builder firstNaming(
            TenantAccount tenant, Kind kind, TableName name, Optional<RequestKey> key) {
        return reservation(tenant, kind, null, Optional.empty(), name, key);
    }

    private static HomeCommand.Builder reservation(
            TenantAccount tenant,
            Kind kind,
            @Nullable TableName from,
            Optional<TableId> meant,
            @Nullable TableName to,
            Optional<RequestKey> key) {
        NameChange.Builder change =
                NameChange.newBuilder().setTenant(tenant.id()).setIsView(kind == Kind.VIEW);
        if (from != null) {
            NameRules.check(from);
            change.setFrom(from);
        }
        meant.ifPresent(
                table -> change.getMeantBuilder().setShard(table.shard()).setSerial(table.serial()));
        if (to != null) {
            NameRules.check(to);
            change.setTo(to);
        }
        return HomeShards.command(tenant, key, "name", change.build()).setReserve(change);
    }
}
