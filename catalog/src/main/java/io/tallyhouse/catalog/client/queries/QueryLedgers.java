package io.tallyhouse.catalog.client.queries;

import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryQuestion;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import java.util.Comparator;
import java.util.List;

/** The ledgers of all shards. */
public record QueryLedgers(Groups groups, ShardCount shards) implements Gate {
    private static final Comparator<QueryId> LISTING_ORDER =
            Comparator.comparingInt(QueryId::getTenant).thenComparing(QueryId::getUuid, Comparator.reverseOrder());

    @Override
    public Level level() {
        return groups.level();
    }

    public QueryLedger of(int homeShard) {
        return new QueryLedger(groups, homeShard);
    }

    public QueryLedger of(TenantAccount tenant) {
        return of(tenant.homeShard());
    }

    public List<QueryLedger> all() {
        return shards.allShards().stream().map(this::of).toList();
    }

    public List<QueryLedger> ledHere() {
        return groups.ledHere().stream()
                .filter(group -> group != Groups.ROOT)
                .map(this::of)
                .toList();
    }

    /** As {@link QueryLedger#list}, for an operator who wants every tenant's. It fails while any shard is down. */
    public List<QueryRecord> list(QueryQuestion.Listing.Builder listing) {
        return all().stream()
                .flatMap(ledger -> ledger.list(listing).stream())
                .sorted(Comparator.comparing(record -> record.getQuery().getId(), LISTING_ORDER))
                .limit(listing.getLimit())
                .toList();
    }
}
