package io.tallyhouse.query.service;

import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.results.Results;
import java.time.Duration;
import java.time.InstantSource;

/** Deletes the pages that a paused worker has written after their query was erased. */
record StrayResults(QueryLedgers ledgers, Results results, Lifetimes lifetimes, InstantSource clock) {
    /** A listing asks every node of the store, so only this shard's leader sweeps. */
    static final int SWEEPING_SHARD = 1;

    static final Duration INTERVAL = Duration.ofSeconds(30);

    void sweep() {
        for (QueryId id :
                results.submittedBefore(clock.instant().minusMillis(lifetimes.getRunMs() + lifetimes.getResultMs()))) {
            // A page's key does not say which shard has its query.
            if (ledgers.all().stream().noneMatch(ledger -> mayNeed(ledger, id))) {
                results.erase(id);
            }
        }
    }

    private static boolean mayNeed(QueryLedger ledger, QueryId id) {
        try {
            return ledger.find(id).getQuery().getTidying() != Query.Tidying.FORGET;
        } catch (RequestException failure) {
            return failure.failure() != Failure.NOT_FOUND;
        }
    }
}
