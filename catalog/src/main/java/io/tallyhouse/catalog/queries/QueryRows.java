package io.tallyhouse.catalog.queries;

import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tallyhouse.catalog.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.queries.proto.Backlog;
import io.tallyhouse.catalog.queries.proto.Job;
import io.tallyhouse.catalog.queries.proto.Query;
import io.tallyhouse.catalog.queries.proto.QueryId;
import io.tallyhouse.catalog.queries.proto.QueryQuestion;
import io.tallyhouse.catalog.queries.proto.QueryRecord;
import io.tallyhouse.catalog.queries.proto.Room;
import io.tallyhouse.catalog.queries.proto.Share;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads the queries' rows. */
record QueryRows(Rows rows, LogPosition now) {
    private static final int MAX_LISTED_SQL_CHARS = 1000;

    Optional<Query> find(QueryId id) {
        return read(Kind.QUERY.of(id), Query.parser());
    }

    Query require(QueryId id) {
        return find(id).orElseThrow(QueryLedger::noSuchQuery);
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
        int limit = Math.clamp(listing.getLimit(), 1, QueryLedger.MAX_LISTED);
        List<QueryRecord> listed = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(from, to)) {
            for (; cursor.valid() && listed.size() < limit; cursor.next()) {
                Query query = kind == Kind.OPEN
                        ? require(parse(QueryId.parser(), cursor.value()))
                        : parse(Query.parser(), cursor.value());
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
        return indexed(kind.start(), kind.of(now.logTimeMs() + 1), limit);
    }

    /** The oldest query of the tenant that has the fewest running, or of several such the one that has waited longest. */
    Optional<Query> next(Room room, Set<QueryId> passedOver) {
        if (room == Room.FOR_A_TRIAL) {
            return indexed(Kind.UNTRIED.start(), Kind.UNTRIED.end(), 1).stream().findFirst();
        }
        byte[] end = switch (room) {
            case FOR_ANYONE -> Kind.TURN.end();
            case FOR_NEWCOMERS -> Kind.TURN.of(1);
            default -> Kind.TURN.of(0);
        };
        int enough = passedOver.size() + 1;
        return take(Kind.TURN.start(), end, enough, QueryId.parser()).stream()
                .map(QueryId::getTenant)
                .flatMap(tenant ->
                        take(Kind.QUEUE.of(tenant), Kind.QUEUE.of(tenant + 1L), enough, QueryId.parser()).stream())
                .filter(id -> !passedOver.contains(id))
                .map(this::require)
                .findFirst();
    }

    /** Only whose turn is next. */
    Backlog.Builder waiting() {
        Backlog.Builder backlog = Backlog.newBuilder();
        take(Kind.TURN.start(), Kind.TURN.end(), 1, QueryId.parser())
                .forEach(
                        next -> backlog.setFewestRunning(share(next.getTenant()).getRunning()));
        return backlog.setHasUntried(backlog.hasFewestRunning() && hasAny(Kind.UNTRIED.start(), Kind.UNTRIED.end()));
    }

    Backlog.Builder backlog() {
        return waiting()
                .setTidyingDue(isDue(Kind.TIDYING))
                .setTimerDue(isDue(Kind.TIMER))
                .setHasOpen(hasAny(Kind.SHARE.start(), Kind.SHARE.end()))
                .setPackedFor(QueryMigration.awaitedHome(this));
    }

    static <T> T parse(Parser<T> parser, byte[] bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException damage) {
            throw new IllegalStateException("a query's row or message is damaged", damage);
        }
    }

    private static QueryRecord shortened(QueryRecord.Builder record) {
        String sql = record.getJob().getSql();
        if (sql.codePointCount(0, sql.length()) > MAX_LISTED_SQL_CHARS) {
            record.getJobBuilder().setSql(sql.substring(0, sql.offsetByCodePoints(0, MAX_LISTED_SQL_CHARS)) + "...");
        }
        return record.build();
    }

    private boolean isDue(Kind kind) {
        return hasAny(kind.start(), kind.of(now.logTimeMs() + 1));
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
            for (; cursor.valid() && found.size() < limit; cursor.next()) {
                found.add(parse(parser, cursor.value()));
            }
        }
        return found;
    }

    private <T> Optional<T> read(byte[] key, Parser<T> parser) {
        return Optional.ofNullable(rows.get(key)).map(value -> parse(parser, value));
    }
}
