package io.tallyhouse.catalog.machine.queries;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.queries.Problem;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.Arrays;

/**
 * What becomes of the queries that were first sent before the ledger may have gone back in time. Such a query may still
 * read. It never makes a new change, and no write among them claims to have changed nothing.
 */
final class Rollbacks {
    private static final Problem UNKNOWN_OUTCOME = QueryStates.problem(Failure.UNKNOWN.because(
            "a write may or may not have landed: the query or its key may date from before the cluster was rebuilt or"
                    + " restored; check its effect, and use a new UUIDv7 key, or none, to run it again"));

    /** A key that is dated further ahead is from a clock that cannot say when it was first sent. */
    private static final long MOST_AHEAD_MS = 5_000;

    private Rollbacks() {}

    static void rebuilt(QueryEdits edits) {
        noteRebuild(edits.now().wallTimeMs(), edits.rows());
        edits.read().open().forEach(query -> edits.put(doubted(query.toBuilder())));
    }

    /** A saved change is not resent, since its table may have gone back too, and forgotten that it refused it. */
    static Query.Builder doubted(Query.Builder open) {
        return open.setMayHaveEnded(true).setMayNotResend(open.getCommitting());
    }

    /** Zero if the ledger has never gone back. */
    static long rebuiltAtMs(Rows rows) {
        byte[] stored = rows.get(Kind.REBUILT_AT.start());
        return stored == null ? 0 : Longs.fromByteArray(stored);
    }

    static void noteRebuild(long atMs, WritableRows rows) {
        if (atMs > rebuiltAtMs(rows)) {
            rows.put(Kind.REBUILT_AT.start(), Longs.toByteArray(atMs));
        }
    }

    /** Whether a key that the ledger does not know may have been used before the last rebuild. */
    static boolean mayHaveLost(QueryCommand command, QueryEdits edits) {
        QueryCommand.Submit submit = command.getSubmit();
        long rebuiltAtMs = submit.getMayBeResent() ? rebuiltAtMs(edits.rows()) : 0;
        if (rebuiltAtMs == 0) {
            return false;
        }
        long keyTimeMs = KeyLifetimes.timeMs(KeyLifetimes.origin(submit.getKey().getKey()));
        long nowMs = edits.now().wallTimeMs();
        if (keyTimeMs != 0 && keyTimeMs <= nowMs + MOST_AHEAD_MS) {
            return keyTimeMs < rebuiltAtMs;
        }
        return command.getRules() >= CommandRules.RELEASE_0_4
                && nowMs < rebuiltAtMs + submit.getLifetimes().getKeyMs();
    }

    /** Replays a command of 0.3.0, whose writes have been reported as failed. */
    static void note(long doubt, QueryEdits edits) {
        if (!Arrays.equals(edits.rows().get(Kind.DOUBT.start()), Longs.toByteArray(doubt))) {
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
