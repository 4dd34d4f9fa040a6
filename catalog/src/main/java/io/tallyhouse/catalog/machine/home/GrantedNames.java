package io.tallyhouse.catalog.machine.home;

import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.replication.Rows;
import java.util.List;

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
        for (Grants.Entry grant : Grants.parse(
                        (command.hasAlterCredential() ? command.getAlterCredential() : command.getCreateCredential())
                                .getGrantsList())
                .entries()) {
            if (isNamespace(tenant, grant.path(), rows) && isTableOrView(tenant, grant.path(), rows)) {
                throw Failure.CONFLICT.because(
                        "the grant %s names both a namespace and a table or view; rename the table or view first"
                                .formatted(grant));
            }
        }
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
        TableName name = TableName.newBuilder()
                .addAllNamespace(path.subList(0, path.size() - 1))
                .setName(path.getLast())
                .build();
        return rows.get(HomeKeys.name(tenant, false, name)) != null
                || rows.get(HomeKeys.name(tenant, true, name)) != null;
    }
}
