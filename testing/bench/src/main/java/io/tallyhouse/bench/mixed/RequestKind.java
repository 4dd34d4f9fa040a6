package io.tallyhouse.bench.mixed;

import java.util.Locale;

/** What is timed apart, in the order of the report, with its target for p99  if it has one. */
public enum RequestKind {
    COMMIT_OF_1_FILE(15),
    WHOLE_WRITE_OF_1_FILE(30),
    COMMIT_OF_2_TO_6_FILES(20),
    COMMIT_OF_50_TO_500_FILES(150),
    COMMIT_ON_A_TICK(0),
    COMMIT_BETWEEN_TICKS(0),
    HEAD(10),
    PIN(12),
    RELEASE(0),
    LISTING(0),
    LISTING_OF_1000_FILES(40),
    LOAD(30),
    LOAD_OF_THE_LARGEST_TABLE(30),
    LOAD_OF_THE_BACKFILLED_TABLE(30),
    MANIFEST_LIST(0),
    LOAD_WITH_ITS_MANIFEST_LIST(40),
    ENGINE_LOAD(30),
    ENGINE_LOAD_IN_A_BURST(30),
    ENGINE_UPLOAD(0),
    ENGINE_COMMIT(50),
    ENGINE_WHOLE_APPEND(0),
    APPEND_OUTSIDE_A_BURST(100),
    APPEND_IN_A_BURST(1000),
    CREATE(50),
    RENAME(50),
    DROP(50),
    /** The generator's own delay in starting a query, append or create. It is part of their first request's time. */
    OTHERS_SENT_LATE_BY(0),
    /** How long each of their requests waited in the generator for a connection. It is part of that request's time. */
    OTHERS_WITH_NO_CONNECTION(0);

    private final int targetMs;

    RequestKind(int targetMs) {
        this.targetMs = targetMs;
    }

    /** 0 if it has none. */
    int targetMs() {
        return targetMs;
    }

    public String key() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
