package io.tallyhouse.catalog.machine.home;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.TenantRefusals;
import io.tallyhouse.catalog.protocol.home.Account;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.LimitChange;
import io.tallyhouse.catalog.protocol.home.TenantLimits;
import io.tallyhouse.catalog.protocol.metering.MeterAccount;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.List;
import java.util.Map;

/** Operators' limits, which are in each tenant's account, and the registry's rows in which earlier releases kept them. */
public final class LimitRows {
    private LimitRows() {}

    public static HomeReply set(int tenant, TenantLimits change, WritableRows rows) {
        Account account = AccountRows.requireLive(tenant, rows);
        TenantLimits.Builder limits = changed(account.getLimits(), change.getLimitsMap())
                .setTenant(tenant)
                .setVersion(HomeRows.idFloor(rows).next(account.getLimits().getVersion()));
        if (change.hasPool()) {
            limits.setPool(change.getPool());
        }
        AccountRows.put(tenant, account.toBuilder().setLimits(limits), rows);
        MeterRows.account(tenant, rows).map(MeterAccount::getStanding).ifPresent(limits::setStanding);
        return HomeReply.newBuilder().addLimits(limits).build();
    }

    /** After a rebuild the version passes any that was lost, so that nodes which knew a lost change give it up. */
    static List<TenantLimits> inForce(int tenant, HomeReply described, Rows rows) {
        TenantLimits stored = described.getAccount().getLimits();
        long version = Math.max(stored.getVersion(), HomeRows.idFloor(rows).value());
        TenantLimits.Builder limits = stored.toBuilder().setTenant(tenant).setVersion(version);
        // The same goes for what a rebuilt home knows of the tenant's use.
        MeterRows.account(tenant, rows)
                .map(MeterAccount::getStanding)
                .ifPresent(standing -> limits.setStanding(standing.toBuilder()
                        .setVersion(Math.max(
                                standing.getVersion(), HomeRows.idFloor(rows).value()))));
        return described.hasAccount() && (version > 0 || limits.hasStanding()) ? List.of(limits.build()) : List.of();
    }

    public static HomeReply adopt(int tenant, TenantLimits unmoved, WritableRows rows) {
        return AccountRows.get(tenant, rows)
                        .filter(account -> !account.getDeleted() && !account.hasLimits())
                        .isPresent()
                ? set(tenant, unmoved, rows)
                : HomeReply.getDefaultInstance();
    }

    public static HomeReply changeInRegistry(LimitChange change, WritableRows rows) {
        int tenant = TenantRefusals.notDeleting(RegistryRows.require(change.getName(), rows))
                .getTenant();
        TenantLimits before = HomeRows.get(rows, HomeKeys.limits(tenant), TenantLimits.parser())
                .orElse(TenantLimits.getDefaultInstance());
        TenantLimits.Builder limits = changed(before, change.getLimitsMap()).setTenant(tenant);
        if (limits.getLimitsCount() == 0) {
            forget(tenant, rows);
        } else {
            rows.put(HomeKeys.limits(tenant), limits.build().toByteArray());
            advanceVersion(rows);
        }
        return HomeReply.newBuilder().addLimits(limits).build();
    }

    public static HomeReply forget(int tenant, WritableRows rows) {
        if (rows.get(HomeKeys.limits(tenant)) != null) {
            rows.delete(HomeKeys.limits(tenant));
            advanceVersion(rows);
        }
        return HomeReply.getDefaultInstance();
    }

    public static HomeReply unmoved(Rows rows) {
        HomeReply.Builder reply = HomeReply.newBuilder();
        try (Rows.Cursor cursor = rows.scan(HomeKeys.limits(0), HomeKeys.limitsVersion())) {
            for (; cursor.valid(); cursor.next()) {
                reply.addLimits(StoredMessages.parse(TenantLimits.parser(), cursor.value()));
            }
        }
        return reply.build();
    }

    private static TenantLimits.Builder changed(TenantLimits before, Map<String, Long> changes) {
        TenantLimits.Builder limits = before.toBuilder();
        changes.forEach((name, value) -> {
            if (value == 0) {
                limits.removeLimits(name);
            } else {
                limits.putLimits(name, value);
            }
        });
        return limits;
    }

    /** Nothing reads it any more, but an earlier release's command must leave the rows that it left then. */
    private static void advanceVersion(WritableRows rows) {
        byte[] stored = rows.get(HomeKeys.limitsVersion());
        rows.put(
                HomeKeys.limitsVersion(),
                Longs.toByteArray(HomeRows.idFloor(rows).next(stored == null ? 0 : Longs.fromByteArray(stored))));
    }
}
