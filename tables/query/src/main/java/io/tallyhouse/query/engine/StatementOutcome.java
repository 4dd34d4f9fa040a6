package io.tallyhouse.query.engine;

/**
 * A statement that succeeded.
 *
 * @param isQuery whether it only read
 * @param rows how many rows it returned, or else changed
 * @param filesRead how many files were left after pruning
 */
public record StatementOutcome(boolean isQuery, long rows, long filesRead, long bytesRead) {}
