package io.tallyhouse.catalog.queries;

import io.tallyhouse.catalog.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.queries.proto.Job;
import io.tallyhouse.catalog.queries.proto.Query;
import io.tallyhouse.catalog.queries.proto.QueryId;
import io.tallyhouse.catalog.queries.proto.Share;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;
import java.util.Optional;

/** Writes the queries' rows. Indexes and tenants' shares follow from a query's row alone, so they cannot drift from it. */
record QueryEdits(WritableRows rows, LogPosition now) {
    QueryRows read() {
        return new QueryRows(rows, now);
    }

    Query put(Query.Builder changed) {
        Query query = Rollbacks.judged(changed).build();
        replace(query.getId(), Optional.of(query));
        return query;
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

    private void replace(QueryId id, Optional<Query> after) {
        Optional<Query> before = read().find(id);
        before.ifPresent(query -> QueryKeys.indexesOf(query).forEach(rows::delete));
        after.ifPresent(query -> QueryKeys.indexesOf(query).forEach(key -> rows.put(key, id.toByteArray())));
        after.ifPresentOrElse(
                query -> rows.put(Kind.QUERY.of(id), query.toByteArray()), () -> rows.delete(Kind.QUERY.of(id)));
        int queued = count(after, Query.State.QUEUED) - count(before, Query.State.QUEUED);
        int running = count(after, Query.State.RUNNING) - count(before, Query.State.RUNNING);
        if (queued != 0 || running != 0) {
            adjustShare(id.getTenant(), queued, running);
        }
    }

    private void adjustShare(int tenant, int queued, int running) {
        Share before = read().share(tenant);
        Share after = Share.newBuilder()
                .setQueued(before.getQueued() + queued)
                .setRunning(before.getRunning() + running)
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
