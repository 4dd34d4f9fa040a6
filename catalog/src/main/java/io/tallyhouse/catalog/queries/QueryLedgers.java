package io.tallyhouse.catalog.queries;

import io.tallyhouse.catalog.queries.proto.QueryId;
import io.tallyhouse.catalog.queries.proto.QueryQuestion;
import io.tallyhouse.catalog.queries.proto.QueryRecord;
import io.tallyhouse.catalog.table.ShardCount;
import io.tallyhouse.catalog.tenants.TenantAccount;
import io.tallyhouse.replication.Groups;
import java.util.Comparator;
import java.util.List;

/** The ledgers of all shards. */
public record QueryLedgers(Groups groups, ShardCount shards) {
    private static final Comparator<QueryId> LISTING_ORDER =
            Comparator.comparingInt(QueryId::getTenant).thenComparing(QueryId::getUuid, Comparator.reverseOrder());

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
