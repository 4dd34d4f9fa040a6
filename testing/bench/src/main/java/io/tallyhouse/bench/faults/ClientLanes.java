package io.tallyhouse.bench.faults;

/** Divides a load among Java clients, as among a tenant's programs. All of a client's connections share one thread. */
record ClientLanes(int rate, int tables) {
    private static final int WRITES_PER_SECOND = 1_000;

    int count() {
        return Math.min(Math.ceilDiv(rate, WRITES_PER_SECOND), tables);
    }

    /** The busiest tables have the lowest numbers, so they are dealt out in turn. */
    int of(int table) {
        return table % count();
    }
}
