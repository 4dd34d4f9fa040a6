package io.tallyhouse.replication.export;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.wire.CheckpointPosition;
import io.tallyhouse.replication.wire.ExportCommand;
import io.tallyhouse.replication.wire.ExportQuery;
import io.tallyhouse.replication.wire.ExportedRows;
import io.tallyhouse.replication.wire.ImportState;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces all of a group's rows with those of a {@link GroupExport}, through the group's log. From {@link #begin} until
 * {@link #serve} the group refuses everything else. Calls block, and each can be repeated.
 *
 * @param id chosen by the importer, at random, and not zero
 */
public record GroupImport(Groups groups, int group, long id) {
    /** The group's last import, which may be under way. */
    public static ImportState stateOf(Groups groups, int group) {
        return state(groups.query(
                group, ExportMessages.address(ExportQuery.newBuilder().setImportState(true))));
    }

    /** Deletes the group's rows, which must be few, unless it is in the middle of an import or has had this one. */
    public ImportState begin(String source) {
        return beginIf(source, ByteString.EMPTY, ByteString.EMPTY);
    }

    /** The same, if the state machine gives this answer to the query at that entry. */
    public ImportState beginIf(String source, ByteString query, ByteString answer) {
        return propose(ExportCommand.newBuilder()
                .setBeginImport(ExportCommand.BeginImport.newBuilder()
                        .setSource(source)
                        .setQuery(query)
                        .setAnswer(answer)));
    }

    /** Give it the export's pages in order. */
    public void fill(ExportedRows page) {
        advance(ExportCommand.newBuilder().setFill(page));
    }

    /** The rows are whole. The state machine's clocks go on from the checkpoint's, and it is told of a rebuild. */
    public void goOnFrom(CheckpointPosition taken) {
        advance(ExportCommand.newBuilder().setGoOnFrom(taken));
    }

    /** Runs commands of the state machine before anyone else can see the rows. */
    public void adjust(List<ByteString> commands) {
        advance(ExportCommand.newBuilder()
                .setAdjust(ExportCommand.Commands.newBuilder().addAllCommands(commands)));
    }

    public void serve() {
        serve("");
    }

    /** @param report stays in the state until {@link #forgetReport}, for an importer that dies in between */
    public void serve(String report) {
        if (propose(ExportCommand.newBuilder().setServe(true).setReport(report)).getPhase()
                != ImportState.Phase.SERVING) {
            throw Failure.CONFLICT.because("group " + group + " does not have all of its rows yet");
        }
    }

    public void forgetReport() {
        advance(ExportCommand.newBuilder().setForgetReport(true));
    }

    private ImportState advance(ExportCommand.Builder step) {
        ImportState state = propose(step);
        if (state.getId() != id) {
            throw Failure.CONFLICT.because("group " + group + " is not part of this restore");
        }
        return state;
    }

    private ImportState propose(ExportCommand.Builder command) {
        return state(groups.propose(group, ExportMessages.address(command.setId(id))));
    }

    private static ImportState state(CompletableFuture<ByteString> reply) {
        return Messages.parse(ImportState.parser(), Futures.await(reply));
    }
}
