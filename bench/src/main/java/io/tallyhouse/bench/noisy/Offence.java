package io.tallyhouse.bench.noisy;

import java.util.Locale;

/** The ways in which a tenant can be a bad neighbour. */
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
    CROWD;

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
