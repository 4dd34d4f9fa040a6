package io.tallyhouse.admission;

/**
 * The kinds of work that gain more from throughput than from promptness, and so are paced while others commit. Those
 * that are in demand get equal parts, so a flood of one kind leaves the others theirs.
 */
enum Bulk {
    DDL("DDL", 4_000),
    LISTINGS("listings", 130),
    LARGE_COMMITS("large commits", 370);

    private final String label;
    private final long cpuMicrosPerUnit;

    /** @param cpuMicrosPerUnit roughly what one unit of its limit takes, on all replicas together */
    Bulk(String label, long cpuMicrosPerUnit) {
        this.label = label;
        this.cpuMicrosPerUnit = cpuMicrosPerUnit;
    }

    String label() {
        return label;
    }

    long cpuNanos(long cost) {
        return cost * cpuMicrosPerUnit * 1000;
    }
}
