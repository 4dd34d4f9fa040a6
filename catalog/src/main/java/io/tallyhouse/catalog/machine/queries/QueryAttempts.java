package io.tallyhouse.catalog.machine.queries;

import com.google.common.collect.Lists;
import io.tallyhouse.catalog.machine.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryReply;
import io.tallyhouse.catalog.protocol.queries.ResultStream;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.LogPosition;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.Set;

/** What workers do to open queries. A worker holds a query by its attempt number, which a rerun makes worthless. */
final class QueryAttempts {
    private static final int MAX_TIMERS = 128;

    /** A long query's first few reruns may be from restarts, hours before the outage that it must outlast. */
    private static final int FAILING_FROM_ATTEMPT = 10;

    private QueryAttempts() {}

    static QueryReply.Builder beat(QueryCommand.Beat beat, QueryEdits edits) {
        LogPosition now = edits.now();
        long leaseEndMs = now.logTimeMs() + beat.getLeaseMs();
        QueryReply.Builder reply = QueryReply.newBuilder();
        for (QueryCommand.Beat.Held held : beat.getHeldList()) {
            Optional<Query> query =
                    edits.read().find(held.getId()).filter(row -> QueryStates.isHeld(row, held.getAttempt()));
            if (query.isEmpty() || failIfLate(query.get(), edits)) {
                reply.addLost(held);
            } else {
                edits.put(query.get().toBuilder()
                        .setProgress(held.getProgress())
                        .setCpuMs(Math.max(query.get().getCpuMs(), held.getCpuMs()))
                        .setDueMs(leaseEndMs));
            }
        }
        for (QueryCommand.Beat.Held held : beat.getGivenUpList()) {
            edits.read()
                    .find(held.getId())
                    .filter(row -> QueryStates.isHeld(row, held.getAttempt()))
                    .map(row -> row.toBuilder().setCpuMs(Math.max(row.getCpuMs(), held.getCpuMs())))
                    .ifPresent(query -> requeue(
                            held.getHasFailed() && !query.getCommitting()
                                    ? query.setFailedAtMs(now.wallTimeMs())
                                    : query,
                            edits));
        }
        edits.due(Kind.TIMER, MAX_TIMERS).forEach(query -> fireTimer(query, beat.getMaxLostLeases(), edits));
        edits.read()
                .next(
                        beat.getRoom(),
                        beat.getPool(),
                        Set.copyOf(Lists.transform(beat.getGivenUpList(), QueryCommand.Beat.Held::getId)))
                .map(query -> edits.put(claimed(query, beat.getWorker(), now).setDueMs(leaseEndMs)))
                .ifPresent(query -> reply.addRecords(edits.read().forWorker(query)));
        return reply;
    }

    private static Query.Builder claimed(Query query, String worker, LogPosition now) {
        Query.Builder claimed = query.toBuilder()
                .setState(Query.State.RUNNING)
                .setAttempt(query.getAttempt() + 1)
                .setWorker(worker)
                .clearFailedAtMs()
                .setStartedAtMs(query.getAttempt() == 0 ? now.wallTimeMs() : query.getStartedAtMs())
                .setClaimedMs(now.logTimeMs());
        if (claimed.getAttempt() >= FAILING_FROM_ATTEMPT && !query.hasFailingSinceMs()) {
            claimed.setFailingSinceMs(now.logTimeMs());
        }
        return claimed;
    }

    static QueryReply.Builder save(QueryCommand.Save save, QueryEdits edits) {
        Query query = held(save.getId(), save.getAttempt(), edits);
        if (query.getMayHaveEnded() && save.getCommitting()) {
            edits.put(QueryStates.ended(query, Query.State.FAILED, edits.now()).clearOnlyReads());
            return QueryReply.newBuilder().setRefusal(QueryStates.problem(notHeld()));
        }
        Job job = edits.read().job(save.getId());
        if (save.getNumber() > job.getSaves()) {
            edits.putJob(
                    save.getId(),
                    job.toBuilder()
                            .setCheckpoint(save.getCheckpoint())
                            .setSaves(save.getNumber())
                            .build());
            edits.put(query.toBuilder().setCommitting(save.getCommitting()));
        }
        return QueryReply.newBuilder();
    }

    /** A reader may come just after the end, and can then read the same pages. */
    static Query publish(QueryCommand.Publish publish, QueryEdits edits) {
        Query known = edits.read().require(publish.getId());
        if (known.getState() == Query.State.FINISHED && known.getAttempt() == publish.getAttempt()) {
            return known;
        }
        ResultStream before = held(publish.getId(), publish.getAttempt(), edits).getStream();
        ResultStream told = publish.getStream();
        if (known.hasStream() && !before.getRun().equals(told.getRun())) {
            throw notHeld();
        }
        return edits.put(known.toBuilder()
                .setStream(told.toBuilder()
                        .setPages(Math.max(before.getPages(), told.getPages()))
                        .setIsRead(before.getIsRead() || told.getIsRead())));
    }

    static Query end(QueryCommand.End end, QueryEdits edits) {
        Query.State state = end.hasResult() ? Query.State.FINISHED : Query.State.FAILED;
        Query known = edits.read().require(end.getId());
        if (known.getState() == state && known.getAttempt() == end.getAttempt()) {
            return known; // A resend.
        }
        Query.Builder ended = QueryStates.ended(held(end.getId(), end.getAttempt(), edits), state, edits.now());
        ended.setCpuMs(Math.max(ended.getCpuMs(), end.getCpuMs()));
        if (end.getOnlyReads()) {
            ended.clearMayHaveEnded();
        }
        return edits.put(
                end.hasResult() ? ended.setResult(end.getResult()).setProgress(1) : ended.setProblem(end.getProblem()));
    }

    private static void fireTimer(Query query, int maxLostLeases, QueryEdits edits) {
        if (!QueryStates.isOpen(query)) {
            forget(query, maxLostLeases == 0, edits);
        } else if (!failIfLate(query, edits)) {
            loseLease(query, maxLostLeases, edits);
        }
    }

    /** Not before its key would be refused. A beat of an older release did not wait, and its log may reuse the key. */
    private static void forget(Query query, boolean isOlderBeat, QueryEdits edits) {
        LogPosition now = edits.now();
        long waitMs = KeyLifetimes.untilRefusedMs(
                query.getRequestKey(), now.wallTimeMs(), query.getLifetimes().getKeyMs());
        if (waitMs == 0 || isOlderBeat) {
            edits.forget(query.getId());
        } else {
            edits.put(query.toBuilder().setDueMs(now.logTimeMs() + waitMs));
        }
    }

    /** The query may be what ends its workers, and would then go on to end every one. */
    private static void loseLease(Query query, int maxLostLeases, QueryEdits edits) {
        int lost = query.getLostLeases() + 1;
        if (maxLostLeases == 0) {
            requeue(query.toBuilder(), edits);
        } else if (lost < maxLostLeases) {
            requeue(query.toBuilder().setLostLeases(lost), edits);
        } else {
            String cause = "%d workers died or fell silent while they ran the query".formatted(lost);
            edits.put(QueryStates.ended(query, Query.State.FAILED, edits.now())
                    .setProblem(QueryStates.problem(
                            query.getCommitting()
                                    ? Failure.UNKNOWN.because("the write may or may not have landed: " + cause)
                                    : Failure.UNAVAILABLE.because(cause))));
        }
    }

    private static void requeue(Query.Builder query, QueryEdits edits) {
        if (query.getStream().getIsRead()) {
            edits.put(QueryStates.ended(query.build(), Query.State.FAILED, edits.now())
                    .setProblem(QueryStates.problem(Failure.UNAVAILABLE.because(
                            "the query lost its worker after some of its rows had been read; submit it again"))));
            return;
        }
        edits.put(query.setState(Query.State.QUEUED)
                .clearStream()
                .clearWorker()
                .clearProgress()
                .setDueMs(query.getCommitting() ? Long.MAX_VALUE : query.getDeadlineMs()));
    }

    private static boolean failIfLate(Query query, QueryEdits edits) {
        boolean late = !query.getCommitting() && edits.now().logTimeMs() >= query.getDeadlineMs();
        if (late) {
            edits.put(QueryStates.ended(query, Query.State.FAILED, edits.now())
                    .setProblem(QueryStates.problem(Failure.EXPIRED.because("the query did not finish within %s seconds"
                            .formatted(BigDecimal.valueOf(query.getLifetimes().getRunMs(), 3)
                                    .stripTrailingZeros()
                                    .toPlainString())))));
        }
        return late;
    }

    private static Query held(QueryId id, int attempt, QueryEdits edits) {
        Query query = edits.read().require(id);
        if (!QueryStates.isHeld(query, attempt)) {
            throw notHeld();
        }
        return query;
    }

    private static RequestException notHeld() {
        return Failure.CONFLICT.because("the query has ended, or passed to another worker");
    }
}
