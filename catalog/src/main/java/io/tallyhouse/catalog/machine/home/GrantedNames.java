package io.tallyhouse.catalog.machine.home;

import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.List;
import java.util.stream.Stream;

/** A grant does not say whether it names a namespace or a table, so no name that has one may belong to both. */
public final class GrantedNames {
    private GrantedNames() {}

    /** Refuses a new name or a new grant that would break that rule. */
    public static void check(HomeCommand command, Rows rows) {
        if (command.getRules() < CommandRules.RELEASE_0_5) {
            return;
        }
        int tenant = command.getTenant();
        if (command.getReserve().hasTo()) {
            List<String> path = Grants.path(command.getReserve().getTo());
            if (isNamespace(tenant, path, rows)) {
                requireNoGrant(tenant, path, "namespace", rows);
            }
        } else if (command.hasCreateNamespace()) {
            List<String> path = command.getCreateNamespace().getLevelsList();
            if (isTableOrView(tenant, path, rows)) {
                requireNoGrant(tenant, path, "table or view", rows);
            }
        }
        for (Grants.Entry grant : newGrants(command)) {
            if (isNamespace(tenant, grant.path(), rows) && isTableOrView(tenant, grant.path(), rows)) {
                throw Failure.CONFLICT.because(
                        "the grant %s names both a namespace and a table or view; rename the table or view first"
                                .formatted(grant));
            }
        }
    }

    /**
     * A dropped table keeps the grants of its name, but a grant that is for a namespace of that name is not one of them, nor the
     * reverse. That is noted for good, since the grant's holder can drop what it was for. Call it once the command has succeeded.
     */
    static void noteDoubts(HomeCommand command, WritableRows rows) {
        int tenant = command.getTenant();
        boolean namesOrGrants = command.getReserve().hasTo()
                || command.hasCreateNamespace()
                || command.hasCreateCredential()
                || command.hasAlterCredential();
        if (!namesOrGrants || !ShardLevel.of(rows).has(Change.DOUBTED_GRANTS) || KeptDrops.count(tenant, rows) == 0) {
            return;
        }
        List<String> named = command.hasReserve()
                ? Grants.path(command.getReserve().getTo())
                : command.getCreateNamespace().getLevelsList();
        Stream<Grants.Entry> grants = named.isEmpty()
                ? newGrants(command).stream()
                : KeyringRows.grants(tenant, rows).filter(grant -> grant.path().equals(named));
        for (List<String> path : grants.map(Grants.Entry::path).distinct().toList()) {
            if (isNamespace(tenant, path, rows)
                    ? KeptDrops.hasName(tenant, name(path), rows)
                    : isTableOrView(tenant, path, rows) && KeptDrops.hasAnyBelow(tenant, path, rows)) {
                rows.put(HomeKeys.doubtedGrant(tenant, path), new byte[0]);
            }
        }
    }

    static HomeReply isInDoubt(int tenant, List<String> path, Rows rows) {
        return HomeReply.newBuilder()
                .setMore(rows.get(HomeKeys.doubtedGrant(tenant, path)) != null)
                .build();
    }

    private static List<Grants.Entry> newGrants(HomeCommand command) {
        return Grants.parse(
                        (command.hasAlterCredential() ? command.getAlterCredential() : command.getCreateCredential())
                                .getGrantsList())
                .entries();
    }

    private static TableName name(List<String> path) {
        return TableName.newBuilder()
                .addAllNamespace(path.subList(0, path.size() - 1))
                .setName(path.getLast())
                .build();
    }

    private static void requireNoGrant(int tenant, List<String> path, String holder, Rows rows) {
        if (KeyringRows.grants(tenant, rows).anyMatch(grant -> grant.path().equals(path))) {
            throw Failure.INVALID.because(
                    "%s is a %s that a credential is granted, and the grant would cover both; choose another name"
                            .formatted(NameRules.dotted(path), holder));
        }
    }

    private static boolean isNamespace(int tenant, List<String> path, Rows rows) {
        return rows.get(HomeKeys.namespace(tenant, path)) != null;
    }

    private static boolean isTableOrView(int tenant, List<String> path, Rows rows) {
        TableName name = name(path);
        return rows.get(HomeKeys.name(tenant, false, name)) != null
                || rows.get(HomeKeys.name(tenant, true, name)) != null;
    }
}
