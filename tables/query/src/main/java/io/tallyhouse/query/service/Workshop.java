package io.tallyhouse.query.service;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.queries.QueryLedger;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.SqlEngine;
import io.tallyhouse.query.results.Results;
import java.time.InstantSource;

/** What running and tidying a query need. */
record Workshop(
        QueryLedger ledger,
        SqlEngine engine,
        Submitters submitters,
        Results results,
        InstantSource clock,
        MeterRegistry metrics) {
    static boolean mayPass(RequestException failure) {
        return failure.failure() == Failure.UNAVAILABLE || failure.failure() == Failure.UNKNOWN;
    }
}
