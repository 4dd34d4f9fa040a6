package io.tallyhouse.catalog.table;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.commit.TryAgain;
import io.tallyhouse.catalog.table.proto.TableCommand;
import io.tallyhouse.catalog.table.proto.TableQuery;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.function.Supplier;

/** The state machine of a shard's tables. */
public final class TableMachine implements StateMachine {
    private final TableQueries queries = new TableQueries();

    @Override
    public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
        return reply(() ->
                        new TableCommands(StoredMessages.parse(TableCommand.parser(), command), position, rows).apply())
                .toByteString();
    }

    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        return reply(() -> queries.answer(StoredMessages.parse(TableQuery.parser(), query), position, rows))
                .toByteString();
    }

    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        Rebuilds.record(gap, position, rows);
    }

    static TableReply reply(Supplier<TableReply.Builder> request) {
        try {
            return request.get().build();
        } catch (RequestException refused) {
            return TableReply.newBuilder().setRefusal(RefusalCodec.of(refused)).build();
        } catch (TryAgain again) {
            return again.reply();
        }
    }
}
