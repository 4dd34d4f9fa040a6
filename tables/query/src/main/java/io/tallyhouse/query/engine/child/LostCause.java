package io.tallyhouse.query.engine.child;

/**
 * When one of DuckDB's threads fails, it interrupts the others. The thread that fetches a streamed result may see only
 * that interruption, and DuckDB then forgets the error. A query that does not stream always reports it.
 */
public final class LostCause {
    public static final String NOT_REPEATED = "the query failed midway, DuckDB did not keep the cause, "
            + "and it did not fail when it was run again to find it";

    private LostCause() {}

    /** We never interrupt DuckDB: a statement is stopped by ending its process. */
    public static boolean isBehind(String error) {
        return error.startsWith("INTERRUPT Error");
    }

    /** Computes every row of the query, and keeps none. */
    public static String rehearsalOf(String query) {
        return "EXPLAIN ANALYZE " + query;
    }
}
