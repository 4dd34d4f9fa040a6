package io.tallyhouse.catalog.machine.home;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.Account;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.TenantLimits;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.metering.HourAmounts;
import io.tallyhouse.catalog.protocol.metering.MeterAccount;
import io.tallyhouse.catalog.protocol.metering.MeterDay;
import io.tallyhouse.catalog.protocol.metering.ShardMeter;
import io.tallyhouse.catalog.protocol.metering.ShardReading;
import io.tallyhouse.catalog.protocol.metering.ShardReadings;
import io.tallyhouse.catalog.protocol.metering.Standing;
import io.tallyhouse.catalog.protocol.metering.TenantIds;
import io.tallyhouse.catalog.protocol.metering.WorkerReport;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Takes the reports of table shards and workers into tenants' hours. Any report may come again, or late. */
final class MeterRows {
    private final LogPosition now;
    private final WritableRows rows;
    private final HomeReply.Builder reply = HomeReply.newBuilder();

    MeterRows(LogPosition now, WritableRows rows) {
        this.now = now;
        this.rows = rows;
    }

    static Optional<MeterAccount> account(int tenant, Rows rows) {
        return HomeRows.get(rows, HomeKeys.meterAccount(tenant), MeterAccount.parser());
    }

    static HomeReply atHome(TenantIds among, Rows rows) {
        return HomeReply.newBuilder()
                .addAllAtHome(among.getTenantsList().stream()
                        .filter(tenant -> rows.get(HomeKeys.account(tenant)) != null)
                        .toList())
                .build();
    }

    HomeReply take(ShardReadings readings) {
        readings.getReadingsList()
                .forEach(reading -> change(
                        reading.getMeter().getTenant(),
                        reading.getMeter().getIsReported(),
                        account -> take(reading, account)));
        return finish();
    }

    HomeReply take(WorkerReport report) {
        byte[] key = HomeKeys.meterWorker(report.getRun());
        byte[] last = rows.get(key);
        if (last == null || Longs.fromByteArray(last) < report.getSequence()) {
            rows.put(key, Longs.toByteArray(report.getSequence()));
            for (WorkerReport.Entry entry : report.getEntriesList()) {
                change(
                        entry.getTenant(),
                        false,
                        account -> add(
                                entry.getTenant(),
                                account,
                                entry.getSpent().getHour(),
                                entry.getSpent().getAmounts()));
            }
        }
        return finish();
    }

    private HomeReply finish() {
        MeterExpiry.step(now, rows);
        return reply.build();
    }

    /** @param isRepeated if so, it must not bring back a deleted tenant whose figures have expired */
    private void change(int tenant, boolean isRepeated, Consumer<MeterAccount.Builder> edit) {
        Optional<Account> owner = AccountRows.get(tenant, rows);
        if (owner.isEmpty()) {
            return;
        }
        reply.addAtHome(tenant);
        Optional<MeterAccount> before = account(tenant, rows);
        if (isRepeated && before.isEmpty() && owner.get().getDeleted()) {
            return;
        }
        MeterAccount.Builder account = before.map(MeterAccount::toBuilder)
                .orElseGet(() -> MeterAccount.newBuilder()
                        .setName(owner.get().getName())
                        .setFirstDay(Metered.day(now.wallTimeMs())));
        Standing stood = account.getStanding();
        edit.accept(account);
        if (!account.getStanding().equals(stood)) {
            account.getStandingBuilder().setVersion(HomeRows.idFloor(rows).next(stood.getVersion()));
            TenantLimits limits = owner.get().getLimits();
            if (!reachedQuotas(limits, stood).equals(reachedQuotas(limits, account.getStanding()))) {
                reply.addLimits(limits.toBuilder().setStanding(account.getStanding()));
            }
        }
        MeterAccount after = account.build();
        if (!before.equals(Optional.of(after))) {
            rows.put(HomeKeys.meterAccount(tenant), after.toByteArray());
        }
    }

    private List<Boolean> reachedQuotas(TenantLimits limits, Standing standing) {
        return List.of(
                standing.getStoredBytes() >= limits.getLimitsOrDefault(Metered.STORED_BYTES, Long.MAX_VALUE),
                Metered.cpuSecondsOn(Metered.day(now.wallTimeMs()), standing)
                        >= limits.getLimitsOrDefault(Metered.CPU_SECONDS_PER_DAY, Long.MAX_VALUE));
    }

    /**
     * Counts never go down, so a shard that has lost commits must make as many again before more are billed. Only its size
     * follows it back.
     */
    private void take(ShardReading reading, MeterAccount.Builder account) {
        ShardMeter meter = reading.getMeter();
        MeterAccount.Source.Builder source = account.getSourcesBuilderList().stream()
                .filter(each -> each.getShard() == reading.getShard())
                .findAny()
                .orElseGet(() -> account.addSourcesBuilder().setShard(reading.getShard()));
        if (reading.getIsLost()) {
            if (reading.getEra() == source.getEra() && meter.getVersion() == source.getVersion()) {
                add(
                        meter.getTenant(),
                        account,
                        Metered.hour(now.wallTimeMs()),
                        Amounts.newBuilder()
                                .setGrowthBytes(-source.getTotals().getGrowthBytes())
                                .build());
                // Another shard may get its number, and counts from nothing.
                source.clear().setShard(reading.getShard());
            }
            return;
        }
        boolean isNewer = reading.getEra() == source.getEra()
                ? meter.getVersion() > source.getVersion()
                : reading.getEra() > source.getEra();
        if (!isNewer) {
            return;
        }
        for (HourAmounts end : Iterables.concat(meter.getEarlierList(), List.of(meter.getLatest()))) {
            // The end of this hour may have been passed by a report whose acknowledgement was lost.
            if (end.getHour() >= source.getHour()
                    || end.getHour() == meter.getLatest().getHour()) {
                Amounts taken = source.getTotals();
                Amounts totals = Metered.combine(taken, end.getAmounts(), Math::max).toBuilder()
                        .setGrowthBytes(end.getAmounts().getGrowthBytes())
                        .build();
                add(
                        meter.getTenant(),
                        account,
                        end.getHour(),
                        Metered.combine(totals, taken, LongMath::saturatedSubtract));
                source.setTotals(totals).setHour(end.getHour());
            }
        }
        source.setEra(reading.getEra()).setVersion(meter.getVersion());
    }

    private void add(int tenant, MeterAccount.Builder account, int reportedHour, Amounts more) {
        if (more.equals(Amounts.getDefaultInstance())) {
            return;
        }
        int hour = Math.min(reportedHour, Metered.hour(now.wallTimeMs()));
        int day = hour / Metered.HOURS_PER_DAY;
        Standing.Builder standing = account.getStandingBuilder();
        addToDays(tenant, hour, more, standing.getStoredBytes());
        account.setFirstDay(Math.min(account.getFirstDay(), day));
        standing.setStoredBytes(standing.getStoredBytes() + more.getGrowthBytes());
        if (more.getCpuMs() > 0 && day >= standing.getCpuDay()) {
            standing.setCpuMs(more.getCpuMs() + (day == standing.getCpuDay() ? standing.getCpuMs() : 0))
                    .setCpuDay(day);
        }
    }

    /** A late report also changes the size with which each later day began. */
    private void addToDays(int tenant, int hour, Amounts more, long storedBytes) {
        int day = hour / Metered.HOURS_PER_DAY;
        NavigableMap<Integer, MeterDay> days = new TreeMap<>();
        try (Rows.Cursor cursor =
                rows.scan(HomeKeys.meterDay(tenant, day), HomeKeys.meterDay(tenant, Integer.MAX_VALUE))) {
            for (; cursor.valid(); cursor.next()) {
                days.put(HomeKeys.lastNumber(cursor.key()), StoredMessages.parse(MeterDay.parser(), cursor.value()));
            }
        }
        MeterDay row = days.getOrDefault(
                day,
                MeterDay.newBuilder()
                        .setOpeningBytes(
                                days.isEmpty()
                                        ? storedBytes
                                        : days.firstEntry().getValue().getOpeningBytes())
                        .setMadeLogTimeMs(now.logTimeMs())
                        .build());
        rows.put(HomeKeys.meterDay(tenant, day), withMore(row, hour, more).toByteArray());
        days.tailMap(day, false)
                .forEach((number, later) -> rows.put(
                        HomeKeys.meterDay(tenant, number),
                        later.toBuilder()
                                .setOpeningBytes(later.getOpeningBytes() + more.getGrowthBytes())
                                .build()
                                .toByteArray()));
    }

    private static MeterDay withMore(MeterDay day, int hour, Amounts more) {
        int place = (int) day.getHoursList().stream()
                .filter(each -> each.getHour() < hour)
                .count();
        HourAmounts.Builder added = HourAmounts.newBuilder().setHour(hour);
        return place < day.getHoursCount() && day.getHours(place).getHour() == hour
                ? day.toBuilder()
                        .setHours(
                                place,
                                added.setAmounts(
                                        Metered.plus(day.getHours(place).getAmounts(), more)))
                        .build()
                : day.toBuilder().addHours(place, added.setAmounts(more)).build();
    }
}
