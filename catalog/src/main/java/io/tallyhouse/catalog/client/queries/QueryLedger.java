package io.tallyhouse.catalog.client.queries;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.tallyhouse.catalog.protocol.LedgerRules;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.queries.Backlog;
import io.tallyhouse.catalog.protocol.queries.Moving;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryQuestion;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.QueryReply;
import io.tallyhouse.catalog.protocol.queries.ResultStream;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The queries of the tenants that have this home shard, from any node. */
public record QueryLedger(Groups groups, int shard) {

    /** The subject of the reply is the query, which for a resend with the same key is the one that the first made. */
    public QueryReply submit(QueryCommand.Submit.Builder submit) {
        submit.setMayBeResent(!submit.getKey().getKey().equals(submit.getId().getUuid()));
        return propose(QueryCommand.newBuilder().setSubmit(submit));
    }

    /** Leaves a query that has ended as it is. It is a {@code CONFLICT} once the query is committing. */
    public QueryRecord cancel(QueryId id) {
        return propose(QueryCommand.newBuilder().setCancel(id)).getSubject();
    }

    public QueryRecord find(QueryId id) {
        return ask(QueryQuestion.newBuilder().setFind(id)).getSubject();
    }

    /** As {@link #find}, but an open query may come without its job. */
    public QueryRecord poll(QueryId id) {
        return ask(QueryQuestion.newBuilder().setFind(id).setWithoutOpenJob(groups.has(Change.LIGHT_POLLS)))
                .getSubject();
    }

    /** By tenant, newest first, with long statements cut. A page is short only at the end. */
    public List<QueryRecord> list(QueryQuestion.Listing.Builder listing) {
        return ask(QueryQuestion.newBuilder().setList(listing)).getRecordsList();
    }

    public Backlog backlog() {
        return ask(QueryQuestion.newBuilder().setBacklog(true)).getBacklog();
    }

    /** It also says how many queries are queued. */
    public Backlog countedBacklog() {
        return ask(QueryQuestion.newBuilder().setBacklog(true).setCountQueued(true))
                .getBacklog();
    }

    public QueryReply beat(QueryCommand.Beat.Builder beat) {
        return propose(QueryCommand.newBuilder().setBeat(beat));
    }

    /** This and {@link #end} may be repeated, and are a {@code CONFLICT} for a worker that has lost the query. */
    public void save(QueryCommand.Save.Builder save) {
        propose(QueryCommand.newBuilder().setSave(save));
    }

    public QueryRecord publish(Query held, ResultStream.Builder stream) {
        return propose(QueryCommand.newBuilder()
                        .setPublish(QueryCommand.Publish.newBuilder()
                                .setId(held.getId())
                                .setAttempt(held.getAttempt())
                                .setStream(stream)))
                .getSubject();
    }

    public QueryReply end(QueryCommand.End.Builder end) {
        return propose(QueryCommand.newBuilder().setEnd(end));
    }

    /** It may be repeated. */
    public void recordDirectReads(List<QueryRecord> reads) {
        propose(QueryCommand.newBuilder()
                .setDirectReads(QueryCommand.DirectReads.newBuilder().addAllRecords(reads)));
    }

    /** Below the level, waiting queries follow only the tenant's next submission. */
    public void moveToPool(int tenant, String pool) {
        if (groups.has(Change.QUERIES_FOLLOW_POOLS)) {
            propose(QueryCommand.newBuilder()
                    .setMoveToPool(QueryCommand.MoveToPool.newBuilder()
                            .setTenant(tenant)
                            .setPool(pool)));
        }
    }

    public List<QueryRecord> claimTidying(Duration lease) {
        return propose(QueryCommand.newBuilder().setClaimTidying(lease.toMillis()))
                .getRecordsList();
    }

    public void tidied(List<Query> queries) {
        QueryCommand.Tidied.Builder tidied = QueryCommand.Tidied.newBuilder();
        queries.forEach(query -> tidied.addStepsBuilder().setId(query.getId()).setTidying(query.getTidying()));
        propose(QueryCommand.newBuilder().setTidied(tidied));
    }

    /** One step in removing a deleted tenant's queries, with their texts and results. Returns whether all are gone. */
    public boolean eraseTenant(int tenant) {
        return !propose(QueryCommand.newBuilder().setEraseTenant(tenant)).getMore();
    }

    /** Brings this shard the queries that an earlier release kept for it in the first shard. It may be repeated. */
    public void migrate() {
        QueryLedger first = new QueryLedger(groups, LedgerRules.FIRST_SHARD);
        boolean more = true;
        while (more) {
            more = first.propose(QueryCommand.newBuilder().setPack(true)).getMore();
        }
        while (!equals(first)) {
            Moving moving =
                    first.ask(QueryQuestion.newBuilder().setPackedFor(shard)).getMoving();
            propose(QueryCommand.newBuilder().setAdopt(moving));
            if (moving.getRecordsCount() == 0) {
                return;
            }
            first.propose(QueryCommand.newBuilder().setDropPacked(moving));
        }
    }

    private QueryReply propose(QueryCommand.Builder command) {
        return send(groups::propose, command.setRules(groups.level().rules()).build());
    }

    private QueryReply ask(QueryQuestion.Builder question) {
        return send(groups::query, question.build());
    }

    private QueryReply send(BiFunction<Integer, ByteString, CompletableFuture<ByteString>> way, MessageLite request) {
        ByteString encoded = Futures.await(way.apply(shard, ShardSection.QUERIES.address(request.toByteString())));
        QueryReply reply = StoredMessages.parse(QueryReply.parser(), encoded.toByteArray());
        if (reply.getMustMigrate()) {
            migrateFirst();
            return send(way, request);
        }
        if (reply.hasRefusal()) {
            throw QueryStates.failure(reply.getRefusal());
        }
        // A state machine does not know its shard's number.
        return reply.toBuilder()
                .mergeBacklog(Backlog.newBuilder().setShard(shard).build())
                .build();
    }

    private void migrateFirst() {
        try {
            migrate();
        } catch (RequestException failed) {
            throw Failure.UNAVAILABLE.because(
                    "shard %d has yet to take over its tenants' queries: %s".formatted(shard, failed.getMessage()),
                    failed);
        }
    }
}
