package io.tallyhouse.catalog.machine.queries;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.Share;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;
import java.util.List;
import java.util.Optional;

/** Writes the queries' rows. Indexes and tenants' shares follow from a query's row alone, so they cannot drift from it. */
record QueryEdits(WritableRows rows, LogPosition now) {
    private static final long LEAST_ADVANCE_MS = 1_000;

    QueryRows read() {
        return new QueryRows(rows, now);
    }

    Query put(Query.Builder changed) {
        Query query = Rollbacks.judged(changed).build();
        replace(query.getId(), Optional.of(query));
        Kind queue = QueryKeys.dueQueueOf(query);
        if (query.getDueMs() < read().startMs(queue)) {
            rows.put(QueryKeys.startOf(queue), Longs.toByteArray(query.getDueMs()));
        }
        return query;
    }

    /** Also moves the queue's start up to the first of them, so that later scans need not cross what has been deleted. */
    List<Query> due(Kind queue, int limit) {
        List<Query> due = read().due(queue, limit);
        long startMs = due.isEmpty() ? now.logTimeMs() : due.getFirst().getDueMs();
        if (startMs >= read().startMs(queue) + LEAST_ADVANCE_MS
                && ShardLevel.of(rows).has(Change.LEDGER_QUEUE_STARTS)) {
            rows.put(QueryKeys.startOf(queue), Longs.toByteArray(startMs));
        }
        return due;
    }

    void forget(QueryId id) {
        replace(id, Optional.empty());
    }

    void putJob(QueryId id, Job job) {
        rows.put(Kind.JOB.of(id), job.toByteArray());
    }

    void deleteJob(QueryId id) {
        rows.delete(Kind.JOB.of(id));
    }

    void moveToPool(int tenant, String pool) {
        adjustShare(tenant, 0, 0, Optional.of(pool));
    }

    private void replace(QueryId id, Optional<Query> after) {
        Optional<Query> before = read().find(id);
        before.ifPresent(query -> QueryKeys.indexesOf(query).forEach(rows::delete));
        after.ifPresent(query -> QueryKeys.indexesOf(query).forEach(key -> rows.put(key, id.toByteArray())));
        after.ifPresentOrElse(
                query -> rows.put(Kind.QUERY.of(id), query.toByteArray()), () -> rows.delete(Kind.QUERY.of(id)));
        int queued = count(after, Query.State.QUEUED) - count(before, Query.State.QUEUED);
        int running = count(after, Query.State.RUNNING) - count(before, Query.State.RUNNING);
        if (queued != 0 || running != 0) {
            adjustShare(
                    id.getTenant(),
                    queued,
                    running,
                    after.filter(_ -> before.isEmpty()).map(Query::getPool));
        }
    }

    private void adjustShare(int tenant, int queued, int running, Optional<String> newPool) {
        Share before = read().share(tenant);
        Share after = Share.newBuilder()
                .setQueued(before.getQueued() + queued)
                .setRunning(before.getRunning() + running)
                .setPool(newPool.orElse(before.getPool()))
                .setServedIndex(running > 0 || before.getServedIndex() == 0 ? now.index() : before.getServedIndex())
                .build();
        if (before.getQueued() > 0) {
            rows.delete(QueryKeys.turn(tenant, before));
        }
        if (after.getQueued() > 0) {
            rows.put(
                    QueryKeys.turn(tenant, after),
                    QueryId.newBuilder().setTenant(tenant).build().toByteArray());
        }
        if (after.getQueued() + after.getRunning() == 0) {
            rows.delete(Kind.SHARE.of(tenant));
        } else {
            rows.put(Kind.SHARE.of(tenant), after.toByteArray());
        }
    }

    private static int count(Optional<Query> query, Query.State state) {
        return query.filter(row -> row.getState() == state).isPresent() ? 1 : 0;
    }
}
