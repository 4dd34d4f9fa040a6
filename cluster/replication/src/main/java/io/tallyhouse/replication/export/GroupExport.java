package io.tallyhouse.replication.export;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Futures;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.wire.CheckpointPosition;
import io.tallyhouse.replication.wire.ExportCommand;
import io.tallyhouse.replication.wire.ExportQuery;
import io.tallyhouse.replication.wire.ExportedRow;
import io.tallyhouse.replication.wire.ExportedRows;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one group's rows as they were at one entry, while the group goes on. Calls block. A read fails with {@code
 * EXPIRED} once the leader no longer has the checkpoint.
 *
 * @param id chosen by the reader, at random
 */
public record GroupExport(Groups groups, int group, long id) {
    /** The checkpoint has every command that was acknowledged before this call. */
    public CheckpointPosition take(Duration lease) {
        return Messages.parse(
                CheckpointPosition.parser(), propose(ExportCommand.newBuilder().setTakeCheckpointMs(lease.toMillis())));
    }

    /** A lease of zero ends the checkpoint. */
    public void keep(Duration lease) {
        propose(ExportCommand.newBuilder().setKeepCheckpointMs(lease.toMillis()));
    }

    /** @param from the default instance, or the {@code next} of the page before */
    public ExportedRows rows(CheckpointPosition taken, ExportedRow from) {
        return Messages.parse(
                ExportedRows.parser(),
                Futures.await(ask(taken, ExportQuery.newBuilder().setRowsFrom(from))));
    }

    /** Lets the usual clients of the state machine query the checkpoint. */
    public Groups asOf(CheckpointPosition taken) {
        return new ReadOnlyGroups(
                (_, query) -> ask(taken, ExportQuery.newBuilder().setQuery(query)));
    }

    private ByteString propose(ExportCommand.Builder command) {
        return Futures.await(groups.propose(group, ExportMessages.address(command.setId(id))));
    }

    private CompletableFuture<ByteString> ask(CheckpointPosition taken, ExportQuery.Builder query) {
        return groups.query(group, ExportMessages.address(query.setId(id).setIndex(taken.getIndex())));
    }
}
