package io.tallyhouse.query.engine;

/**
 * A statement that succeeded.
 *
 * @param isQuery whether it only read
 * @param rows how many rows it returned, or else changed
 * @param filesRead how many files were left after pruning
 * @param transaction the token for its transaction's next statement, or empty
 */
public record StatementOutcome(boolean isQuery, long rows, long filesRead, long bytesRead, String transaction) {
    public StatementOutcome(boolean isQuery, long rows, long filesRead, long bytesRead) {
        this(isQuery, rows, filesRead, bytesRead, "");
    }

    StatementOutcome continuing(String token) {
        return new StatementOutcome(isQuery, rows, filesRead, bytesRead, token);
    }
}
