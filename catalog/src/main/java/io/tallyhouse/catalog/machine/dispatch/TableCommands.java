package io.tallyhouse.catalog.machine.dispatch;

import io.tallyhouse.catalog.machine.commit.CommitApplier;
import io.tallyhouse.catalog.machine.commit.DropPromises;
import io.tallyhouse.catalog.machine.commit.StagedCommitRows;
import io.tallyhouse.catalog.machine.commit.TableNaming;
import io.tallyhouse.catalog.machine.files.KnownObjects;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.retention.Arrears;
import io.tallyhouse.catalog.machine.retention.Chores;
import io.tallyhouse.catalog.machine.retention.Leases;
import io.tallyhouse.catalog.machine.retention.RenderingRows;
import io.tallyhouse.catalog.machine.retention.RequestKeys;
import io.tallyhouse.catalog.machine.retention.SnapshotHistory;
import io.tallyhouse.catalog.machine.retention.Sweeps;
import io.tallyhouse.catalog.machine.retention.WriterPauses;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.Rebuilds;
import io.tallyhouse.catalog.machine.rows.ShardMeters;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.machine.rows.TableMeters;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.tables.HoldRequest;
import io.tallyhouse.catalog.protocol.tables.Queue;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.function.Consumer;

/** Hands each command to the class that knows its rules. */
final class TableCommands {
    private static final long REST_AFTER_BUG_MS = Duration.ofHours(1).toMillis();

    private final TableCommand command;
    private final LogPosition now;
    private final WritableRows rows;

    TableCommands(TableCommand command, LogPosition now, WritableRows rows) {
        this.command = command;
        this.now = now;
        this.rows = rows;
    }

    TableReply.Builder apply() {
        return switch (command.getCommandCase()) {
            case CHANGE_TENANT -> TenantChanges.apply(command, now, rows);
            case CLAIM -> claim(command.getClaim());
            case TIDY -> tidy(command.getTidy());
            case SEVERAL -> several(command.getSeveral());
            case HOLD_FOR_BACKUP -> BackupRows.hold(command.getHoldForBackup(), now, rows);
            case SETTLE_METERS -> TableMeters.settle(command.getSettleMeters(), rows);
            case METERS_REPORTED -> ShardMeters.reported(command.getMetersReported(), rows);
            case BEGIN_ERA -> {
                Rebuilds.record(Duration.ZERO, now, rows);
                yield TableReply.newBuilder();
            }
            case WALK_AFTER_UPGRADE -> UpgradeWalk.step(command, now, rows);
            case SETTLE_NAME -> TableQueries.naming(command.getTarget(), now, rows);
            default -> applyToTable(command.getTarget());
        };
    }

    private TableReply.Builder applyToTable(Target target) {
        TableRow stored = TableRows.stored(target, rows);
        if (!TableRows.exists(stored) && !command.hasCreate()) {
            throw TableRows.noSuchTable(target);
        }
        TableEdit table = edit(target, stored == null ? TableRow.getDefaultInstance() : stored);
        TableReply.Builder reply = switch (command.getCommandCase()) {
            case LAND -> land(table, command.getLand());
            case REFUSE -> refuse(table, command.getRefuse());
            default -> change(table);
        };
        TableEdits.save(table);
        return reply.setCrowded(table.hasBecomeCrowded());
    }

    /** The key comes before every refusal: since the first answer, the table may have been renamed or dropped. */
    private void requireNameIfGuessed(TableEdit table) {
        if (command.getTarget().getByName()) {
            table.requireReachable(command.getTarget());
        }
    }

    private TableReply.Builder refuse(TableEdit table, TableCommand.Refuse refuse) {
        requireNameIfGuessed(table);
        // A refusal under one name that has been given as final must hold under all.
        CommitResult first = RequestKeys.firstAnswerUnderAnyName(table, refuse.getKeysList());
        if (first != null) {
            return TableReply.newBuilder().setResult(first);
        }
        // The large commit that is landing may be a copy of this request.
        table.requireNoLanding();
        if (!table.isDropped() && !table.tenant.getDeleted()) {
            RequestKey key = refuse.getKeys(0);
            RequestKeys.rememberRefusal(
                    table,
                    refuse.getUnderName()
                            ? RequestKeys.under(command.getTarget().getName(), key)
                            : key,
                    refuse.getRefusal());
        }
        return TableReply.newBuilder();
    }

    private TableReply.Builder land(TableEdit table, TableCommand.Land land) {
        requireNameIfGuessed(table);
        CommitResult first =
                RequestKeys.firstAnswer(table, land.getHeader().getCommit().getKeysList());
        if (first != null) {
            return TableReply.newBuilder().setResult(first);
        }
        table.requireNoLanding();
        table.requireReachable(command.getTarget());
        Rebuilds.requireConfirmed(table, command.getConfirmedFloor());
        WriterPauses.check(table, land.getHeader());
        Arrears.admit(table, land.getHeader());
        if (land.getStage() != 0) {
            return StagedCommitRows.begin(table, land);
        }
        CommitResult result = land.getEmpties()
                ? CommitApplier.emptying(table, land.getHeader(), land.getRemovalsCheckedThrough())
                : CommitApplier.whole(table, land.getHeader(), land.getChanges());
        if (land.getHeader().getCommit().getHoldsHead()) {
            Leases.hold(table, HoldRequest.getDefaultInstance());
            result = result.toBuilder()
                    .setHeld(TableQueries.describe(table).toBuilder()
                            .setHeadSnapshot(SnapshotHistory.snapshot(table, result.getSnapshotId())))
                    .build();
        }
        return TableReply.newBuilder().setResult(result);
    }

    private TableReply.Builder change(TableEdit table) {
        table.requireReachable(command.getTarget());
        if (command.getTarget().hasName() && !command.hasRename()) {
            Rebuilds.requireConfirmed(table, command.getConfirmedFloor());
        }
        TableReply.Builder reply = TableReply.newBuilder();
        switch (command.getCommandCase()) {
            case CONFIRM -> {}
            case STAGE_PART -> StagedCommitRows.addPart(table, command.getStagePart());
            case ADVANCE_STAGE -> reply = StagedCommitRows.advance(table, command.getAdvanceStage());
            case CREATE -> TableNaming.create(table, command.getCreate());
            case RENAME -> TableNaming.renameOrDrop(table, command.getRename());
            case PROMISE_DROP -> DropPromises.apply(table, command.getPromiseDrop());
            case TAKE_PIN -> reply.setPin(Leases.take(table, command.getTakePin()));
            case RENEW_PIN -> reply.setPin(Leases.renew(table, command.getRenewPin()));
            case RELEASE_PIN -> Leases.release(table, command.getReleasePin());
            case HOLD -> {
                Leases.hold(table, command.getHold());
                reply.setDescription(TableQueries.describe(table));
            }
            case ALLOW_WRITES_MS -> {
                Sweeps.allowWrites(table, command.getAllowWritesMs());
                reply.setHead(table.row.getHead());
            }
            case RECORD_RENDERING -> reply.setRendering(RenderingRows.record(table, command.getRecordRendering()));
            case FORGET ->
                KnownObjects.forget(
                        table,
                        command.getForget().getObjectsList(),
                        command.getForget().getLast());
            case PAUSE_WRITERS_MS -> reply.setHead(WriterPauses.set(table, command.getPauseWritersMs()));
            case RAISE_FENCE -> reply.setFence(Sweeps.raiseFence(table, Long.MAX_VALUE));
            case RAISE_FENCE_BY_WALL_MS -> reply.setFence(Sweeps.raiseFence(table, command.getRaiseFenceByWallMs()));
            case FINISH_SWEEP -> Sweeps.finish(table, command.getFinishSweep());
            case BEGIN_COMPACTION -> reply = Chores.beginCompaction(table, command.getBeginCompaction());
            case FINISH_COMPACTION -> Chores.finishCompaction(table, command.getFinishCompaction());
            case PACK -> {
                if (table.buffer.finishTurn(command.getPack())) {
                    reply.addUnfinished(command.getTarget());
                }
            }
            // Skipping a command from a newer release would fork this replica from the others.
            default -> throw new IllegalStateException("unknown table command " + command.getCommandCase());
        }
        return reply;
    }

    private TableReply.Builder several(TableCommand.Several several) {
        TableReply.Builder reply = TableReply.newBuilder();
        for (TableCommand each : several.getCommandsList()) {
            TableCommand whole = each.toBuilder().setPolicy(command.getPolicy()).build();
            reply.addReplies(TableMachine.reply(() -> new TableCommands(whole, now, rows).apply()));
        }
        return reply;
    }

    private TableReply.Builder claim(TableCommand.Claim claim) {
        TableReply.Builder reply = TableReply.newBuilder();
        for (Target target : claim.getTablesList()) {
            ifDue(target, claim.getQueue(), table -> {
                Chores.claim(table, claim.getQueue(), claim.getLeaseMs());
                reply.addTables(target);
            });
        }
        return reply;
    }

    private TableReply.Builder tidy(TableCommand.Tidy tidy) {
        TableReply.Builder reply = TableReply.newBuilder();
        StepBudget budget = new StepBudget(tidy.getBudget());
        for (int next = 0; next < tidy.getTablesCount() && !budget.isSpent(); next++) {
            Target target = tidy.getTables(next);
            reply.addTables(target);
            boolean tidied = rows.wholeOr(
                    draft -> new TableCommands(command, now, draft).tidy(target, budget, reply), () -> false);
            if (!tidied) {
                // A bug that one table meets must not keep the shard's others from their turns.
                ifDue(target, Queue.TIDY, table -> table.row.setTidyDueMs(now.logTimeMs() + REST_AFTER_BUG_MS));
            }
        }
        return reply;
    }

    private boolean tidy(Target target, StepBudget budget, TableReply.Builder reply) {
        ifDue(target, Queue.TIDY, table -> {
            Tidying.step(table, budget);
            if (DueQueues.isDue(table.row.getTidyDueMs(), now)) {
                reply.addUnfinished(target);
            }
        });
        return true;
    }

    private void ifDue(Target target, Queue queue, Consumer<TableEdit> work) {
        TableRow stored = TableRows.stored(target, rows);
        if (stored != null && DueQueues.isDue(DueQueues.dueMs(stored, queue), now)) {
            TableEdit table = edit(target, stored);
            work.accept(table);
            TableEdits.save(table);
        }
    }

    private TableEdit edit(Target target, TableRow stored) {
        return TableEdits.open(target, stored, command.getPolicy(), now, rows);
    }
}
