package io.tallyhouse.catalog.protocol;

import io.tallyhouse.catalog.protocol.queries.Problem;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryOrBuilder;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.LogPosition;

/** What a query's row means. */
public final class QueryStates {
    private QueryStates() {}

    public static boolean isOpen(QueryOrBuilder query) {
        return query.getState() == Query.State.QUEUED || query.getState() == Query.State.RUNNING;
    }

    /** Whether one who waits for its end, or for so many of its pages, must go on waiting. */
    public static boolean isAwaited(Query query, long pages) {
        return isOpen(query) && query.getStream().getPages() < pages;
    }

    /** How many can be read now. */
    public static int pages(Query query) {
        return query.hasResult()
                ? query.getResult().getPages()
                : query.getStream().getPages();
    }

    public static Problem problem(RequestException failure) {
        return Problem.newBuilder()
                .setFailure(failure.failure().name())
                .setMessage(failure.getMessage())
                .build();
    }

    public static RequestException failure(Problem problem) {
        return Failure.valueOf(problem.getFailure()).because(problem.getMessage());
    }

    public static boolean isHeld(Query query, int attempt) {
        return query.getState() == Query.State.RUNNING && query.getAttempt() == attempt;
    }

    public static Query.Builder ended(Query query, Query.State state, LogPosition now) {
        return query.toBuilder()
                .setState(state)
                .setEndedMs(now.logTimeMs())
                .setEndedAtMs(now.wallTimeMs())
                .setDueMs(now.logTimeMs());
    }

    public static long resultEndMs(Query query) {
        return query.getEndedMs() + query.getLifetimes().getResultMs();
    }

    /** An error may quote the statement or a row, so it goes with the result. */
    public static Query.Builder erased(Query query) {
        Query.Builder erased = query.toBuilder();
        if (query.hasProblem()) {
            erased.getProblemBuilder()
                    .setMessage("the error's text has expired")
                    .clearTransaction();
        }
        if (query.hasResult()) {
            erased.getResultBuilder().clearInlinePage().clearTransaction();
        }
        return erased;
    }
}
