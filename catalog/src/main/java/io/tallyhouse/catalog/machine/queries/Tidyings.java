package io.tallyhouse.catalog.machine.queries;

import io.tallyhouse.catalog.machine.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.LedgerRules;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.QueryReply;

/** The steps after a query's end: release its pins, erase its text and result, and forget it. */
final class Tidyings {

    private static final int MAX_CLAIMED_BYTES = 1 << 20;

    private static final int MAX_ERASED = 1000;

    private Tidyings() {}

    /** Each is offered again after the lease, unless it is reported done. */
    static QueryReply.Builder claim(long leaseMs, QueryEdits edits) {
        QueryReply.Builder reply = QueryReply.newBuilder();
        long bytes = 0;
        for (Query query : edits.due(Kind.TIDYING, LedgerRules.MAX_TIDIED)) {
            QueryRecord record = edits.read()
                    .forWorker(edits.put(query.toBuilder().setDueMs(edits.now().logTimeMs() + leaseMs)));
            reply.addRecords(record);
            bytes += record.getSerializedSize();
            if (bytes > MAX_CLAIMED_BYTES) {
                break;
            }
        }
        return reply;
    }

    static void done(QueryCommand.Tidied tidied, QueryEdits edits) {
        for (QueryCommand.Tidied.Step step : tidied.getStepsList()) {
            edits.read()
                    .find(step.getId())
                    .filter(query -> !QueryStates.isOpen(query) && query.getTidying() == step.getTidying())
                    .ifPresent(query -> advance(query, edits));
        }
    }

    /** Returns whether it has queries left. Nobody can resend its requests, so their keys need not be kept. */
    static boolean eraseTenant(int tenant, QueryEdits edits) {
        for (Query query : edits.read().of(tenant, MAX_ERASED)) {
            if (query.getTidying() == Query.Tidying.FORGET) {
                edits.forget(query.getId());
            } else if (!query.getLifetimes().equals(Lifetimes.getDefaultInstance())) {
                Query.State state = QueryStates.isOpen(query) ? Query.State.CANCELLED : query.getState();
                edits.put(QueryStates.ended(query, state, edits.now()).clearLifetimes());
            }
        }
        return !edits.read().of(tenant, 1).isEmpty();
    }

    private static void advance(Query query, QueryEdits edits) {
        QueryId id = query.getId();
        if (query.getTidying() == Query.Tidying.RELEASE) {
            edits.putJob(id, edits.read().job(id).toBuilder().clearCheckpoint().build());
            edits.put(query.toBuilder().setTidying(Query.Tidying.ERASE).setDueMs(QueryStates.resultEndMs(query)));
        } else {
            // The row outlasts its request key's promise, so that a resend never runs a write again.
            edits.deleteJob(id);
            edits.put(QueryStates.erased(query)
                    .setTidying(Query.Tidying.FORGET)
                    .setDueMs(query.getEndedMs()
                            + KeyLifetimes.keptMs(query.getLifetimes().getKeyMs())));
        }
    }
}
