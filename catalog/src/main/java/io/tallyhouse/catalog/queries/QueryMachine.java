package io.tallyhouse.catalog.queries;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.queries.proto.QueryCommand;
import io.tallyhouse.catalog.queries.proto.QueryQuestion;
import io.tallyhouse.catalog.queries.proto.QueryReply;
import io.tallyhouse.catalog.queries.proto.Room;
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
    @Override
    public ByteString apply(ByteString encoded, LogPosition position, WritableRows rows) {
        QueryCommand command = QueryRows.parse(QueryCommand.parser(), encoded.toByteArray());
        return reply(() -> run(command, new QueryEdits(rows, position)));
    }

    @Override
    public ByteString query(ByteString encoded, LogPosition position, Rows rows) {
        QueryQuestion question = QueryRows.parse(QueryQuestion.parser(), encoded.toByteArray());
        return reply(() -> answer(question, new QueryRows(rows, position)));
    }

    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        Rollbacks.rebuilt(new QueryEdits(rows, position));
    }

    private static QueryReply.Builder run(QueryCommand command, QueryEdits edits) {
        QueryReply.Builder reply = QueryReply.newBuilder();
        switch (command.getActionCase()) {
            case SUBMIT -> reply.addRecords(edits.read().forUser(Submissions.submit(command, edits)));
            case CANCEL -> reply.addRecords(edits.read().forUser(Submissions.cancel(command.getCancel(), edits)));
            case BEAT ->
                reply = withDue(
                        QueryAttempts.beat(command.getBeat(), edits),
                        command.getBeat().getRoom(),
                        edits.read());
            case SAVE -> reply = QueryAttempts.save(command.getSave(), edits);
            case END -> {
                QueryAttempts.end(command.getEnd(), edits);
                withDue(reply, Room.FOR_ANYONE, edits.read());
            }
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
        return switch (question.getQuestionCase()) {
            case FIND -> reply.addRecords(rows.forUser(rows.require(question.getFind())));
            case LIST -> reply.addAllRecords(rows.list(question.getList()));
            case DUE -> withDue(reply, question.getDue(), rows);
            case QUESTION_NOT_SET -> throw new IllegalStateException("unknown question about queries");
        };
    }

    private static QueryReply.Builder withDue(QueryReply.Builder reply, Room room, QueryRows rows) {
        return reply.setBeatDue(rows.next(room, Set.of()).isPresent()
                        || !rows.due(Kind.TIMER, 1).isEmpty())
                .setTidyingDue(!rows.due(Kind.TIDYING, 1).isEmpty());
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
