package io.tallyhouse.catalog.queries;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.CommandRules;
import io.tallyhouse.catalog.ShardSection;
import io.tallyhouse.catalog.queries.proto.Query;
import io.tallyhouse.catalog.queries.proto.QueryCommand;
import io.tallyhouse.catalog.queries.proto.QueryId;
import io.tallyhouse.catalog.queries.proto.QueryQuestion;
import io.tallyhouse.catalog.queries.proto.QueryRecord;
import io.tallyhouse.catalog.queries.proto.QueryReply;
import io.tallyhouse.catalog.queries.proto.Room;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The state of every query, from any node. One shard keeps it all, so that one order of turns covers all workers. */
public record QueryLedger(Groups groups) {
    public static final int SHARD = 1;
    public static final int MAX_LISTED = 100;

    public static RequestException noSuchQuery() {
        return Failure.NOT_FOUND.because("there is no such query");
    }

    /** A resend with the same key gets the query that the first made. */
    public QueryRecord submit(QueryCommand.Submit.Builder submit) {
        submit.setMayBeResent(!submit.getKey().getKey().equals(submit.getId().getUuid()));
        return propose(QueryCommand.newBuilder().setSubmit(submit)).getRecords(0);
    }

    /** Leaves a query that has ended as it is. It is a {@code CONFLICT} once the query is committing. */
    public QueryRecord cancel(QueryId id) {
        return propose(QueryCommand.newBuilder().setCancel(id)).getRecords(0);
    }

    public QueryRecord find(QueryId id) {
        return ask(QueryQuestion.newBuilder().setFind(id)).getRecords(0);
    }

    /** By tenant, newest first, with long statements cut. A page is short only at the end. */
    public List<QueryRecord> list(QueryQuestion.Listing.Builder listing) {
        return ask(QueryQuestion.newBuilder().setList(listing)).getRecordsList();
    }

    /** Whether a beat or a claim would find work. It lets idle workers leave the log alone. */
    public QueryReply due(Room room) {
        return ask(QueryQuestion.newBuilder().setDue(room));
    }

    public QueryReply beat(QueryCommand.Beat.Builder beat) {
        return propose(QueryCommand.newBuilder().setBeat(beat));
    }

    /** This and {@link #end} may be repeated, and are a {@code CONFLICT} for a worker that has lost the query. */
    public void save(QueryCommand.Save.Builder save) {
        propose(QueryCommand.newBuilder().setSave(save));
    }

    /** Returns whether other queries are waiting. */
    public boolean end(QueryCommand.End.Builder end) {
        return propose(QueryCommand.newBuilder().setEnd(end)).getBeatDue();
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

    private QueryReply propose(QueryCommand.Builder command) {
        return await(groups.propose(
                SHARD,
                ShardSection.QUERIES.address(
                        command.setRules(CommandRules.CURRENT).build().toByteString())));
    }

    private QueryReply ask(QueryQuestion.Builder question) {
        return await(groups.query(
                SHARD, ShardSection.QUERIES.address(question.build().toByteString())));
    }

    private static QueryReply await(CompletableFuture<ByteString> sent) {
        QueryReply reply =
                QueryRows.parse(QueryReply.parser(), Futures.await(sent).toByteArray());
        if (reply.hasRefusal()) {
            throw QueryStates.failure(reply.getRefusal());
        }
        return reply;
    }
}
