package io.tallyhouse.catalog.client.metering;

import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.metering.MeterAccount.Source;
import io.tallyhouse.catalog.protocol.metering.ShardReading;
import io.tallyhouse.catalog.protocol.metering.ShardReadings;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.upgrade.Change;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Brings a tenant's stored bytes back in line with its tables after a rebuild. They are the sum of the shards' meters, which
 * misses what a shard without a meter has lost, and what one half of a split has lost or regained.
 */
public record SizeRecount(Metering metering, TableLifecycle tables) {
    /** The source, in place of a shard, of what splits and rebuilds together have left over. */
    private static final int CORRECTION = 0;

    public void recount(TenantAccount tenant) {
        if (!metering.shards().groups().has(Change.RECOUNTED_SIZES)) {
            return;
        }
        // Before the shards, so that one which does not answer for a source is known to be lost, and not new.
        List<Source> sources = metering.shards()
                .query(tenant, HomeQuery.newBuilder().setMeterAccount(true))
                .getMeterAccount()
                .getSourcesList();
        Map<Integer, TableReply> shards = ask(tenant, sources);
        ShardReadings.Builder readings = ShardReadings.newBuilder();
        Source corrected = Source.getDefaultInstance();
        for (Source source : sources) {
            TableReply now = shards.get(source.getShard());
            if (source.getShard() == CORRECTION) {
                corrected = source;
            } else if (now == null || (!now.getSizeCheck().getHasMeter() && now.getIdFloor() <= source.getEra())) {
                readings.addReadings(reading(tenant, source.getShard(), source.getEra(), source.getVersion(), 0)
                        .setIsLost(true));
            } else if (!now.getSizeCheck().getHasMeter()) {
                readings.addReadings(reading(tenant, source.getShard(), now.getIdFloor(), 0, 0));
            }
        }
        long leftOver = shards.values().stream()
                .mapToLong(reply -> reply.getSizeCheck().getMovedBytes())
                .sum();
        if (leftOver != corrected.getTotals().getGrowthBytes()) {
            readings.addReadings(reading(tenant, CORRECTION, 0, corrected.getVersion() + 1, leftOver));
        }
        if (readings.getReadingsCount() > 0) {
            metering.report(tenant.homeShard(), HomeCommand.newBuilder().setMeterTables(readings));
        }
    }

    private Map<Integer, TableReply> ask(TenantAccount tenant, List<Source> sources) {
        List<Integer> existing = metering.shardCount().allShards();
        Set<Integer> split = metering.shardCount().splits().all().stream()
                .map(ShardSplit::getFamily)
                .collect(Collectors.toSet());
        Map<Integer, TableReply> shards = new HashMap<>();
        Stream.concat(split.stream(), sources.stream().map(Source::getShard).filter(existing::contains))
                .distinct()
                .forEach(family -> shards.putAll(tables.checkSizes(family, tenant.id(), split.contains(family))));
        return shards;
    }

    /** The home files it under its own hour. */
    private static ShardReading.Builder reading(TenantAccount tenant, int shard, long era, long version, long bytes) {
        ShardReading.Builder reading = ShardReading.newBuilder().setShard(shard).setEra(era);
        reading.getMeterBuilder()
                .setTenant(tenant.id())
                .setVersion(version)
                .getLatestBuilder()
                .setHour(Integer.MAX_VALUE)
                .getAmountsBuilder()
                .setGrowthBytes(bytes);
        return reading;
    }
}
