package io.tallyhouse.catalog;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.queries.QueryMachine;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;

/** A catalog shard: hands each request to the machine of its {@link ShardSection}. */
public record ShardMachine(StateMachine tables, StateMachine home) implements StateMachine {
    private static final StateMachine QUERIES = new QueryMachine();

    @Override
    public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
        return machineFor(command).apply(command.substring(1), position, rows);
    }

    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        return machineFor(query).query(query.substring(1), position, rows);
    }

    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        tables.rebuilt(gap, position, rows);
        home.rebuilt(gap, position, rows);
    }

    private StateMachine machineFor(ByteString request) {
        return switch (ShardSection.of(request)) {
            case TABLES -> tables;
            case HOME -> home;
            case QUERIES -> QUERIES;
        };
    }
}
