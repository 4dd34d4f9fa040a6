package io.tallyhouse.catalog.machine.dispatch;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Censuses;
import io.tallyhouse.catalog.machine.rows.Rebuilds;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.machine.rows.TryAgain;
import io.tallyhouse.catalog.machine.split.ShareGate;
import io.tallyhouse.catalog.protocol.RefusalCodec;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Level;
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
    public ByteString apply(ByteString encoded, LogPosition position, WritableRows rows) {
        TableCommand command = StoredMessages.parse(TableCommand.parser(), encoded);
        Share share = ShardLevel.follow(command.getPolicy().getRules(), rows);
        return reply(() -> new ShareGate(share, position).apply(command, rows, TableMachine::dispatch))
                .toByteString();
    }

    @Override
    public ByteString query(ByteString encoded, LogPosition position, Rows stored) {
        Rows rows = Censuses.knowing(Censuses.read(stored), stored);
        TableQuery query = StoredMessages.parse(TableQuery.parser(), encoded);
        Share share = ShardLevel.share(rows, Level.ofRules(query.getPolicy().getRules()));
        return reply(() -> new ShareGate(share, position).answer(query, rows, queries::answer))
                .toByteString();
    }

    @Override
    public boolean servesReaders(ByteString command) {
        return servesReaders(StoredMessages.parse(TableCommand.parser(), command));
    }

    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        Rebuilds.record(gap, new ShareGate(ShardLevel.share(rows, Level.OLDEST), position).now(), rows);
    }

    private static boolean servesReaders(TableCommand command) {
        return switch (command.getCommandCase()) {
            // An engine reads manifests that are written and recorded when it first asks for them.
            case HOLD, ALLOW_WRITES_MS, RECORD_RENDERING, RENEW_PIN, RELEASE_PIN -> true;
            case TAKE_PIN -> !command.getTakePin().getReserve();
            case SEVERAL -> command.getSeveral().getCommandsList().stream().allMatch(TableMachine::servesReaders);
            default -> false;
        };
    }

    private static TableReply.Builder dispatch(TableCommand command, LogPosition now, WritableRows rows) {
        return new TableCommands(command, now, rows).apply();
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
