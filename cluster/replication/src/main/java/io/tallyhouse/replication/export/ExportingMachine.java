package io.tallyhouse.replication.export;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.replication.rows.RowSnapshot;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.CheckpointPosition;
import io.tallyhouse.replication.wire.ExportCommand;
import io.tallyhouse.replication.wire.ExportQuery;
import io.tallyhouse.replication.wire.ImportState;
import io.tallyhouse.replication.wire.ImportState.Phase;
import java.time.Duration;
import java.util.function.Supplier;

/** Stands before a group's state machine, for one entry or query, and serves the steps of exports and imports. */
public final class ExportingMachine implements StateMachine {
    private final StateMachine machine;
    private final HeldCheckpoints checkpoints;
    private ImportState state;

    public ExportingMachine(StateMachine machine, HeldCheckpoints checkpoints, ImportState state) {
        this.machine = machine;
        this.checkpoints = checkpoints;
        this.state = state;
    }

    @Override
    public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
        if (ExportMessages.isOurs(command)) {
            return step(ExportMessages.parse(ExportCommand.parser(), command), position, rows);
        }
        return isServing() ? machine.apply(command, shifted(position), rows) : ExportMessages.REFUSED;
    }

    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        if (ExportMessages.isOurs(query)) {
            return answer(ExportMessages.parse(ExportQuery.parser(), query));
        }
        if (!isServing()) {
            throw Failure.UNAVAILABLE.because(ExportMessages.REFUSAL);
        }
        return machine.query(query, shifted(position), rows);
    }

    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        if (state.getPhase() != Phase.FILLING) {
            machine.rebuilt(gap, shifted(position), rows);
        }
    }

    @Override
    public void suspendAccess(LogPosition position, WritableRows rows) {
        if (state.getPhase() != Phase.FILLING) {
            machine.suspendAccess(shifted(position), rows);
        }
    }

    /** Adds what the entry's commands have changed besides the rows. */
    public Applied.Builder recordIn(Applied.Builder applied) {
        return state.getId() == 0 ? applied : applied.setImported(state);
    }

    /** @param snapshot shows the whole entry */
    public void afterEntry(LogPosition position, Supplier<RowSnapshot> snapshot) {
        checkpoints.settle(shifted(position), snapshot);
    }

    private ByteString step(ExportCommand command, LogPosition position, WritableRows rows) {
        LogPosition now = shifted(position);
        switch (command.getStepCase()) {
            case TAKE_CHECKPOINT_MS -> {
                if (!isServing()) {
                    return ExportMessages.REFUSED;
                }
                checkpoints.want(command.getId(), command.getTakeCheckpointMs());
                return CheckpointPosition.newBuilder()
                        .setIndex(now.index())
                        .setLogTimeMs(now.logTimeMs())
                        .setWallTimeMs(now.wallTimeMs())
                        .build()
                        .toByteString();
            }
            case KEEP_CHECKPOINT_MS ->
                checkpoints.keepUntil(command.getId(), now.logTimeMs() + command.getKeepCheckpointMs());
            case BEGIN_IMPORT -> begin(command.getId(), command.getBeginImport(), now, rows);
            case FILL -> ifAt(Phase.FILLING, command, () -> RowPages.write(command.getFill(), rows));
            case GO_ON_FROM -> ifAt(Phase.FILLING, command, () -> goOn(command.getGoOnFrom(), position, rows));
            case ADJUST ->
                ifAt(
                        Phase.ADJUSTING,
                        command,
                        () -> command.getAdjust().getCommandsList().forEach(each -> machine.apply(each, now, rows)));
            case SERVE ->
                ifAt(
                        Phase.ADJUSTING,
                        command,
                        () -> state = state.toBuilder()
                                .setPhase(Phase.SERVING)
                                .setReport(command.getReport())
                                .build());
            case FORGET_REPORT ->
                ifAt(
                        Phase.SERVING,
                        command,
                        () -> state = state.toBuilder().clearReport().build());
            case STEP_NOT_SET -> throw new IllegalStateException("unknown step of an export or import");
        }
        return state.toByteString();
    }

    /** A step may be resent, and arrive after those that follow it. */
    private void ifAt(Phase phase, ExportCommand command, Runnable step) {
        if (state.getId() == command.getId() && state.getPhase() == phase) {
            step.run();
        }
    }

    private void begin(long id, ExportCommand.BeginImport begin, LogPosition now, WritableRows rows) {
        if (isServing()
                && id != state.getId()
                && (begin.getQuery().isEmpty()
                        || machine.query(begin.getQuery(), now, rows).equals(begin.getAnswer()))) {
            RowPages.clear(rows);
            state = state.toBuilder()
                    .setId(id)
                    .setSource(begin.getSource())
                    .setPhase(Phase.FILLING)
                    .build();
        }
    }

    private void goOn(CheckpointPosition from, LogPosition position, WritableRows rows) {
        state = state.toBuilder()
                .setPhase(Phase.ADJUSTING)
                .setIndexShift(Math.max(state.getIndexShift(), from.getIndex() + 1 - position.index()))
                .setLogTimeShiftMs(Math.max(state.getLogTimeShiftMs(), from.getLogTimeMs() - position.logTimeMs()))
                .build();
        rebuilt(Duration.ofMillis(Math.max(0, position.wallTimeMs() - from.getWallTimeMs())), position, rows);
    }

    private ByteString answer(ExportQuery query) {
        return switch (query.getQuestionCase()) {
            case ROWS_FROM ->
                checkpoints.read(
                        query.getId(),
                        query.getIndex(),
                        (_, rows) -> RowPages.read(query.getRowsFrom(), rows).toByteString());
            case DIGEST_FROM ->
                checkpoints.read(
                        query.getId(),
                        query.getIndex(),
                        (_, rows) -> ReplicaDigests.digest(RowPages.read(query.getDigestFrom(), rows))
                                .toByteString());
            case QUERY ->
                checkpoints.read(
                        query.getId(),
                        query.getIndex(),
                        (position, rows) -> machine.query(query.getQuery(), position, rows));
            case IMPORT_STATE -> state.toByteString();
            case QUESTION_NOT_SET -> throw Failure.INVALID.because("unknown question about a checkpoint");
        };
    }

    private boolean isServing() {
        return state.getPhase() == Phase.SERVING;
    }

    private LogPosition shifted(LogPosition own) {
        return state.getId() == 0
                ? own
                : new LogPosition(
                        own.index() + state.getIndexShift(),
                        own.logTimeMs() + state.getLogTimeShiftMs(),
                        own.wallTimeMs());
    }
}
