package io.tallyhouse.catalog.protocol;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;

/** What the query ledger and its clients both know. */
public final class LedgerRules {
    public static final int MAX_LISTED = 100;
    public static final int MAX_TIDIED = 64;

    /** Releases up to 0.3.0 kept every query here. */
    public static final int FIRST_SHARD = 1;

    private LedgerRules() {}

    public static RequestException noSuchQuery() {
        return Failure.NOT_FOUND.because("there is no such query");
    }
}
