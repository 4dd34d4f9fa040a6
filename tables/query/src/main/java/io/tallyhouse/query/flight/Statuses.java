package io.tallyhouse.query.flight;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.function.Supplier;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.memory.OutOfMemoryException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns our failures into Flight's. */
final class Statuses {
    private static final Logger LOG = LoggerFactory.getLogger(Statuses.class);

    private Statuses() {}

    static <T> T translating(Supplier<T> work) {
        try {
            return work.get();
        } catch (RuntimeException failure) {
            throw of(failure);
        }
    }

    static FlightRuntimeException of(Exception problem) {
        return switch (problem) {
            case FlightRuntimeException own -> own;
            case RequestException refusal ->
                status(refusal.failure()).withDescription(refusal.getMessage()).toRuntimeException();
            case OutOfMemoryException _ ->
                CallStatus.RESOURCE_EXHAUSTED
                        .withDescription("this node is sending too many results")
                        .toRuntimeException();
            default -> {
                LOG.error("a Flight call failed", problem);
                yield CallStatus.INTERNAL
                        .withDescription("the server failed; its log has the cause")
                        .toRuntimeException();
            }
        };
    }

    /** For trouble in getting a submitted query's outcome or rows, which must not pass for the query's own failure. */
    static FlightRuntimeException outcomeUnknown(String queryId, Exception problem) {
        return problem instanceof FlightRuntimeException own
                ? own
                : CallStatus.UNKNOWN
                        .withDescription("query %s may have changed what it names: %s"
                                .formatted(queryId, of(problem).getMessage()))
                        .toRuntimeException();
    }

    private static CallStatus status(Failure failure) {
        return switch (failure) {
            case UNAUTHENTICATED -> CallStatus.UNAUTHENTICATED;
            case FORBIDDEN -> CallStatus.UNAUTHORIZED;
            case NOT_FOUND, NO_SUCH_TABLE, NO_SUCH_VIEW, NO_SUCH_NAMESPACE -> CallStatus.NOT_FOUND;
            case ALREADY_EXISTS -> CallStatus.ALREADY_EXISTS;
            case UNAVAILABLE -> CallStatus.UNAVAILABLE;
            case UNKNOWN -> CallStatus.UNKNOWN;
            default -> CallStatus.INVALID_ARGUMENT;
        };
    }
}
