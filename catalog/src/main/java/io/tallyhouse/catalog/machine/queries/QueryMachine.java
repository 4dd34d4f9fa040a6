package io.tallyhouse.catalog.machine.queries;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryQuestion;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.QueryReply;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;

/** The queries' section of a shard. A command refuses by throwing, which it must do before its first write. */
public final class QueryMachine implements StateMachine {
    private static final Set<QueryCommand.ActionCase> MIGRATING =
            Set.of(QueryCommand.ActionCase.PACK, QueryCommand.ActionCase.ADOPT, QueryCommand.ActionCase.DROP_PACKED);

    @Override
    public ByteString apply(ByteString encoded, LogPosition position, WritableRows rows) {
        QueryCommand command = StoredMessages.parse(QueryCommand.parser(), encoded.toByteArray());
        ShardLevel.follow(command.getRules(), rows);
        return reply(() -> run(command, new QueryEdits(rows, position)));
    }

    @Override
    public ByteString query(ByteString encoded, LogPosition position, Rows rows) {
        QueryQuestion question = StoredMessages.parse(QueryQuestion.parser(), encoded.toByteArray());
        return reply(() -> answer(question, new QueryRows(rows, position)));
    }

    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        Rollbacks.rebuilt(new QueryEdits(rows, position));
    }

    private static QueryReply.Builder run(QueryCommand command, QueryEdits edits) {
        QueryReply.Builder reply = QueryReply.newBuilder();
        QueryRows read = edits.read();
        if (command.getRules() >= CommandRules.RELEASE_0_4
                && !MIGRATING.contains(command.getActionCase())
                && !QueryMigration.isDone(edits.rows())) {
            return reply.setMustMigrate(true);
        }
        switch (command.getActionCase()) {
            case SUBMIT -> {
                reply.setSubject(read.forUser(Submissions.submit(command, edits)));
                if (command.getSubmit().hasThenBeat()) {
                    reply.mergeFrom(QueryAttempts.beat(command.getSubmit().getThenBeat(), edits)
                            .build());
                }
                reply.setBacklog(read.waiting(command.getSubmit().getPool()));
            }
            case CANCEL -> reply.setSubject(read.forUser(Submissions.cancel(command.getCancel(), edits)));
            case BEAT ->
                reply = QueryAttempts.beat(command.getBeat(), edits)
                        .setBacklog(read.waiting(command.getBeat().getPool()));
            case SAVE -> reply = QueryAttempts.save(command.getSave(), edits);
            case PUBLISH -> reply.setSubject(read.forUser(QueryAttempts.publish(command.getPublish(), edits)));
            case END -> {
                Query ended = QueryAttempts.end(command.getEnd(), edits);
                reply.setSubject(read.forUser(ended)).setBacklog(read.waiting(ended.getPool()));
            }
            case DIRECT_READS -> Submissions.record(command.getDirectReads(), edits);
            case MOVE_TO_POOL ->
                edits.moveToPool(
                        command.getMoveToPool().getTenant(),
                        command.getMoveToPool().getPool());
            case PACK -> reply.setMore(QueryMigration.pack(edits));
            case ADOPT -> QueryMigration.adopt(command.getAdopt(), edits);
            case DROP_PACKED -> QueryMigration.dropPacked(command.getDropPacked(), edits.rows());
            case CLAIM_TIDYING -> reply = Tidyings.claim(command.getClaimTidying(), edits);
            case ERASE_TENANT -> reply.setMore(Tidyings.eraseTenant(command.getEraseTenant(), edits));
            case NOTE_DOUBT -> Rollbacks.note(command.getNoteDoubt(), edits);
            case TIDIED -> Tidyings.done(command.getTidied(), edits);
            // A replica that is too old for a command must halt, not go on without it.
            case ACTION_NOT_SET -> throw new IllegalStateException("unknown command for a query");
        }
        return reply;
    }

    private static QueryReply.Builder answer(QueryQuestion question, QueryRows rows) {
        QueryReply.Builder reply = QueryReply.newBuilder();
        if (!QueryMigration.isDone(rows.rows())) {
            return reply.setMustMigrate(true);
        }
        return switch (question.getQuestionCase()) {
            case FIND -> {
                Query query = rows.require(question.getFind());
                yield reply.setSubject(
                        question.getWithoutOpenJob() && QueryStates.isOpen(query)
                                ? QueryRecord.newBuilder().setQuery(query)
                                : rows.forUser(query));
            }
            case LIST -> reply.addAllRecords(rows.list(question.getList()));
            case BACKLOG -> reply.setBacklog(rows.backlog(question.getCountQueued()));
            case PACKED_FOR -> reply.setMoving(QueryMigration.packedFor(question.getPackedFor(), rows.rows()));
            case QUESTION_NOT_SET -> throw new IllegalStateException("unknown question about queries");
        };
    }

    private static ByteString reply(Supplier<QueryReply.Builder> work) {
        try {
            return work.get().build().toByteString();
        } catch (RequestException refusal) {
            return QueryReply.newBuilder()
                    .setRefusal(QueryStates.problem(refusal))
                    .build()
                    .toByteString();
        }
    }
}
