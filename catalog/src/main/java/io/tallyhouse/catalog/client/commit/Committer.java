package io.tallyhouse.catalog.client.commit;

import static io.tallyhouse.catalog.client.shard.ShardClient.command;
import static io.tallyhouse.catalog.client.shard.ShardClient.query;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.buffer.Attachments;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.client.shard.ShardReply.Answered;
import io.tallyhouse.catalog.client.shard.ShardReply.BufferFull;
import io.tallyhouse.catalog.client.shard.ShardReply.Outcome;
import io.tallyhouse.catalog.client.shard.ShardReply.Recheck;
import io.tallyhouse.catalog.client.shard.TableProperties;
import io.tallyhouse.catalog.protocol.Actor;
import io.tallyhouse.catalog.protocol.RefusalCodec;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.filing.MisfiledRows;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Offsets;
import io.tallyhouse.model.catalog.PartitionRemoval;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.catalog.Totals;
import io.tallyhouse.model.catalog.WriterPause;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** The path of a commit up to the log: plan it, find its files in the store, propose it. */
public final class Committer implements Commits {
    /** A check is repeated only if a file was added, removed, expired and collected while it ran. */
    private static final int MAX_CHECKS = 5;

    /** It sizes each reader process's heap as if there were this many. */
    private static final int HEAP_SHARES = 8;

    private final ReaderProcesses readers = new ReaderProcesses(HEAP_SHARES);
    private final ShardClient shards;
    private final StoreChecks store;
    private final Rechecks rechecks;
    private final ColumnChecks columns;
    private final SampledFooters samples;
    private final Tables tables;
    private final Pins pins;
    private final RandomGenerator random;
    private final BooleanSupplier othersCommit;
    private final RunningCopies running = new RunningCopies();

    public Committer(
            ShardClient shards,
            StoreChecks store,
            Tables tables,
            Pins pins,
            RandomGenerator random,
            BooleanSupplier othersCommit) {
        this.shards = shards;
        this.store = store;
        this.rechecks = new Rechecks(shards, store);
        PassedFooters passed = new PassedFooters();
        this.columns = new ColumnChecks(tables, passed, readers);
        this.samples = new SampledFooters(tables, store, columns, passed);
        this.tables = tables;
        this.pins = pins;
        this.random = random;
        this.othersCommit = othersCommit;
    }

    @Override
    public Optional<CommitResult> firstAnswer(TableId table, List<RequestKey> keys) {
        try {
            return lookUp(TableRef.byId(table), keys);
        } catch (RequestException failed) {
            if (failed.failure() == Failure.NO_SUCH_TABLE) {
                return Optional.empty();
            }
            throw failed;
        }
    }

    @Override
    public CommitResult firstAnswerOrRefuse(TableRef table, List<RequestKey> keys, RequestException failure) {
        if (keys.isEmpty() || failure.failure() == Failure.UNAVAILABLE || failure.failure() == Failure.UNKNOWN) {
            throw failure;
        }
        Optional<CommitResult> first;
        try {
            first = settle(table, keys, failure);
        } catch (RequestException failed) {
            throw switch (failed.failure()) {
                // Without the refusal on record, another copy may still land.
                case UNKNOWN -> Failure.UNAVAILABLE.because("the request could not be settled", failed);
                case NO_SUCH_TABLE -> table.byName() ? failed : failure;
                default -> failed;
            };
        }
        return first.orElseThrow(() -> failure);
    }

    @Override
    public KnownIds knownEventIds(TableId table, List<ByteString> digests) {
        Set<ByteString> known = new HashSet<>();
        OptionalLong asOf = OptionalLong.empty();
        for (List<ByteString> page : Lists.partition(digests, CommitParts.EVENT_IDS)) {
            TableReply reply = shards.read(query(target(table))
                    .setKnownEventIds(TableQuery.Digests.newBuilder().addAllDigests(page)));
            reply.getKnownEventIdsList().forEach(position -> known.add(page.get(position)));
            if (asOf.isEmpty() && reply.hasEventIdsAsOf()) {
                asOf = OptionalLong.of(reply.getEventIdsAsOf());
            }
        }
        return new KnownIds(known, asOf);
    }

    @Override
    public CommitResult restore(TableRef table, long snapshotId, OptionalLong overId, List<RequestKey> keys) {
        return firstAnswer(table.id(), keys).orElseGet(() -> {
            // A copy that is to be refused must not wait for one that began earlier.
            var _ = tables.snapshot(table, snapshotId);
            return running.runOrJoin(
                    table,
                    snapshotId,
                    keys,
                    () -> new Restore(shards, tables, pins, random, othersCommit)
                            .run(
                                    table,
                                    snapshotId,
                                    overId,
                                    keys,
                                    new WriterPause(pause -> pauseWriters(table.id(), pause))));
        });
    }

    @Override
    public CommitResult removePartitions(TableRef table, PartitionRemoval removal) {
        shards.require(Change.REMOVING_PARTITIONS);
        List<RequestKey> keys = removal.withoutFiles().getKeysList();
        return firstAnswer(table.id(), keys)
                .orElseGet(() -> running.runOrJoin(table, removal, keys, () -> {
                    TableLayout layout =
                            tables.layout(table.id(), tables.head(table).getDefinitionVersion());
                    TableCommand.Land.Builder land =
                            TableCommand.Land.newBuilder().setHeader(new CommitPlan(removal.withoutFiles()).header(0));
                    // It adds no file that could depend on a name.
                    land.getHeaderBuilder().setNamesCheckedVersion(Long.MAX_VALUE);
                    if (emptiesMany(table.id(), removal)) {
                        long read = removal.withoutFiles().getReadSnapshotId();
                        land.setEmpties(true)
                                .setRemovalsCheckedThrough(
                                        new LaterRemovals(tables, table.id(), read).harmlessThrough());
                        return shards.execute(command(target(table)).setLand(land))
                                .getResult();
                    }
                    RemovedPartitions removed = new RemovedPartitions(tables, table.id(), layout, removal);
                    removed.requireNoStrayRow(new MisfiledRows(readers, store.store(), table.id(), layout));
                    StagedCommit stage = new StagedCommit(shards, table, random);
                    CommitParts parts = new CommitParts(CommitParts.CHANGES, stage::add);
                    removed.addTo(parts);
                    return shards.execute(command(target(table)).setLand(stage.finish(land, parts.last())))
                            .getResult();
                }));
    }

    /** A few files are removed by name, since the shard then notes more about them. */
    private boolean emptiesMany(TableId table, PartitionRemoval removal) {
        if (!removal.filterJson().isEmpty() || !shards.has(Change.EMPTYING_AT_ONCE)) {
            return false;
        }
        Totals all = tables.snapshot(
                        TableRef.byId(table), removal.withoutFiles().getReadSnapshotId())
                .getTotals();
        return all.getDataFiles() + all.getDeleteFiles() > CommitParts.CHANGES;
    }

    @Override
    public Head pauseWriters(TableId table, Duration duration) {
        return shards.execute(command(target(table)).setPauseWritersMs(duration.toMillis()))
                .getHead();
    }

    @Override
    public Rendering recordRendering(TableId table, RenderingDraft draft) {
        return Steps.await(steps -> withRechecks(steps, checkedAtIndex -> {
                    RenderingDraft checked = checkedAtIndex == 0 ? draft : rechecks.checked(table, draft);
                    return shards.submit(
                            command(target(table))
                                    .setRecordRendering(TableCommand.Record.newBuilder()
                                            .setDraft(checked)
                                            .setCheckedAtIndex(checkedAtIndex)),
                            steps);
                }))
                .answer()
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

    @Override
    public CompletableFuture<CommitResult> commit(TableRef named, Commit commit, Steps steps) {
        TableRef table = named.actor().isEmpty() ? named.by(Actor.currentName()) : named;
        TableProperties.requireLevel(commit.getDefinitionChange(), shards);
        if (commit.getKeepsRowNumbers() || Offsets.areSetBy(commit)) {
            shards.require(Change.ROW_NUMBERS);
            if (Offsets.areTooLongIn(commit)) {
                return steps.run(true, () -> new GoneSources(shards, table.id()).leftOutOf(commit))
                        .thenCompose(fitted -> steps.begin(() -> landAttachedOrStored(table, fitted, steps)));
            }
        }
        return commit.getUploadsOfOtherColumnsCount() > 0 && shards.has(Change.ONE_FOOTER_FOR_MANY)
                ? samples.withMoreKnown(table.id(), commit, steps)
                        .thenCompose(known -> landAttachedOrStored(table, known, steps))
                : landAttachedOrStored(table, commit, steps);
    }

    private CompletableFuture<CommitResult> landAttachedOrStored(TableRef table, Commit commit, Steps steps) {
        return land(table, commit, steps)
                .thenCompose(reply -> reply instanceof BufferFull
                        ? steps.begin(() -> land(table, Attachments.storeAll(table.id(), commit, store.store()), steps))
                        : CompletableFuture.completedFuture(reply))
                .thenApply(reply -> resultOf(reply.answer()).orElseThrow());
    }

    @Override
    public CommitResult commitFromBackup(TableId table, Commit withoutFiles, Iterable<List<FileEntry>> batches) {
        return firstAnswer(table, withoutFiles.getKeysList())
                .orElseGet(() -> Steps.await(steps -> withRechecks(
                                steps,
                                checkedAtIndex -> shards.submit(
                                        command(target(table))
                                                .setLand(stageBatches(table, withoutFiles, batches, checkedAtIndex)),
                                        steps)))
                        .answer()
                        .getResult());
    }

    private TableCommand.Land stageBatches(
            TableId table, Commit withoutFiles, Iterable<List<FileEntry>> batches, long checkedAtIndex) {
        CommitPlan plan = new CommitPlan(withoutFiles);
        StagedCommit stage = new StagedCommit(shards, TableRef.byId(table), random);
        CommitParts parts = new CommitParts(CommitParts.CHANGES, stage::add);
        boolean hasUnproved = false;
        for (List<FileEntry> batch : batches) {
            hasUnproved |= batch.stream().anyMatch(file -> file.getColumnsCount() > 0 && !file.getStatisticsProved());
            List<FileChanges.Addition.Builder> files = plan.passThrough(batch);
            if (checkedAtIndex != 0) {
                rechecks.requireUnknown(table, files);
            }
            var _ = store.completeFiles(table, files);
            files.forEach(parts::add);
        }
        TableCommand.Land.Builder land = TableCommand.Land.newBuilder().setHeader(plan.header(checkedAtIndex));
        land.getHeaderBuilder()
                .setAddsUnprovedFiles(hasUnproved && shards.has(Change.MENDED_STATISTICS))
                .setNamesCheckedVersion(
                        columns.presentLayout(table).definition().getVersion());
        return stage.finish(land, parts.last());
    }

    private CompletableFuture<Outcome> land(TableRef table, Commit commit, Steps steps) {
        return withRechecks(steps, checkedAtIndex -> {
            CompletableFuture<TableCommand.Land> prepared =
                    Steps.now(() -> prepare(table, commit, checkedAtIndex, steps));
            return prepared.thenCompose(
                            land -> shards.submit(command(target(table)).setLand(land), steps))
                    .exceptionallyCompose(problem -> prepared.isCompletedExceptionally()
                            ? steps.run(true, () -> firstAnswerOr(problem, table, commit))
                            : CompletableFuture.failedFuture(problem));
        });
    }

    /** The files of a commit that landed may have been collected since, even with the table. */
    private Outcome firstAnswerOr(Throwable problem, TableRef table, Commit commit) {
        RequestException refusal = Steps.refusal(problem);
        return new Answered(TableReply.newBuilder()
                .setResult(lookUp(table, commit.getKeysList()).orElseThrow(() -> refusal))
                .build());
    }

    private Optional<CommitResult> lookUp(TableRef table, List<RequestKey> keys) {
        if (keys.isEmpty()) {
            return Optional.empty();
        }
        Target keeper = table.byName() ? target(table) : target(table.id());
        return resultOf(shards.read(
                query(keeper).setFirstAnswer(TableQuery.Keys.newBuilder().addAllKeys(keys))));
    }

    private Optional<CommitResult> settle(TableRef table, List<RequestKey> keys, RequestException failure) {
        TableCommand.Refuse.Builder refuse = TableCommand.Refuse.newBuilder().addAllKeys(keys);
        boolean isMissing = failure.failure() == Failure.NO_SUCH_TABLE || failure.failure() == Failure.NO_SUCH_VIEW;
        if (failure.failure().isKept()) {
            refuse.setRefusal(RefusalCodec.of(failure.asRepeated()));
        } else if (isMissing && table.name() != null && !table.byName()) {
            // Under this name alone, so that a sender may follow a rename. Another 404 would leave it in doubt.
            RequestException later = Failure.INVALID.because("the table did not have this name when the request came");
            refuse.setUnderName(true).setRefusal(RefusalCodec.of(later.asRepeated()));
        } else {
            return lookUp(table, keys);
        }
        return resultOf(shards.execute(command(target(table)).setRefuse(refuse)));
    }

    private static Optional<CommitResult> resultOf(TableReply reply) {
        return reply.hasResult() ? Optional.of(reply.getResult()) : Optional.empty();
    }

    /** Only a repeated check may block the calling thread. */
    private CompletableFuture<TableCommand.Land> prepare(
            TableRef named, Commit commit, long checkedAtIndex, Steps steps) {
        TableId table = named.id();
        boolean repeated = checkedAtIndex != 0;
        CommitPlan plan = new CommitPlan(repeated ? rechecks.checkRenderings(table, commit) : commit).by(named.actor());
        plan.markProved(shards.has(Change.PROVED_STATISTICS));
        Attachments attachments = new Attachments(commit, random);
        List<FileChanges.Addition.Builder> attached = plan.attach(attachments);
        boolean concernAll = columns.concernAll(table, commit, repeated);
        boolean passedAlready = concernAll && !repeated && columns.arePassedAlready(table, commit);
        boolean checksAll = concernAll && !passedAlready;
        if (repeated) {
            rechecks.requireUnknown(table, plan.uncheckedFiles());
        } else if (!checksAll) {
            plan.acceptKnownUploads(store::mayTrust);
        }
        List<FileChanges.Addition.Builder> unchecked = plan.uncheckedFiles();
        return steps.run(checksAll || !unchecked.isEmpty(), () -> {
                    List<StoredObject> objects = store.completeFiles(table, unchecked);
                    TableCommand.Land.Builder land =
                            TableCommand.Land.newBuilder().setHeader(plan.header(checkedAtIndex));
                    if (passedAlready) {
                        land.getHeaderBuilder().setNamesCheckedVersion(commit.getLayoutVersion());
                    }
                    if (checksAll) {
                        TableLayout now = columns.presentLayout(table);
                        columns.check(table, commit, unchecked, objects, store.store(), () -> now);
                        columns.check(
                                table,
                                commit,
                                attached,
                                new StoreChecks(attachments).completeFiles(table, attached),
                                attachments,
                                () -> now);
                        land.getHeaderBuilder()
                                .setNamesCheckedVersion(now.definition().getVersion());
                    } else if (!unchecked.isEmpty()) {
                        columns.checkSome(table, commit, unchecked, objects, store.store());
                    }
                    return land;
                })
                .thenCompose(land -> {
                    List<FileChanges> parts = plan.parts();
                    return parts.size() == 1
                            ? CompletableFuture.completedFuture(
                                    land.setChanges(parts.getFirst()).build())
                            : steps.run(
                                    true,
                                    () -> stageAll(
                                            named, land, othersCommit.getAsBoolean() ? plan.smallParts() : parts));
                });
    }

    private TableCommand.Land stageAll(TableRef table, TableCommand.Land.Builder land, List<FileChanges> parts) {
        StagedCommit stage = new StagedCommit(shards, table, random);
        parts.subList(0, parts.size() - 1).forEach(stage::add);
        return stage.finish(land, parts.getLast());
    }

    /** The first attempt claims index zero, which is true of any check and is enough for files uploaded lately. */
    private static CompletableFuture<Outcome> withRechecks(
            Steps steps, LongFunction<CompletableFuture<Outcome>> attempt) {
        return recheckIfAsked(attempt.apply(0), MAX_CHECKS - 1, steps, attempt);
    }

    private static CompletableFuture<Outcome> recheckIfAsked(
            CompletableFuture<Outcome> last,
            int checksLeft,
            Steps steps,
            LongFunction<CompletableFuture<Outcome>> attempt) {
        return last.thenCompose(reply -> {
            if (!(reply instanceof Recheck(long atIndex))) {
                return last;
            }
            if (checksLeft == 0) {
                throw Failure.UNAVAILABLE.because(
                        "the table's files are being collected too fast to check this commit");
            }
            return recheckIfAsked(steps.begin(() -> attempt.apply(atIndex)), checksLeft - 1, steps, attempt);
        });
    }
}
