package io.tallyhouse.catalog.machine.home;

import com.google.common.primitives.Ints;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.Account;
import io.tallyhouse.catalog.protocol.metering.MeterAccount;
import io.tallyhouse.catalog.protocol.metering.MeterDay;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;

/** Forgets the days that are over 13 months old. Each report looks at the next few tenants, idle and deleted ones too. */
final class MeterExpiry {
    private static final int TENANTS_PER_STEP = 4;
    private static final int DAYS_PER_TENANT = 32;
    private static final long KEPT_MS = Duration.ofDays(Metered.KEPT_DAYS - 1L).toMillis();

    private MeterExpiry() {}

    static void step(LogPosition now, WritableRows rows) {
        byte[] stored = rows.get(HomeKeys.meterPruned());
        NavigableMap<Integer, MeterAccount> accounts = new TreeMap<>();
        try (Rows.Cursor cursor = rows.scan(
                HomeKeys.meterAccount(stored == null ? 0 : Ints.fromByteArray(stored)),
                HomeKeys.meterAccount(Integer.MAX_VALUE))) {
            for (; cursor.valid() && accounts.size() < TENANTS_PER_STEP; cursor.next()) {
                accounts.put(
                        HomeKeys.lastNumber(cursor.key()), StoredMessages.parse(MeterAccount.parser(), cursor.value()));
            }
        }
        rows.put(
                HomeKeys.meterPruned(),
                Ints.toByteArray(accounts.size() < TENANTS_PER_STEP ? 0 : accounts.lastKey() + 1));
        int firstKept = Metered.day(now.wallTimeMs()) - Metered.KEPT_DAYS;
        accounts.forEach((tenant, account) -> {
            if (account.getFirstDay() < firstKept) {
                forget(tenant, account, firstKept, now, rows);
            }
        });
    }

    /** Log time must agree, so that a clock which jumps ahead erases nothing. */
    private static void forget(int tenant, MeterAccount account, int firstKept, LogPosition now, WritableRows rows) {
        List<byte[]> old = new ArrayList<>();
        OptionalInt firstLeft = OptionalInt.empty();
        try (Rows.Cursor cursor = rows.scan(
                HomeKeys.meterDay(tenant, account.getFirstDay()), HomeKeys.meterDay(tenant, Integer.MAX_VALUE))) {
            for (; cursor.valid() && firstLeft.isEmpty(); cursor.next()) {
                int day = HomeKeys.lastNumber(cursor.key());
                long madeMs =
                        StoredMessages.parse(MeterDay.parser(), cursor.value()).getMadeLogTimeMs();
                if (day < firstKept && now.logTimeMs() - madeMs > KEPT_MS && old.size() < DAYS_PER_TENANT) {
                    old.add(cursor.key());
                } else {
                    firstLeft = OptionalInt.of(day);
                }
            }
        }
        old.forEach(rows::delete);
        if (firstLeft.isEmpty()
                && AccountRows.get(tenant, rows).filter(Account::getDeleted).isPresent()) {
            rows.delete(HomeKeys.meterAccount(tenant));
        } else {
            rows.put(
                    HomeKeys.meterAccount(tenant),
                    account.toBuilder()
                            .setFirstDay(firstLeft.orElse(firstKept))
                            .build()
                            .toByteArray());
        }
    }
}
