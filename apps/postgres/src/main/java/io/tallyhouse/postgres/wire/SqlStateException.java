package io.tallyhouse.postgres.wire;

import io.tallyhouse.model.RequestException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error as its client is told it. */
public final class SqlStateException extends RuntimeException {
    private static final Logger LOG = LoggerFactory.getLogger(SqlStateException.class);

    private final SqlState state;

    SqlStateException(SqlState state, String message) {
        super(message, null, false, false);
        this.state = state;
    }

    public static SqlStateException of(RuntimeException problem) {
        return switch (problem) {
            case SqlStateException own -> own;
            case RequestException refusal -> SqlState.of(refusal).because(refusal.getMessage());
            default -> {
                LOG.error("A request on the PostgreSQL port failed", problem);
                yield SqlState.INTERNAL_ERROR.because("the server failed; its log has the cause");
            }
        };
    }

    public SqlState state() {
        return state;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
