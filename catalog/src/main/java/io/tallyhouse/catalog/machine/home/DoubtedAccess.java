package io.tallyhouse.catalog.machine.home;

import io.tallyhouse.catalog.protocol.Actor;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.catalog.protocol.home.Suspension;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;

/** Suspends the tenants of a home that a rebuild may have robbed of revocations, suspensions and deletions. */
public final class DoubtedAccess {
    private DoubtedAccess() {}

    public static void suspendAll(LogPosition position, WritableRows rows) {
        rows.put(HomeKeys.doubtedAccess(), new byte[] {1});
        for (HomeReply home = AccountRows.after(0, rows);
                home.hasAccount();
                home = AccountRows.after(home.getTenant(), rows)) {
            if (!home.getAccount().getDeleted()) {
                suspend(home.getTenant(), position, rows);
            }
        }
    }

    /** Each rebuild decides anew for the accounts that it has lost. */
    public static void forget(WritableRows rows) {
        rows.delete(HomeKeys.doubtedAccess());
    }

    static void suspendLost(int tenant, LogPosition position, WritableRows rows) {
        if (rows.get(HomeKeys.doubtedAccess()) != null) {
            suspend(tenant, position, rows);
        }
    }

    /** A resumption from before a rebuild can have the higher version, if the home's clock was slow. */
    static boolean isOutdated(Suspension offered, Suspension atHome) {
        return !offered.getSuspended()
                && atHome.getSuspended()
                && atHome.getRebuild() != 0
                && offered.getRebuild() != atHome.getRebuild();
    }

    private static void suspend(int tenant, LogPosition position, WritableRows rows) {
        Keyring.Builder keyring = KeyringRows.current(tenant, position, rows);
        String detail = keyring.getSuspension().getSuspended() ? "already suspended" : "suspended";
        KeyringRows.renewSuspension(keyring, true, rows)
                .setRebuild(HomeRows.idFloor(rows).value());
        HomeCommand command = HomeCommand.newBuilder()
                .setTenant(tenant)
                .setRules(CommandRules.RELEASE_0_5)
                .setActor(Actor.OPERATOR.name())
                .build();
        KeyringRows.save(command, keyring, AuditRows.admin("rebuild", "").setDetail(detail), position, rows);
    }
}
