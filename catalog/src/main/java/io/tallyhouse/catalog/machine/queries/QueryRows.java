package io.tallyhouse.catalog.machine.queries;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.Parser;
import io.tallyhouse.catalog.machine.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.protocol.LedgerRules;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.QuerySubmitters;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.queries.Backlog;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryQuestion;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.Room;
import io.tallyhouse.catalog.protocol.queries.Share;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads the queries' rows. */
public record QueryRows(Rows rows, LogPosition now) {
    private static final int MAX_LISTED_SQL_CHARS = 1000;
    private static final int MAX_COUNTED_TENANTS = 1000;

    Optional<Query> find(QueryId id) {
        return read(Kind.QUERY.of(id), Query.parser());
    }

    Query require(QueryId id) {
        return find(id).orElseThrow(LedgerRules::noSuchQuery);
    }

    Optional<Query> withKey(int tenant, String key) {
        return read(QueryKeys.requestKey(tenant, key), QueryId.parser()).map(this::require);
    }

    Job job(QueryId id) {
        return read(Kind.JOB.of(id), Job.parser()).orElseGet(Job::getDefaultInstance);
    }

    Share share(int tenant) {
        return read(Kind.SHARE.of(tenant), Share.parser()).orElseGet(Share::getDefaultInstance);
    }

    QueryRecord forWorker(Query query) {
        return QueryRecord.newBuilder()
                .setQuery(query)
                .setJob(job(query.getId()))
                .build();
    }

    /** What has outlived its lifetime is hidden at once, even if no worker has erased it yet. */
    QueryRecord.Builder forUser(Query query) {
        return QueryStates.isOpen(query)
                        || (now.logTimeMs() < QueryStates.resultEndMs(query)
                                && query.getTidying() != Query.Tidying.FORGET)
                ? QueryRecord.newBuilder()
                        .setQuery(query)
                        .setJob(job(query.getId()).toBuilder().clearCheckpoint())
                : QueryRecord.newBuilder().setQuery(QueryStates.erased(query));
    }

    List<QueryRecord> list(QueryQuestion.Listing listing) {
        int tenant = listing.getTenant();
        Kind kind = tenant == 0 || listing.getOnlyOpen() ? Kind.OPEN : Kind.QUERY;
        byte[] from = listing.hasAfter() ? Bytes.concat(kind.of(listing.getAfter()), new byte[1]) : kind.of(tenant);
        byte[] to = tenant == 0 ? kind.end() : kind.of(tenant + 1L);
        int limit = Math.clamp(listing.getLimit(), 1, LedgerRules.MAX_LISTED);
        List<QueryRecord> listed = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(from, to)) {
            for (; cursor.valid() && listed.size() < limit; cursor.next()) {
                Query query = kind == Kind.OPEN
                        ? require(StoredMessages.parse(QueryId.parser(), cursor.value()))
                        : StoredMessages.parse(Query.parser(), cursor.value());
                if (!listing.hasOnlyOf() || QuerySubmitters.sent(listing.getOnlyOf(), query)) {
                    listed.add(shortened(forUser(query)));
                }
            }
        }
        return listed;
    }

    List<Query> of(int tenant, int limit) {
        return take(Kind.QUERY.of(tenant), Kind.QUERY.of(tenant + 1L), limit, Query.parser());
    }

    List<Query> open() {
        return indexed(Kind.OPEN.start(), Kind.OPEN.end(), Integer.MAX_VALUE);
    }

    List<Query> due(Kind kind, int limit) {
        return indexed(firstDue(kind), kind.of(now.logTimeMs() + 1), limit);
    }

    long startMs(Kind dueQueue) {
        byte[] stored = rows.get(QueryKeys.startOf(dueQueue));
        return stored == null ? 0 : Longs.fromByteArray(stored);
    }

    private byte[] firstDue(Kind dueQueue) {
        return dueQueue.of(Math.min(startMs(dueQueue), now.logTimeMs()));
    }

    /** The oldest query of the tenant that has the fewest running, or of several such the one that has waited longest. */
    Optional<Query> next(Room room, String pool, Set<QueryId> passedOver) {
        if (room == Room.FOR_A_TRIAL) {
            return indexed(QueryKeys.untried(pool), Rows.after(QueryKeys.untried(pool)), 1).stream()
                    .findFirst();
        }
        byte[] end = switch (room) {
            case FOR_ANYONE -> Rows.after(QueryKeys.turns(pool));
            case FOR_NEWCOMERS -> QueryKeys.turns(pool, 1);
            default -> QueryKeys.turns(pool, 0);
        };
        int enough = passedOver.size() + 1;
        return take(QueryKeys.turns(pool), end, enough, QueryId.parser()).stream()
                .map(QueryId::getTenant)
                .flatMap(tenant ->
                        take(Kind.QUEUE.of(tenant), Kind.QUEUE.of(tenant + 1L), enough, QueryId.parser()).stream())
                .filter(id -> !passedOver.contains(id))
                .map(this::require)
                .findFirst();
    }

    /** Only whose turn is next. */
    Backlog.Builder waiting(String pool) {
        Backlog.Builder backlog = Backlog.newBuilder().setPool(pool);
        take(QueryKeys.turns(pool), Rows.after(QueryKeys.turns(pool)), 1, QueryId.parser())
                .forEach(
                        next -> backlog.setFewestRunning(share(next.getTenant()).getRunning()));
        return backlog.setHasUntried(
                backlog.hasFewestRunning() && hasAny(QueryKeys.untried(pool), Rows.after(QueryKeys.untried(pool))));
    }

    Backlog.Builder backlog(boolean countQueued) {
        Backlog.Builder backlog = waiting("");
        try (Rows.Cursor turns = rows.scan(Kind.POOL_TURN.start(), Kind.POOL_TURN.end())) {
            while (turns.valid()) {
                String pool = share(StoredMessages.parse(QueryId.parser(), turns.value())
                                .getTenant())
                        .getPool();
                backlog.addPools(waiting(pool));
                turns.seek(Rows.after(QueryKeys.turns(pool)));
            }
        }
        if (countQueued) {
            backlog.setQueued(take(Kind.SHARE.start(), Kind.SHARE.end(), MAX_COUNTED_TENANTS, Share.parser()).stream()
                    .mapToInt(Share::getQueued)
                    .sum());
        }
        return backlog.setTidyingDue(isDue(Kind.TIDYING))
                .setTimerDue(isDue(Kind.TIMER))
                .setHasOpen(hasAny(Kind.SHARE.start(), Kind.SHARE.end()))
                .setPackedFor(QueryMigration.awaitedHome(this));
    }

    private static QueryRecord shortened(QueryRecord.Builder record) {
        String sql = record.getJob().getSql();
        if (sql.codePointCount(0, sql.length()) > MAX_LISTED_SQL_CHARS) {
            record.getJobBuilder().setSql(sql.substring(0, sql.offsetByCodePoints(0, MAX_LISTED_SQL_CHARS)) + "...");
        }
        return record.build();
    }

    private boolean isDue(Kind kind) {
        return hasAny(firstDue(kind), kind.of(now.logTimeMs() + 1));
    }

    private boolean hasAny(byte[] from, byte[] to) {
        try (Rows.Cursor cursor = rows.scan(from, to)) {
            return cursor.valid();
        }
    }

    private List<Query> indexed(byte[] from, byte[] to, int limit) {
        return take(from, to, limit, QueryId.parser()).stream()
                .map(this::require)
                .toList();
    }

    <T> List<T> take(byte[] from, byte[] to, int limit, Parser<T> parser) {
        List<T> found = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(from, to)) {
            while (found.size() < limit && cursor.valid()) {
                found.add(StoredMessages.parse(parser, cursor.value()));
                if (found.size() < limit) {
                    cursor.next();
                }
            }
        }
        return found;
    }

    private <T> Optional<T> read(byte[] key, Parser<T> parser) {
        return Optional.ofNullable(rows.get(key)).map(value -> StoredMessages.parse(parser, value));
    }
}
