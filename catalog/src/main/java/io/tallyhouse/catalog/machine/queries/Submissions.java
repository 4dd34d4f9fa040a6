package io.tallyhouse.catalog.machine.queries;

import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.Share;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.replication.LogPosition;
import java.util.Optional;

/** What users do to queries. */
final class Submissions {
    private Submissions() {}

    static Query submit(QueryCommand command, QueryEdits edits) {
        QueryCommand.Submit submit = command.getSubmit();
        int tenant = submit.getId().getTenant();
        RequestKey key = submit.getKey();
        LogPosition now = edits.now();
        Optional<Query> known = edits.read().withKey(tenant, key.getKey());
        if (known.isPresent()) {
            if (known.get().getFingerprint() != key.getFingerprint()) {
                throw Failure.INVALID.because("request key " + key.getKey() + " was used for a different request");
            }
            return known.get();
        }
        KeyLifetimes.requireRecent(
                key.getKey(), now.wallTimeMs(), submit.getLifetimes().getKeyMs());
        if (submit.getSpentQuotaCpuSeconds() > 0) {
            throw Failure.FORBIDDEN.because(
                    "this tenant has spent its limit '%s' of %d. Until midnight UTC, SQL can only delete and drop"
                            .formatted(Metered.CPU_SECONDS_PER_DAY, submit.getSpentQuotaCpuSeconds()));
        }
        Share share = edits.read().share(tenant);
        if (share.getQueued() + share.getRunning() >= submit.getMaxOpen()) {
            throw Failure.UNAVAILABLE.because("this tenant is at its limit 'open-queries' of " + submit.getMaxOpen());
        }
        long deadlineMs = now.logTimeMs() + submit.getLifetimes().getRunMs();
        edits.putJob(submit.getId(), submit.getJob());
        Query.Builder query = Query.newBuilder();
        if (submit.getOnlyReads() && command.getRules() >= CommandRules.RELEASE_0_4) {
            query.setQueuedBefore(share.getQueued());
        }
        return edits.put(query.setId(submit.getId())
                .setSubmitter(submit.getSubmitter())
                .setLifetimes(submit.getLifetimes())
                .setRequestKey(key.getKey())
                .setFingerprint(key.getFingerprint())
                .setMayHaveEnded(Rollbacks.mayHaveLost(command, edits))
                .setOnlyReads(submit.getOnlyReads())
                .setPool(submit.getPool())
                .setSubmittedAtMs(now.wallTimeMs())
                .setDeadlineMs(deadlineMs)
                .setDueMs(deadlineMs));
    }

    /** The log orders a cancel and the start of a write, so a query that is reported as cancelled changed nothing. */
    static Query cancel(QueryId id, QueryEdits edits) {
        Query query = edits.read().require(id);
        if (!QueryStates.isOpen(query)) {
            return query;
        }
        if (query.getCommitting()) {
            throw Failure.CONFLICT.because("the query is committing its write, and can no longer be cancelled");
        }
        return edits.put(QueryStates.ended(query, Query.State.CANCELLED, edits.now()));
    }

    /** They hold no pin and no page, so all that is left is to erase their texts in time. */
    static void record(QueryCommand.DirectReads reads, QueryEdits edits) {
        for (QueryRecord read : reads.getRecordsList()) {
            QueryId id = read.getQuery().getId();
            if (edits.read().find(id).isEmpty()) {
                Query.Builder query = read.getQuery().toBuilder()
                        .setState(Query.State.FINISHED)
                        .setWasDirect(true)
                        .setEndedMs(edits.now().logTimeMs())
                        .setTidying(Query.Tidying.ERASE);
                edits.putJob(id, read.getJob());
                edits.put(query.setDueMs(QueryStates.resultEndMs(query.build())));
            }
        }
    }
}
