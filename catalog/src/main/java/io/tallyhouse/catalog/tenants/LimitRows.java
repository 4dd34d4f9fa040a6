package io.tallyhouse.catalog.tenants;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.home.HomeKeys;
import io.tallyhouse.catalog.home.HomeRows;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.catalog.home.proto.LimitChange;
import io.tallyhouse.catalog.home.proto.TenantLimits;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;

/** The registry's rows for operators' limits. One version covers them all, so asking for news reads one row. */
public final class LimitRows {
    private LimitRows() {}

    public static HomeReply change(LimitChange change, WritableRows rows) {
        int tenant = RegistryRows.notDeleting(RegistryRows.require(change.getName(), rows))
                .getTenant();
        TenantLimits.Builder limits = HomeRows.get(rows, HomeKeys.limits(tenant), TenantLimits.parser())
                .map(TenantLimits::toBuilder)
                .orElseGet(() -> TenantLimits.newBuilder().setTenant(tenant));
        change.getLimitsMap().forEach((name, value) -> {
            if (value == 0) {
                limits.removeLimits(name);
            } else {
                limits.putLimits(name, value);
            }
        });
        if (limits.getLimitsCount() == 0) {
            forget(tenant, rows);
        } else {
            rows.put(HomeKeys.limits(tenant), limits.build().toByteArray());
            advanceVersion(rows);
        }
        return HomeReply.newBuilder().addLimits(limits).build();
    }

    static void forget(int tenant, WritableRows rows) {
        if (rows.get(HomeKeys.limits(tenant)) != null) {
            rows.delete(HomeKeys.limits(tenant));
            advanceVersion(rows);
        }
    }

    public static HomeReply since(long knownVersion, Rows rows) {
        HomeReply.Builder reply = HomeReply.newBuilder().setLimitsVersion(version(rows));
        if (reply.getLimitsVersion() != knownVersion) {
            try (Rows.Cursor cursor = rows.scan(HomeKeys.limits(0), HomeKeys.limitsVersion())) {
                for (; cursor.valid(); cursor.next()) {
                    reply.addLimits(HomeRows.parse(TenantLimits.parser(), cursor.value()));
                }
            }
        }
        return reply.build();
    }

    private static void advanceVersion(WritableRows rows) {
        rows.put(
                HomeKeys.limitsVersion(),
                Longs.toByteArray(HomeRows.idFloor(rows).next(version(rows))));
    }

    private static long version(Rows rows) {
        byte[] stored = rows.get(HomeKeys.limitsVersion());
        return stored == null ? 0 : Longs.fromByteArray(stored);
    }
}
