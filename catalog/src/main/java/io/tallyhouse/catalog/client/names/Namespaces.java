package io.tallyhouse.catalog.client.names;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.catalog.protocol.home.NamespaceChange;
import io.tallyhouse.model.catalog.RequestKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A tenant's namespaces, from any node. A change that is resent with its request key gets the first answer. */
public final class Namespaces {
    private final HomeShards shards;
    private final Settler settler;

    public Namespaces(Settler settler) {
        this.shards = settler.shards();
        this.settler = settler;
    }

    /** Its parent must exist. */
    public void create(
            TenantAccount tenant, List<String> levels, Map<String, String> properties, Optional<RequestKey> key) {
        NamespaceChange change = change(levels, properties, Set.of());
        shards.propose(
                tenant.homeShard(), command(tenant, key, "create", levels).setCreateNamespace(change));
    }

    public Map<String, String> properties(TenantAccount tenant, List<String> levels) {
        NameRules.checkNamespace(levels);
        return shards.query(
                        tenant,
                        HomeQuery.newBuilder().setNamespace(Listing.newBuilder().addAllNamespace(levels)))
                .getNamespace()
                .getPropertiesMap();
    }

    /** Returns those of the removals that were there to remove. */
    public List<String> update(
            TenantAccount tenant,
            List<String> levels,
            Map<String, String> updates,
            Set<String> removals,
            Optional<RequestKey> key) {
        NamespaceChange change = change(levels, updates, removals);
        return shards.propose(
                        tenant.homeShard(),
                        command(tenant, key, "update", levels).setUpdateNamespace(change))
                .getNamesList();
    }

    /** It must be empty. */
    public void drop(TenantAccount tenant, List<String> levels, Optional<RequestKey> key) {
        NamespaceChange change = change(levels, Map.of(), Set.of());
        HomeCommand.Builder command = command(tenant, key, "drop", levels).setDropNamespace(change);
        settler.unblocked(tenant.homeShard(), () -> shards.propose(tenant.homeShard(), command));
    }

    /** The last levels of the namespaces directly inside {@code parent}, which is empty for the top. */
    public Page<String> list(TenantAccount tenant, List<String> parent, Set<String> only, String after, int limit) {
        if (!parent.isEmpty()) {
            NameRules.checkNamespace(parent);
        }
        Listing.Builder listing = Listing.newBuilder()
                .addAllNamespace(parent)
                .addAllOnly(only)
                .setAfter(after)
                .setLimit(limit);
        HomeReply listed = shards.query(tenant, HomeQuery.newBuilder().setNamespaces(listing));
        return HomeShards.page(listed.getNamesList(), listed);
    }

    private static HomeCommand.Builder command(
            TenantAccount tenant, Optional<RequestKey> key, String verb, List<String> levels) {
        return HomeShards.command(
                tenant,
                key,
                verb,
                NamespaceChange.newBuilder().addAllLevels(levels).build());
    }

    private static NamespaceChange change(List<String> levels, Map<String, String> updates, Set<String> removals) {
        NameRules.checkNamespace(levels);
        NamespaceChange change = NamespaceChange.newBuilder()
                .addAllLevels(levels)
                .putAllUpdates(updates)
                .addAllRemovals(removals)
                .build();
        NameRules.checkPropertyBytes(change.getSerializedSize());
        return change;
    }
}
