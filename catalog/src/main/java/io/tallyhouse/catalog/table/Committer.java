package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.ShardClient.command;
import static io.tallyhouse.catalog.table.ShardClient.query;
import static io.tallyhouse.catalog.table.ShardClient.target;

import io.tallyhouse.catalog.table.proto.FileChanges;
import io.tallyhouse.catalog.table.proto.TableCommand;
import io.tallyhouse.catalog.table.proto.TableQuery;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** The path of a commit up to the log: plan it, find its files in the store, propose it. */
final class Committer implements Commits {
    /** A check is repeated only if a file was added, removed, expired and collected while it ran. */
    private static final int MAX_CHECKS = 5;

    private final ShardClient shards;
    private final StoreChecks store;
    private final Rechecks rechecks;
    private final ReusedNames reusedNames;
    private final Tables tables;
    private final Pins pins;
    private final RandomGenerator random;
    private final BooleanSupplier othersCommit;

    Committer(
            ShardClient shards,
            StoreChecks store,
            Tables tables,
            Pins pins,
            RandomGenerator random,
            BooleanSupplier othersCommit) {
        this.shards = shards;
        this.store = store;
        this.rechecks = new Rechecks(shards, store);
        this.reusedNames = new ReusedNames(tables, store);
        this.tables = tables;
        this.pins = pins;
        this.random = random;
        this.othersCommit = othersCommit;
    }

    @Override
    public CommitResult commit(TableRef table, Commit commit) {
        return commit(table, commit, false);
    }

    @Override
    public CompletableFuture<Optional<CommitResult>> tryCommit(TableRef table, Commit commit) {
        CommitPlan plan = new CommitPlan(commit, false);
        plan.acceptKnownUploads();
        List<FileChanges> parts = plan.parts();
        if (parts.size() > 1 || !plan.uncheckedFiles().isEmpty() || reusedNames.areKnownIn(table.id())) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        TableCommand.Land.Builder land =
                TableCommand.Land.newBuilder().setHeader(plan.header(0)).setChanges(parts.getFirst());
        return shards.send(command(target(table)).setLand(land))
                .thenApply(reply -> reply.hasResult() ? Optional.of(reply.getResult()) : Optional.empty());
    }

    @Override
    public Optional<CommitResult> firstAnswer(TableId table, List<RequestKey> keys) {
        try {
            return lookUp(table, keys);
        } catch (RequestException failed) {
            if (failed.failure() == Failure.NO_SUCH_TABLE) {
                return Optional.empty();
            }
            throw failed;
        }
    }

    @Override
    public CommitResult restore(TableRef table, long snapshotId, List<RequestKey> keys) {
        return firstAnswer(table.id(), keys)
                .orElseGet(() -> new Restore(tables, pins, table, snapshotId, pause -> pauseWriters(table.id(), pause))
                        .run(keys, commit -> commit(table, commit, true)));
    }

    @Override
    public Rendering recordRendering(TableId table, RenderingDraft draft) {
        return withRechecks(checkedAtIndex -> {
                    RenderingDraft checked = checkedAtIndex == 0 ? draft : rechecks.checked(table, draft);
                    return shards.execute(command(target(table))
                            .setRecordRendering(TableCommand.Record.newBuilder()
                                    .setDraft(checked)
                                    .setCheckedAtIndex(checkedAtIndex)));
                })
                .getRendering();
    }

    @Override
    public Head allowWrites(TableRef table, Duration duration) {
        TableReply already = shards.read(query(target(table)).setAllowWritesMs(duration.toMillis()));
        return already.hasHead()
                ? already.getHead()
                : shards.execute(command(target(table)).setAllowWritesMs(duration.toMillis()))
                        .getHead();
    }

    private Head pauseWriters(TableId table, Duration pause) {
        return shards.execute(command(target(table)).setPauseWritersMs(pause.toMillis()))
                .getHead();
    }

    private CommitResult commit(TableRef table, Commit commit, boolean revived) {
        return withRechecks(checkedAtIndex -> {
                    TableCommand.Land land;
                    try {
                        land = prepare(table.id(), commit, revived, checkedAtIndex);
                    } catch (RequestException refused) {
                        // The files of a commit that landed may have been collected since, even with the table.
                        CommitResult first =
                                lookUp(table.id(), commit.getKeysList()).orElseThrow(() -> refused);
                        return TableReply.newBuilder().setResult(first).build();
                    }
                    TableCommand.Builder command = command(target(table)).setLand(land);
                    return land.getStage() == 0 ? shards.execute(command) : shards.land(command);
                })
                .getResult();
    }

    private Optional<CommitResult> lookUp(TableId table, List<RequestKey> keys) {
        if (keys.isEmpty()) {
            return Optional.empty();
        }
        TableReply reply = shards.read(
                query(target(table)).setFirstAnswer(TableQuery.Keys.newBuilder().addAllKeys(keys)));
        return reply.hasResult() ? Optional.of(reply.getResult()) : Optional.empty();
    }

    private TableCommand.Land prepare(TableId table, Commit commit, boolean revived, long checkedAtIndex) {
        CommitPlan plan =
                new CommitPlan(checkedAtIndex == 0 ? commit : rechecks.checkRenderings(table, commit), revived);
        if (checkedAtIndex == 0) {
            plan.acceptKnownUploads();
        } else {
            rechecks.requireUnknown(table, plan.uncheckedFiles());
        }
        store.completeFiles(table, plan.uncheckedFiles());
        TableCommand.Land.Builder land = TableCommand.Land.newBuilder().setHeader(plan.header(checkedAtIndex));
        if (!revived) {
            land.getHeaderBuilder().setNamesCheckedVersion(reusedNames.check(table, commit, checkedAtIndex != 0));
        }
        List<FileChanges> parts = plan.parts();
        if (parts.size() == 1) {
            return land.setChanges(parts.getFirst()).build();
        }
        if (othersCommit.getAsBoolean()) {
            parts = plan.smallParts();
        }
        long stage = random.nextLong() | 1;
        for (int index = 0; index < parts.size(); index++) {
            stage(
                    table,
                    TableCommand.StagePart.newBuilder()
                            .setStage(stage)
                            .setIndex(index)
                            .setChanges(parts.get(index).toByteString()));
        }
        return land.setStage(stage).setParts(parts.size()).build();
    }

    private void stage(TableId table, TableCommand.StagePart.Builder part) {
        try {
            shards.execute(command(target(table)).setStagePart(part));
        } catch (RequestException failed) {
            // Whatever became of the part, the commit has not begun.
            throw failed.failure() == Failure.UNKNOWN
                    ? Failure.UNAVAILABLE.because("the commit could not be staged", failed)
                    : failed;
        }
    }

    /** The first attempt claims index zero, which is true of any check and is enough for files uploaded lately. */
    private static TableReply withRechecks(LongFunction<TableReply> attempt) {
        long checkedAtIndex = 0;
        for (int checks = 0; checks < MAX_CHECKS; checks++) {
            TableReply reply = attempt.apply(checkedAtIndex);
            checkedAtIndex = reply.getRecheckAtIndex();
            if (checkedAtIndex == 0) {
                return reply;
            }
        }
        throw Failure.UNAVAILABLE.because("the table's files are being collected too fast to check this commit");
    }
}
