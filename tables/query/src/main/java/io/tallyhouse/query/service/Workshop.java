package io.tallyhouse.query.service;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.SqlEngine;
import io.tallyhouse.query.results.Results;
import io.tallyhouse.runtime.Repeats;
import java.time.InstantSource;
import java.util.function.BiConsumer;

/** What running and tidying a query need. */
record Workshop(
        QueryLedgers ledgers,
        QueryWaiters waiters,
        Offers offers,
        SqlEngine engine,
        Submitters submitters,
        Results results,
        BiConsumer<TenantAccount, Amounts> meter,
        InstantSource clock,
        MeterRegistry metrics) {

    QueryLedger ledgerOf(Query query) {
        return ledgers.of(query.getSubmitter().getHomeShard());
    }

    /** Runs a step of background work, which is simply tried again later if it fails. */
    static void attempt(String purpose, Runnable step) {
        Repeats.attempt(purpose, step);
    }

    static boolean mayPass(RequestException failure) {
        return failure.failure() == Failure.UNAVAILABLE || failure.failure() == Failure.UNKNOWN;
    }
}
