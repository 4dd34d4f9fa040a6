package io.tallyhouse.catalog.client.metering;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.client.tenants.OperatorLimits;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.metering.MeterLine;
import io.tallyhouse.catalog.protocol.metering.MeterListing;
import io.tallyhouse.catalog.protocol.metering.MeterPage;
import io.tallyhouse.catalog.protocol.metering.MeterPosition;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What tenants have used, from any node. */
public record Metering(HomeShards shards, ShardCount shardCount, OperatorLimits.InForce limits) {
    public record Position(int shard, MeterPosition within) {
        public static final Position START = new Position(0, MeterPosition.getDefaultInstance());
    }

    /** @param next empty at the end */
    public record Lines(List<MeterLine> lines, Optional<Position> next) {}

    /** Every tenant's, deleted ones' too. It fails while a home shard is down, since a bill must not be short. */
    public Lines ofAll(MeterListing listing, Position from) {
        return read(shardCount.allShards(), listing, from);
    }

    public Lines of(TenantAccount tenant, MeterListing listing, Position from) {
        return read(
                List.of(tenant.homeShard()),
                listing.toBuilder().setTenant(tenant.id()).build(),
                from);
    }

    /** A meter for this node's worker. */
    public SqlMeter newSqlMeter(InstantSource clock) {
        return new SqlMeter(this, clock);
    }

    /** Every node is told of the tenants that the report has taken past a quota, or back under it. */
    HomeReply report(int home, HomeCommand.Builder report) {
        HomeReply reply = shards.propose(home, report);
        reply.getLimitsList().forEach(limits::spread);
        return reply;
    }

    private Lines read(List<Integer> homes, MeterListing listing, Position from) {
        List<MeterLine> lines = new ArrayList<>();
        for (int shard : homes.stream().filter(home -> home >= from.shard()).toList()) {
            MeterPage page = MeterPage.newBuilder()
                    .setNext(shard == from.shard() ? from.within() : Position.START.within())
                    .build();
            while (page.hasNext()) {
                int room = listing.getLimit() - lines.size();
                if (room == 0) {
                    return new Lines(lines, Optional.of(new Position(shard, page.getNext())));
                }
                page = shards.query(
                                shard,
                                HomeQuery.newBuilder()
                                        .setMetering(listing.toBuilder()
                                                .setStart(page.getNext())
                                                .setLimit(room)))
                        .getMetering();
                lines.addAll(page.getLinesList());
            }
        }
        return new Lines(lines, Optional.empty());
    }
}
