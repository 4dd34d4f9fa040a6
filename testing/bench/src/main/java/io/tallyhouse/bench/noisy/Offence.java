package io.tallyhouse.bench.noisy;

import java.util.Locale;

/** The ways in which a tenant can be a bad or a heavy neighbour. */
public enum Offence {
    /** One tenant creates 100,000 tables an hour. */
    TABLES,
    /** One tenant tries for a hundred times that. */
    TABLE_FLOOD,
    /** Idle and slow connections to both ports, with and without a token. */
    CONNECTIONS,
    /** One tenant resends a commit that cannot land, and never waits. */
    RETRY_STORM,
    /** One tenant sends huge commits, and lists all its files over and over. */
    HUGE,
    /** Hundreds of tenants create and drop tables as fast as they can. */
    CROWD,
    /** Four tenants each post eight backfills of events at a time. */
    BACKFILLS,
    /** No offence: one tenant commits 30 files of 100 columns, 20 times a second. */
    WIDE_COMMITS,
    /** No offence: one tenant loads a table that gets 5 such commits a second. */
    WIDE_LOADS;

    /** Its own requests are timed, and it takes no part when all offences come together. */
    public boolean isHonest() {
        return this == WIDE_COMMITS || this == WIDE_LOADS;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
