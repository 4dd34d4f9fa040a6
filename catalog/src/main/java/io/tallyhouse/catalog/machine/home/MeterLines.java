package io.tallyhouse.catalog.machine.home;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.metering.HourAmounts;
import io.tallyhouse.catalog.protocol.metering.MeterAccount;
import io.tallyhouse.catalog.protocol.metering.MeterDay;
import io.tallyhouse.catalog.protocol.metering.MeterLine;
import io.tallyhouse.catalog.protocol.metering.MeterListing;
import io.tallyhouse.catalog.protocol.metering.MeterPage;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Deque;

/** Reads one page of tenants' hours, or of their sums. An hour that has no row stored what the one before it did. */
final class MeterLines {
    /** A few milliseconds of the leader's time. */
    private static final int HOURS_PER_PAGE = 1 << 15;

    private final MeterListing listing;
    private final Rows rows;
    private final int fromHour;
    private final int toHour;
    private final MeterPage.Builder page = MeterPage.newBuilder();
    private int hoursLeft = HOURS_PER_PAGE;

    private MeterLines(MeterListing listing, LogPosition now, Rows rows) {
        this.listing = listing;
        this.rows = rows;
        this.fromHour = Math.max(
                listing.getFromHour(), (Metered.day(now.wallTimeMs()) - Metered.KEPT_DAYS) * Metered.HOURS_PER_DAY);
        this.toHour = Math.min(listing.getToHour(), Metered.hour(now.wallTimeMs()) + 1);
    }

    static HomeReply page(MeterListing listing, LogPosition now, Rows rows) {
        MeterLines lines = new MeterLines(listing, now, rows);
        int last = listing.getTenant() == 0 ? Integer.MAX_VALUE : listing.getTenant();
        int first = Math.max(listing.getTenant(), listing.getStart().getTenant());
        try (Rows.Cursor accounts = rows.scan(HomeKeys.meterAccount(first), Rows.after(HomeKeys.meterAccount(last)))) {
            for (; accounts.valid() && !lines.page.hasNext(); accounts.next()) {
                lines.add(
                        HomeKeys.lastNumber(accounts.key()),
                        StoredMessages.parse(MeterAccount.parser(), accounts.value()));
            }
        }
        return HomeReply.newBuilder().setMetering(lines.page).build();
    }

    private void add(int tenant, MeterAccount account) {
        int from = Math.max(
                fromHour,
                tenant == listing.getStart().getTenant() ? listing.getStart().getHour() : 0);
        int step = listing.getHoursPerLine();
        try (Rows.Cursor days = rows.scan(
                HomeKeys.meterDay(tenant, from / Metered.HOURS_PER_DAY),
                HomeKeys.meterDay(tenant, Integer.MAX_VALUE))) {
            Walk walk = new Walk(days, account.getStanding().getStoredBytes());
            for (int start = from, end; start < toHour; start = end) {
                if (hoursLeft <= 0 || page.getLinesCount() >= listing.getLimit()) {
                    page.getNextBuilder().setTenant(tenant).setHour(start);
                    return;
                }
                end = step == 0 ? toHour : Math.min(toHour, (start / step + 1) * step);
                hoursLeft -= end - start;
                MeterLine.Builder line = walk.sum(start, end);
                if (line.getStoredBytes() > 0
                        || !line.getAmounts().equals(Amounts.getDefaultInstance())
                        || !line.getStoredByteHours().isEmpty()) {
                    page.addLines(
                            line.setTenant(tenant).setName(account.getName()).setHour(start));
                }
            }
        }
    }

    /** Goes forward through one tenant's days. */
    private static final class Walk {
        private final Rows.Cursor days;
        private final Deque<HourAmounts> hours = new ArrayDeque<>();
        private long storedBytes;

        Walk(Rows.Cursor days, long storedNow) {
            this.days = days;
            this.storedBytes = days.valid() ? readDay().getOpeningBytes() : storedNow;
        }

        MeterLine.Builder sum(int from, int to) {
            Amounts amounts = Amounts.getDefaultInstance();
            BigInteger byteHours = BigInteger.ZERO;
            int since = from;
            while (!hours.isEmpty() && hours.getFirst().getHour() < to) {
                HourAmounts next = hours.removeFirst();
                if (next.getHour() >= from) {
                    amounts = Metered.plus(amounts, next.getAmounts());
                    byteHours = byteHours.add(storedFor(next.getHour() - since));
                    since = next.getHour();
                }
                storedBytes += next.getAmounts().getGrowthBytes();
                if (hours.isEmpty() && days.valid()) {
                    var _ = readDay();
                }
            }
            byteHours = byteHours.add(storedFor(to - since));
            return MeterLine.newBuilder()
                    .setAmounts(amounts)
                    .setStoredBytes(Math.max(0, storedBytes))
                    .setStoredByteHours(
                            byteHours.signum() == 0 ? ByteString.EMPTY : ByteString.copyFrom(byteHours.toByteArray()));
        }

        /** After a split, one shard may report a drop before the other has reported the table's growth. */
        private BigInteger storedFor(long hourCount) {
            return BigInteger.valueOf(Math.max(0, storedBytes)).multiply(BigInteger.valueOf(hourCount));
        }

        private MeterDay readDay() {
            MeterDay day = StoredMessages.parse(MeterDay.parser(), days.value());
            hours.addAll(day.getHoursList());
            days.next();
            return day;
        }
    }
}
