package io.tallyhouse.catalog.queries;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.KeyLifetimes;
import io.tallyhouse.catalog.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.queries.proto.Problem;
import io.tallyhouse.catalog.queries.proto.Query;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.Rows;
import java.util.Arrays;

/**
 * What becomes of the queries that were first sent before the ledger may have gone back in time. Such a query may still
 * read. It never makes a new change, and no write among them claims to have changed nothing.
 */
final class Rollbacks {
    private static final Problem UNKNOWN_OUTCOME = QueryStates.problem(Failure.UNKNOWN.because(
            "a write may or may not have landed: the query or its key dates from before the cluster was rebuilt,"
                    + " restored or rebooted; check its effect, and use a new key to run it again"));

    private Rollbacks() {}

    /** A saved change is not resent, since its table may have gone back too, and forgotten that it refused it. */
    static void rebuilt(QueryEdits edits) {
        edits.rows().put(Kind.REBUILT_AT.start(), Longs.toByteArray(edits.now().wallTimeMs()));
        for (Query query : edits.read().open()) {
            edits.put(query.toBuilder().setMayHaveEnded(true).setMayNotResend(query.getCommitting()));
        }
    }

    /** Whether an unknown key is dated before the last rebuild. A margin would fail the first writes after it. */
    static boolean mayHaveLost(String key, Rows rows) {
        long timeMs = KeyLifetimes.timeMs(key);
        byte[] rebuiltAt = rows.get(Kind.REBUILT_AT.start());
        return timeMs != 0 && rebuiltAt != null && timeMs < Longs.fromByteArray(rebuiltAt);
    }

    static boolean isNoted(long doubt, Rows rows) {
        return Arrays.equals(rows.get(Kind.DOUBT.start()), Longs.toByteArray(doubt));
    }

    /** Only once, since later queries are sound. It is most likely a power cut, so saved changes are still resent. */
    static void note(long doubt, QueryEdits edits) {
        if (!isNoted(doubt, edits.rows())) {
            edits.rows().put(Kind.DOUBT.start(), Longs.toByteArray(doubt));
            edits.read().open().forEach(query -> edits.put(query.toBuilder().setMayHaveEnded(true)));
        }
    }

    /** Replaces the outcome of a query that is ending, unless it holds whatever a lost run did. */
    static Query.Builder judged(Query.Builder query) {
        if (!query.getMayHaveEnded() || QueryStates.isOpen(query)) {
            return query;
        }
        query.clearMayHaveEnded();
        boolean holds = (query.getOnlyReads() && !query.getCommitting())
                || (query.getState() == Query.State.FINISHED
                        && (query.getCommitting() || !query.getResult().hasRowsChanged()));
        return holds ? query : query.setState(Query.State.FAILED).clearResult().setProblem(UNKNOWN_OUTCOME);
    }
}
