package io.tallyhouse.catalog.machine;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.tallyhouse.catalog.machine.queries.QueryMachine;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.queries.Problem;
import io.tallyhouse.catalog.protocol.queries.QueryReply;
import io.tallyhouse.catalog.protocol.tables.Refusal;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;

/** A catalog shard: hands each request to the machine of its {@link ShardSection}. */
public record ShardMachine(StateMachine tables, StateMachine home, StateMachine queries) implements StateMachine {
    public ShardMachine(StateMachine tables, StateMachine home) {
        this(tables, home, new QueryMachine());
    }

    @Override
    public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
        StateMachine machine = machineFor(command);
        return rows.wholeOr(
                draft -> machine.apply(command.substring(1), position, draft),
                () -> internalError(ShardSection.of(command)).toByteString());
    }

    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        return machineFor(query).query(query.substring(1), position, rows);
    }

    @Override
    public boolean servesReaders(ByteString command) {
        return command.startsWith(ShardSection.TABLES.address(ByteString.EMPTY))
                && tables.servesReaders(command.substring(1));
    }

    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        tables.rebuilt(gap, position, rows);
        home.rebuilt(gap, position, rows);
        queries.rebuilt(gap, position, rows);
    }

    @Override
    public void suspendAccess(LogPosition position, WritableRows rows) {
        home.suspendAccess(position, rows);
    }

    /** Not a final refusal, since the command may have been a later step of a request that has begun. */
    private static MessageLite internalError(ShardSection section) {
        String failure = Failure.UNKNOWN.name();
        String message = "the catalog met an internal error, which the node's log shows";
        return switch (section) {
            case TABLES ->
                TableReply.newBuilder()
                        .setRefusal(Refusal.newBuilder().setFailure(failure).setMessage(message))
                        .build();
            case HOME ->
                HomeReply.newBuilder().setFailure(failure).setMessage(message).build();
            case QUERIES ->
                QueryReply.newBuilder()
                        .setRefusal(Problem.newBuilder().setFailure(failure).setMessage(message))
                        .build();
        };
    }

    private StateMachine machineFor(ByteString request) {
        return switch (ShardSection.of(request)) {
            case TABLES -> tables;
            case HOME -> home;
            case QUERIES -> queries;
        };
    }
}
