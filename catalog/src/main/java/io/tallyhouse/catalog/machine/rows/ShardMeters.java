package io.tallyhouse.catalog.machine.rows;

import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.metering.HourAmounts;
import io.tallyhouse.catalog.protocol.metering.MetersWanted;
import io.tallyhouse.catalog.protocol.metering.ReportedMeters;
import io.tallyhouse.catalog.protocol.metering.ShardMeter;
import io.tallyhouse.catalog.protocol.metering.SizeCheck;
import io.tallyhouse.catalog.protocol.metering.SizeQuestion;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What each tenant's tables have done in this shard, as totals that only a report to its home reads. See journal/design/metering.md.
 */
public final class ShardMeters {
    /** A home that is away for longer gets the oldest amounts under a later hour. */
    private static final int MAX_EARLIER_HOURS = 48;

    private ShardMeters() {}

    static void add(WritableRows rows, int tenant, HourAmounts more) {
        ShardMeter before = rows.get(key(tenant), ShardMeter.parser());
        if (before == null || before.getIsReported()) {
            rows.put(unreportedKey(tenant), TableRows.NO_VALUE);
        }
        ShardMeter.Builder meter = before == null ? ShardMeter.newBuilder().setTenant(tenant) : before.toBuilder();
        List<HourAmounts> ends = new ArrayList<>(meter.getEarlierList());
        ends.add(meter.getLatest());
        int place = ends.size() - 1;
        while (place > 0 && ends.get(place).getHour() > more.getHour()) {
            place--;
        }
        if (ends.get(place).getHour() < more.getHour()) {
            ends.add(
                    place + 1,
                    ends.get(place++).toBuilder().setHour(more.getHour()).build());
        }
        ends.subList(place, ends.size())
                .replaceAll(end -> end.toBuilder()
                        .setAmounts(Metered.plus(end.getAmounts(), more.getAmounts()))
                        .build());
        rows.put(
                key(tenant),
                meter.setVersion(meter.getVersion() + 1)
                        .setIsReported(false)
                        .setLatest(ends.removeLast())
                        .clearEarlier()
                        .addAllEarlier(ends.subList(Math.max(0, ends.size() - MAX_EARLIER_HOURS), ends.size()))
                        .build());
    }

    public static TableReply.Builder page(MetersWanted wanted, Rows rows) {
        ShardRowKind kind = wanted.getReportedToo() ? ShardRowKind.METER : ShardRowKind.UNREPORTED_METER;
        TableReply.Builder reply = TableReply.newBuilder()
                .setIdFloor(Rebuilds.floor(Censuses.read(rows)).value());
        try (Rows.Cursor cursor = rows.scan(
                kind.key().addInt(wanted.getAfterTenant()).end(), kind.key().end())) {
            for (; cursor.valid() && reply.getMetersCount() < Metered.SHARD_METERS_PER_PAGE; cursor.next()) {
                int tenant = Key.intAt(cursor.key(), cursor.key().length - Integer.BYTES);
                reply.addMeters(Objects.requireNonNull(rows.get(key(tenant), ShardMeter.parser())));
            }
        }
        return reply.setHasUnsettled(TableMeters.areAnyUnsettled(rows));
    }

    /** Only the review after a rebuild asks. It is one read, since no two would be of the same moment. */
    public static TableReply.Builder check(SizeQuestion question, Rows rows) {
        ShardMeter meter = rows.get(key(question.getTenant()), ShardMeter.parser());
        SizeCheck.Builder check = SizeCheck.newBuilder().setHasMeter(meter != null);
        if (question.getCountsTables()) {
            long settled = ShardTenants.tablesOf(
                            rows,
                            Target.newBuilder().setTenant(question.getTenant()).build(),
                            Integer.MAX_VALUE)
                    .stream()
                    .flatMap(table -> Stream.ofNullable(TableRows.stored(table, rows)))
                    .mapToLong(row -> row.getMeteredBytes()
                            - row.getUnsettled().getAmounts().getGrowthBytes())
                    .sum();
            check.setMovedBytes(settled
                    - (meter == null ? 0 : meter.getLatest().getAmounts().getGrowthBytes()));
        }
        return TableReply.newBuilder()
                .setIdFloor(Rebuilds.floor(Censuses.read(rows)).value())
                .setSizeCheck(check);
    }

    /** Their homes have these versions. */
    public static TableReply.Builder reported(ReportedMeters reported, WritableRows rows) {
        for (ShardMeter sent : reported.getMetersList()) {
            int tenant = sent.getTenant();
            ShardMeter meter = rows.get(key(tenant), ShardMeter.parser());
            if (meter != null && meter.getVersion() == sent.getVersion()) {
                rows.put(
                        key(tenant),
                        meter.toBuilder().clearEarlier().setIsReported(true).build());
                rows.delete(unreportedKey(tenant));
            } else if (meter != null) {
                List<HourAmounts> unheard = meter.getEarlierList().stream()
                        .filter(end -> end.getHour() >= sent.getLatest().getHour())
                        .toList();
                if (unheard.size() < meter.getEarlierCount()) {
                    rows.put(
                            key(tenant),
                            meter.toBuilder()
                                    .clearEarlier()
                                    .addAllEarlier(unheard)
                                    .build());
                }
            }
        }
        return TableReply.newBuilder();
    }

    private static byte[] key(int tenant) {
        return ShardRowKind.METER.key().addInt(tenant).bytes();
    }

    private static byte[] unreportedKey(int tenant) {
        return ShardRowKind.UNREPORTED_METER.key().addInt(tenant).bytes();
    }
}
