package io.tallyhouse.backup;

import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.repository.ShardPacks;
import io.tallyhouse.backup.wire.NewTableStep;
import io.tallyhouse.catalog.client.names.NameRepairs;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.client.Access;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.upgrade.Level;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Brings one tenant or one table of a backup into a serving cluster, as a new tenant or table beside what is there. */
public record PartialRestore(ClusterSteps cluster, Repository repository, Backup backup, CopyProgress progress) {
    private static final int TABLES_AT_ONCE = 4;

    public sealed interface Result {
        /** The keys of the files that were left out, since the cluster had lost them or their deletes before the backup. */
        Set<String> lostObjects();
    }

    public record TableResult(String backup, String moment, String tenant, String tableUuid, Set<String> lostObjects)
            implements Result {}

    /** @param credentials one for each that the tenant had, with a new secret */
    public record TenantResult(
            String backup,
            String moment,
            String tenant,
            int tables,
            List<TenantCredentials> credentials,
            Set<String> lostObjects)
            implements Result {}

    /** @param into another tenant than the table's own, to get it */
    public TableResult table(String tenant, TableName name, Optional<String> into, TableName newName) {
        return backup.refusingDamage(() -> {
            SavedTenant saved = SavedTenant.find(backup, tenant);
            SavedTenant.Named source = saved.tables().stream()
                    .filter(table -> table.head().getName().equals(name))
                    .findAny()
                    .orElseThrow(() -> Failure.NOT_FOUND.because("in backup %s, tenant %s has no table %s"
                            .formatted(backup.name(), tenant, NameRules.dotted(name))));
            requireThisRelease();
            NewTableStep owner = NewTableStep.newBuilder()
                    .setTenant(into.orElse(tenant))
                    .setTenantId(into.isPresent() ? 0 : saved.account().id())
                    .build();
            Set<String> lost = new TreeSet<>();
            TableCopy tables = new TableCopy(cluster, saved, owner, progress, lost::add);
            progress.begin("Restoring", 1, "table");
            namespacesOf(newName).forEach(levels -> tables.createNamespace(levels, Map.of()));
            TableId copy = tables.copy(
                    source,
                    newName,
                    repository.packsFor(backup.manifest(), source.id().shard()));
            return new TableResult(backup.name(), backup.moment().toString(), owner.getTenant(), copy.toString(), lost);
        });
    }

    /** Nobody knows the new tenant's secrets until it is whole. If the restore fails, it is deleted again. */
    public TenantResult tenant(String tenant, String newName) {
        return backup.refusingDamage(() -> {
            SavedTenant saved = SavedTenant.find(backup, tenant);
            requireThisRelease();
            TenantCredentials first = cluster.admin().createTenant(newName);
            try {
                copyRetention(saved, newName);
                Set<String> lost = new ConcurrentSkipListSet<>();
                int tables = copyTables(saved, newName, lost::add);
                return new TenantResult(
                        backup.name(),
                        backup.moment().toString(),
                        newName,
                        tables,
                        copyCredentials(saved, first),
                        lost);
            } catch (RuntimeException failure) {
                abandon(newName);
                throw failure;
            }
        });
    }

    /** An earlier node would pass over the batches of a commit, and leave the table empty. */
    private void requireThisRelease() {
        int rules = cluster.describe().getRules();
        // A copy leaves out what level 6 has added to files, but not what later levels have.
        backup.requireReadableBy(Math.max(rules, Level.SIX.rules()));
        if (rules < CommandRules.RELEASE_0_5) {
            throw Failure.INVALID.because("the cluster runs an earlier release; use that release's command line");
        }
    }

    private void copyRetention(SavedTenant saved, String newName) {
        Retention retention = saved.home().account(saved.account()).getRetention();
        if (!retention.equals(Retention.getDefaultInstance())) {
            cluster.admin()
                    .setRetention(
                            newName,
                            new Admin.Retention(
                                    retention.getMaxAgeMs(), retention.getMinSnapshots(), retention.getMaxSnapshots()));
        }
    }

    private int copyTables(SavedTenant saved, String newName, Consumer<String> leftOut) {
        TableCopy copies = new TableCopy(
                cluster, saved, NewTableStep.newBuilder().setTenant(newName).build(), progress, leftOut);
        List<SavedTenant.Named> tables = saved.tables();
        // It may have more tables than its limit now allows.
        cluster.admin().changeLimits(newName, Map.of("tables", tables.size() + 1L));
        Set<List<String>> namespaces = new LinkedHashSet<>(saved.home().namespaces(saved.account(), List.of()));
        namespaces.forEach(levels -> copies.createNamespace(levels, saved.home().properties(saved.account(), levels)));
        // The home's checkpoint may be a moment older than a table's, and two tables' may show the same name.
        tables.stream()
                .flatMap(table -> namespacesOf(table.head().getName()))
                .filter(namespaces::add)
                .forEach(levels -> copies.createNamespace(levels, Map.of()));
        Set<TableName> taken = ConcurrentHashMap.newKeySet();
        progress.begin("Restoring", tables.size(), "tables and views");
        tables.stream()
                .collect(Collectors.groupingBy(table -> table.id().shard()))
                .forEach((shard, some) -> {
                    ShardPacks packs = repository.packsFor(backup.manifest(), shard);
                    SideBySide.forEach(some.stream(), TABLES_AT_ONCE, table -> {
                        TableName name = table.head().getName();
                        copies.copy(table, taken.add(name) ? name : NameRepairs.aside(name, table.id()), packs);
                        progress.finished(1);
                    });
                });
        Map<String, Long> limits =
                new HashMap<>(saved.home().account(saved.account()).getLimits().getLimitsMap());
        limits.putIfAbsent("tables", 0L);
        cluster.admin().changeLimits(newName, limits);
        return tables.size();
    }

    private List<TenantCredentials> copyCredentials(SavedTenant saved, TenantCredentials first) {
        Keyring newest = new AccessRecords(repository, backup, progress)
                .lastOf(saved.account().id())
                .getKeyring();
        if (newest.getSuspension().getSuspended()) {
            cluster.admin().suspend(first.name());
            progress.say("Tenant %s is suspended, as its original was".formatted(first.name()));
        }
        return new CredentialCopy(
                        cluster.admin().access(first.name()),
                        provider -> stillTrusts(saved.account(), provider),
                        progress)
                .copy(saved.access().getKeyring(), newest, first);
    }

    /** A namesake, or a tenant of another cluster, proves nothing. */
    private boolean stillTrusts(TenantAccount original, Access.Provider provider) {
        return cluster.describe().getClusterId().equals(repository.clusterId())
                && cluster.admin()
                        .tenant(original.name())
                        .filter(found -> found.state().equals("active"))
                        .isPresent()
                && cluster.admin().access(original.name()).credentials().stream()
                        .anyMatch(live -> provider.equals(live.trust())
                                && live.clientId().equals(Client.id(original, live.credential())));
    }

    private void abandon(String tenant) {
        try {
            cluster.admin().deleteTenant(tenant);
        } catch (RequestException unreachable) {
            progress.say(
                    "Tenant %s is only partly restored; delete it. %s".formatted(tenant, unreachable.getMessage()));
        }
    }

    private static Stream<List<String>> namespacesOf(TableName name) {
        return IntStream.rangeClosed(1, name.getNamespaceCount())
                .mapToObj(depth -> List.copyOf(name.getNamespaceList().subList(0, depth)));
    }
}
