package io.tallyhouse.query.engine.child;

/** DuckDB refused or failed a statement. The message is its own. */
final class DuckException extends RuntimeException {
    DuckException(String message) {
        super(message, null, false, false);
    }

    /** After any other exception the state of the process is unknown. The worker ends it at an internal error. */
    static String describe(Throwable problem) {
        return problem instanceof DuckException ? String.valueOf(problem.getMessage()) : "INTERNAL Error: " + problem;
    }
}
