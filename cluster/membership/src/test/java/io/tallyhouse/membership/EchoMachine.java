package io.tallyhouse.membership;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;

final class EchoMachine implements StateMachine {
    @Override
    public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
        return command;
    }

    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        return query;
    }
}
