package io.tallyhouse.catalog.queries;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.queries.proto.Problem;
import io.tallyhouse.catalog.queries.proto.Query;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.Rows;
import java.util.Arrays;

/**
 * What becomes of the queries that were open when the ledger may have gone back in time. Such a query may still read,
 * and resend a change that it had saved with its key. It never makes a new change, or claims to have changed nothing.
 */
final class Rollbacks {
    private static final Problem UNKNOWN_OUTCOME = QueryStates.problem(
            Failure.UNKNOWN.because(
                    "a write may or may not have landed: the query was open when the cluster was rebuilt, restored or rebooted"));

    private Rollbacks() {}

    static void distrustOpenQueries(QueryEdits edits) {
        edits.read().open().forEach(query -> edits.put(query.toBuilder().setMayHaveEnded(true)));
    }

    static boolean isNoted(long doubt, Rows rows) {
        return Arrays.equals(rows.get(Kind.DOUBT.start()), Longs.toByteArray(doubt));
    }

    /** Only once, since the queries that are submitted afterwards are sound. */
    static void note(long doubt, QueryEdits edits) {
        if (!isNoted(doubt, edits.rows())) {
            edits.rows().put(Kind.DOUBT.start(), Longs.toByteArray(doubt));
            distrustOpenQueries(edits);
        }
    }

    /** Replaces the outcome of a query that is ending, unless it holds whatever a lost run did. */
    static Query.Builder judged(Query.Builder query) {
        if (!query.getMayHaveEnded() || QueryStates.isOpen(query)) {
            return query;
        }
        query.clearMayHaveEnded();
        boolean holds = query.getState() == Query.State.FINISHED
                && (query.getCommitting() || !query.getResult().hasRowsChanged());
        return holds ? query : query.setState(Query.State.FAILED).clearResult().setProblem(UNKNOWN_OUTCOME);
    }
}
