package io.tallyhouse.catalog.machine.home;

import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.Retentions;
import io.tallyhouse.catalog.protocol.home.Account;
import io.tallyhouse.catalog.protocol.home.Allocation;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.LostRetention;
import io.tallyhouse.catalog.protocol.home.Registration;
import io.tallyhouse.catalog.protocol.home.TableHandle;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A tenant's own row: its retention, and the ids and shards of its tables. */
public final class AccountRows {
    private static final int ERASED_ROWS_PER_COMMAND = 1000;

    private AccountRows() {}

    public static Account requireLive(int tenant, Rows rows) {
        return get(tenant, rows)
                .filter(account -> !account.getDeleted())
                .orElseThrow(() -> Failure.FORBIDDEN.because("the tenant has been deleted"));
    }

    /** Leaves the account out if there is none. */
    public static HomeReply describe(int tenant, Rows rows) {
        HomeReply.Builder reply = HomeReply.newBuilder();
        get(tenant, rows).ifPresent(reply::setAccount);
        return reply.build();
    }

    /** Opens the account if need be. */
    public static HomeReply installSecret(HomeCommand command, LogPosition position, WritableRows rows) {
        int tenant = command.getTenant();
        Registration offered = command.getInstallSecret().getRegistration();
        Account account = get(tenant, rows)
                .orElseGet(() -> Account.newBuilder()
                        .setName(offered.getName())
                        .setNextSerial(command.getInstallSecret().getFirstSerial())
                        .build());
        if (account.getDeleted() || account.getGeneration() > offered.getGeneration()) {
            throw Failure.CONFLICT.because("another request has just changed tenant " + offered.getName());
        }
        if (account.getGeneration() < offered.getGeneration()) {
            put(tenant, account.toBuilder().setGeneration(offered.getGeneration()), rows);
            KeyringRows.resetFirst(command, offered.getSecretSha256(), position, rows);
            if (command.getInstallSecret().getWasLost()) {
                DoubtedAccess.suspendLost(tenant, position, rows);
            }
        }
        return KeyringRows.describe(tenant, position, rows);
    }

    public static HomeReply setRetention(HomeCommand command, LogPosition position, WritableRows rows) {
        int tenant = command.getTenant();
        Account account = requireLive(tenant, rows);
        Retention retention = changed(account.getRetention(), command.getSetRetention());
        audit(command, "set-retention", retention, position, rows);
        ChoreRows.add(
                Chore.newBuilder().setTenant(tenant).setSpreadRetention(true), ChoreRows.LEASE_MS, position, rows);
        return put(
                        tenant,
                        account.toBuilder()
                                .setRetention(retention)
                                .setRetentionVersion(HomeRows.idFloor(rows).next(account.getRetentionVersion())),
                        rows)
                .build();
    }

    public static HomeReply passRetentionVersion(int tenant, long issued, WritableRows rows) {
        get(tenant, rows)
                .filter(account -> !account.getDeleted() && account.getRetentionVersion() <= issued)
                .ifPresent(account -> put(tenant, account.toBuilder().setRetentionVersion(issued + 1), rows));
        return HomeReply.getDefaultInstance();
    }

    /** Either may be the operator's last word, and expiry cannot be undone, so the longer of each limit holds. */
    public static HomeReply recoverRetention(HomeCommand command, LogPosition position, WritableRows rows) {
        LostRetention lost = command.getRecoverRetention();
        Account account = requireLive(command.getTenant(), rows);
        Retention longer = Retentions.longer(account.getRetention(), lost.getRetention());
        if (account.getRetentionVersion() <= lost.getVersion() && !longer.equals(account.getRetention())) {
            put(command.getTenant(), account.toBuilder().setRetention(longer), rows);
            audit(command, "recover-retention", longer, position, rows);
        }
        return passRetentionVersion(command.getTenant(), lost.getVersion(), rows);
    }

    private static void audit(
            HomeCommand command, String action, Retention retention, LogPosition position, WritableRows rows) {
        String detail = "max-age-ms %s, min %s, max %s"
                .formatted(retention.getMaxAgeMs(), retention.getMinSnapshots(), retention.getMaxSnapshots());
        AuditRows.add(command, AuditRows.admin(action, "").setDetail(detail), position, rows);
    }

    private static Retention changed(Retention old, Retention change) {
        Retention next = Retention.newBuilder()
                .setMaxAgeMs(change.getMaxAgeMs() < 0 ? old.getMaxAgeMs() : change.getMaxAgeMs())
                .setMinSnapshots(change.getMinSnapshots() < 0 ? old.getMinSnapshots() : change.getMinSnapshots())
                .setMaxSnapshots(change.getMaxSnapshots() < 0 ? old.getMaxSnapshots() : change.getMaxSnapshots())
                .build();
        if (next.getMaxSnapshots() > 0 && next.getMinSnapshots() > next.getMaxSnapshots()) {
            throw Failure.INVALID.because("min-snapshots-to-keep is above max-snapshots-to-keep: %s and %s"
                    .formatted(next.getMinSnapshots(), next.getMaxSnapshots()));
        }
        return next;
    }

    /** Issues a table id. The account records the shard first, so retention and deletion are sure to reach it. */
    public static HomeReply allocate(HomeCommand command, WritableRows rows) {
        int tenant = command.getTenant();
        Allocation allocation = command.getAllocate();
        Account account = requireLive(tenant, rows);
        if (account.getNamedTables() >= allocation.getMaxTables()) {
            throw Failure.FORBIDDEN.because("this tenant is at its limit 'tables' of " + allocation.getMaxTables());
        }
        List<Integer> shards = ShardSubsets.grown(
                tenant, account.getShardsList(), account.getNamedTables(), allocation.getShardsList());
        long turn = account.getNextSerial() + HomeRows.idFloor(rows).value();
        long skipped = account.getSkippedSerials() + command.getSerialSkip();
        return put(
                        tenant,
                        account.toBuilder()
                                .setNextSerial(account.getNextSerial() + 1)
                                .setSkippedSerials(skipped)
                                .clearShards()
                                .addAllShards(shards),
                        rows)
                .setTable(TableHandle.newBuilder()
                        .setShard(shards.get(Math.floorMod(turn, shards.size())))
                        .setSerial(turn + skipped))
                .build();
    }

    /** Every serial that these rows have issued is below it, and none that they will. */
    static long leastUnissuedSerial(int tenant, Rows rows) {
        Account account = get(tenant, rows).orElseThrow();
        return account.getNextSerial() + HomeRows.idFloor(rows).value() + account.getSkippedSerials();
    }

    public static void countNamedTables(int tenant, int shard, int change, WritableRows rows) {
        Account.Builder account = get(tenant, rows).orElseThrow().toBuilder();
        // A rebuild may have lost the command that first chose this shard.
        if (!account.getShardsList().contains(shard)) {
            account.addShards(shard);
        }
        put(tenant, account.setNamedTables(account.getNamedTables() + change), rows);
    }

    public static HomeReply after(int tenant, Rows rows) {
        try (Rows.Cursor cursor = rows.scan(HomeKeys.contentsEnd(tenant), HomeKeys.contentsEnd(Integer.MAX_VALUE))) {
            while (cursor.valid()) {
                int next = HomeKeys.tenantOf(cursor.key());
                HomeReply found = describe(next, rows);
                if (next > tenant && found.hasAccount()) {
                    return found.toBuilder().setTenant(next).build();
                }
                cursor.seek(HomeKeys.endOfTenant(next));
            }
        }
        return HomeReply.getDefaultInstance();
    }

    /** Closes the account for good, and removes some of the tenant's other rows. */
    public static HomeReply erase(int tenant, WritableRows rows) {
        List<byte[]> keys = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(HomeKeys.contentsStart(tenant), HomeKeys.contentsEnd(tenant))) {
            for (; cursor.valid() && keys.size() < ERASED_ROWS_PER_COMMAND; cursor.next()) {
                keys.add(cursor.key());
            }
        }
        keys.forEach(rows::delete);
        Account before = get(tenant, rows).orElseGet(Account::getDefaultInstance);
        // Reports of what it used may still be on their way, and its last invoice needs the name.
        String name = ShardLevel.of(rows).has(Change.METERING) ? before.getName() : "";
        return put(
                        tenant,
                        Account.newBuilder().setDeleted(true).setName(name).addAllShards(before.getShardsList()),
                        rows)
                .setMore(keys.size() == ERASED_ROWS_PER_COMMAND)
                .build();
    }

    public static Optional<Account> get(int tenant, Rows rows) {
        return HomeRows.get(rows, HomeKeys.account(tenant), Account.parser());
    }

    static HomeReply.Builder put(int tenant, Account.Builder changed, WritableRows rows) {
        Account account = changed.build();
        rows.put(HomeKeys.account(tenant), account.toByteArray());
        return HomeReply.newBuilder().setAccount(account);
    }
}
