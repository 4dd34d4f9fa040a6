package io.tallyhouse.maintenance.compaction;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.pruning.Misfiling;
import io.tallyhouse.maintenance.PinnedHead;
import io.tallyhouse.maintenance.WorkerClocks;
import io.tallyhouse.maintenance.WorkerSettings;
import io.tallyhouse.maintenance.compaction.PartitionCompaction.Outcome;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.NarrowFiles;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.catalog.Upkeep.CompactionEnd;
import io.tallyhouse.model.catalog.Upkeep.CompactionStart;
import io.tallyhouse.model.catalog.WaitingPartitions;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a table one turn of compaction. All that lasts from one turn to the next is in the shard: see {@link Agenda}.
 */
public final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final Set<Failure> LASTING_FAILURES = Set.of(Failure.INVALID, Failure.NOT_FOUND, Failure.TOO_LARGE);
    private static final String ENABLED_PROPERTY = "compaction.enabled";
    private static final long TARGET_ROWS = 10_000_000;

    /** No new merge is begun after this, so that other tables get their turns. */
    private static final Duration TURN = Duration.ofSeconds(5);

    private static final Duration AFTER_CONFLICT = Duration.ofSeconds(2);
    private static final Duration AFTER_REFUSAL = Duration.ofSeconds(30);

    private static final Optional<Duration> AT_ONCE = Optional.of(Duration.ZERO);

    /** Not the mark that the turn began with, which the shard may have lowered since to stand for waiting partitions. */
    private static final long NO_PROGRESS = 0;

    private record Progress(
            long throughSnapshot, Optional<WaitingPartitions> waiting, Outcome outcome, OptionalLong pin) {
        static Progress none(Outcome outcome) {
            return new Progress(NO_PROGRESS, Optional.empty(), outcome, OptionalLong.empty());
        }

        Progress releasing(long number) {
            return new Progress(throughSnapshot, waiting, outcome, OptionalLong.of(number));
        }
    }

    private final Job.Context context;
    private final Catalog catalog;
    private final Tiers tiers;
    private final PartitionLister lister;
    private final Duration quietAfter;
    private final Erasure erasure;
    private final Refiling refiling;
    private final ExpiredRows expiredRows;

    public Compactor(
            Catalog catalog,
            ObjectStore store,
            ReaderProcesses readers,
            WorkerClocks clocks,
            Supplier<UUID> uuids,
            Settings settings,
            MeterRegistry metrics) {
        InstantSource clock = clocks.running();
        long keyBytes = EqualityMatcher.keyBytes(Math.ceilDiv(3 * settings.get(WorkerSettings.COMPACTION_THREADS), 2));
        Rejects rejects = new Rejects(clock, metrics.counter("tallyhouse.compaction.unreadable.files"));
        this.context = new Job.Context(catalog, store, readers, clock, uuids, rejects, metrics, keyBytes);
        this.catalog = catalog;
        this.tiers = new Tiers(settings.get(WorkerSettings.TARGET_FILE_BYTES), TARGET_ROWS);
        this.lister = new PartitionLister(tiers);
        this.quietAfter = settings.get(WorkerSettings.QUIET);
        this.erasure = new Erasure(
                settings.get(WorkerSettings.ERASE),
                clock,
                new Rejects(clock, metrics.counter("tallyhouse.compaction.unerasable.files")));
        this.refiling = new Refiling(lister, quietAfter, clock);
        this.expiredRows =
                new ExpiredRows(clocks, new Rejects(clock, metrics.counter("tallyhouse.compaction.unreadable.files")));
    }

    public void compact(TableId table) {
        var _ = compact(List.of(table));
    }

    /**
     * Gives tables of one shard their turns, one after another, between two commands that they share. Those that it
     * has not reached within a turn's time go back to the queue. Returns whether any is due again at once.
     */
    public boolean compact(List<TableId> tables) {
        Instant askedAt = context.clock().instant();
        List<CompactionEnd> ends = new ArrayList<>();
        List<RuntimeException> problems = new ArrayList<>();
        boolean late = false;
        for (CompactionStart start : begin(tables)) {
            try {
                ends.add(late ? postpone(start) : turn(start, askedAt));
            } catch (RuntimeException problem) {
                if (!(problem instanceof RequestException refusal && refusal.failure() == Failure.NO_SUCH_TABLE)) {
                    problems.add(problem);
                    if (isPassing(problem)) {
                        ends.add(refused(start.table()));
                    }
                }
            }
            late = context.clock().instant().isAfter(askedAt.plus(TURN));
        }
        if (!ends.isEmpty()) {
            catalog.upkeep().finishCompaction(ends);
        }
        if (!problems.isEmpty()) {
            throw problems.getFirst();
        }
        return ends.stream().anyMatch(end -> end.again().equals(AT_ONCE));
    }

    private List<CompactionStart> begin(List<TableId> tables) {
        try {
            return catalog.upkeep().beginCompaction(tables, PinnedHead.lease(catalog.pins()));
        } catch (RequestException refusal) {
            if (isPassing(refusal)) {
                catalog.upkeep().finishCompaction(Lists.transform(tables, Compactor::refused));
            }
            throw refusal;
        }
    }

    /** The catalog takes a turn that never ends for one that crashed its worker, and waits ever longer after each. */
    private static CompactionEnd refused(TableId table) {
        return new CompactionEnd(table, NO_PROGRESS, Optional.of(AFTER_REFUSAL), OptionalLong.empty());
    }

    private static CompactionEnd postpone(CompactionStart start) {
        OptionalLong pin = start.pin().stream().mapToLong(Pin::getNumber).findAny();
        return new CompactionEnd(start.table(), NO_PROGRESS, AT_ONCE, pin);
    }

    private CompactionEnd turn(CompactionStart start, Instant askedAt) {
        TableId table = start.table();
        Head head = start.head();
        Progress progress = start.pin()
                .map(pin -> compactChanges(start, new PinnedHead(catalog.pins(), context.clock(), table, askedAt, pin)))
                .orElseGet(() ->
                        Progress.none(head.getState() == TableState.STAGED ? Outcome.UNSETTLED : Outcome.SETTLED));
        boolean hasDeletes =
                head.getState() == TableState.LIVE && head.getTotals().getDeleteFiles() > 0;
        Outcome erased = hasDeletes && erasure.isLookDue(table)
                ? Job.atHead(context, table, this::erase).orElse(Outcome.OVERTAKEN)
                : Outcome.SETTLED;
        NarrowFiles.Builder narrow = head.getNarrowFiles().toBuilder();
        Outcome retyped = head.getState() == TableState.LIVE && head.hasNarrowFiles()
                ? Job.atHead(context, table, job -> retype(job, narrow)).orElse(Outcome.OVERTAKEN)
                : Outcome.SETTLED;
        boolean rowsExpire = head.getState() == TableState.LIVE
                && head.getTotals().getDataFiles() > 0
                && catalog.has(Change.ROW_EXPIRY)
                && ExpiredRows.mayBeIn(catalog.tables().layout(table, head.getDefinitionVersion()));
        Outcome expired = rowsExpire && expiredRows.isLookDue(table, head.getDefinitionVersion())
                ? Job.atHead(context.with(expiredRows.unreadable()), table, this::expire)
                        .orElse(Outcome.OVERTAKEN)
                : Outcome.SETTLED;
        Outcome overall =
                Collections.max(List.of(progress.outcome(), erased, retyped, expired, refileIfDue(table, head)));
        Optional<Duration> again = switch (overall) {
            case SETTLED -> nextLook(hasDeletes, rowsExpire);
            case UNSETTLED -> Optional.of(quietAfter);
            case OVERTAKEN -> Optional.of(AFTER_CONFLICT);
            case UNFINISHED -> AT_ONCE;
        };
        return new CompactionEnd(
                table,
                progress.throughSnapshot(),
                again,
                progress.pin(),
                Optional.of(narrow.build()).filter(_ -> head.hasNarrowFiles()),
                progress.waiting());
    }

    private Progress compactChanges(CompactionStart start, PinnedHead pin) {
        Head head = start.head();
        try (pin) {
            return Job.of(context, start.table(), pin, head.getDefinitionVersion(), true)
                    .map(job -> compactPartitions(job, start))
                    .orElseGet(() -> Progress.none(Outcome.OVERTAKEN))
                    .releasing(pin.handOver());
        }
    }

    private Progress compactPartitions(Job job, CompactionStart start) {
        Agenda agenda = new Agenda(job, TouchedPartitions.read(job, start.head()), start.waiting(), quietAfter);
        Instant turnEnds = context.clock().instant().plus(TURN);
        PartitionCompaction compaction = new PartitionCompaction(job, lister, tiers, quietAfter, turnEnds);
        MergeBatch batch = new MergeBatch(job, work -> runOrGiveUp(job, work));
        Map<PartitionId, Outcome> hoped = new LinkedHashMap<>();
        // A shard that keeps no list may not know how to list several partitions either.
        int atOnce = start.waiting().isPresent() ? PartitionLister.MAX_TOGETHER : 1;
        for (List<PartitionId> some : Lists.partition(agenda.due(), atOnce)) {
            Function<PartitionId, PartitionFiles> files = lister.together(job, some);
            for (PartitionId id : some) {
                hoped.put(id, runOrGiveUp(job, () -> compaction.run(() -> files.apply(id), agenda, batch)));
            }
        }
        batch.land();
        Outcome overall = Outcome.SETTLED;
        for (Map.Entry<PartitionId, Outcome> look : hoped.entrySet()) {
            Outcome outcome = batch.outcomeOf(look.getKey(), look.getValue());
            agenda.lookedAt(look.getKey(), outcome);
            overall = Comparators.max(overall, outcome);
        }
        return new Progress(
                agenda.throughSnapshot(), agenda.list(), Comparators.max(overall, agenda.rest()), OptionalLong.empty());
    }

    private Outcome erase(Job job) {
        if (isDisabled(job.layout())) {
            return Outcome.SETTLED;
        }
        PartitionCompaction compaction = new PartitionCompaction(
                job, lister, tiers, quietAfter, context.clock().instant().plus(TURN));
        Outcome overall = Outcome.SETTLED;
        for (PartitionId partition : Erasure.partitionsWithDeletes(job)) {
            overall = Comparators.max(overall, runOrGiveUp(job, () -> compaction.erase(partition, erasure)));
        }
        if (overall.compareTo(Outcome.UNSETTLED) <= 0) {
            erasure.looked(job.table());
        }
        return overall;
    }

    private Outcome expire(Job job) {
        return runOrGiveUp(job, () -> expiredRows.remove(job, TURN));
    }

    private Optional<Duration> nextLook(boolean hasDeletes, boolean rowsExpire) {
        Optional<Duration> forErasure = Optional.of(erasure.betweenLooks()).filter(_ -> hasDeletes);
        return rowsExpire
                ? Optional.of(Comparators.min(ExpiredRows.BETWEEN_LOOKS, forErasure.orElse(ExpiredRows.BETWEEN_LOOKS)))
                : forErasure;
    }

    private Outcome retype(Job job, NarrowFiles.Builder left) {
        return isDisabled(job.layout())
                ? Outcome.SETTLED
                : new Retyping(job, lister, tiers, context.clock().instant().plus(TURN))
                        .run(left, work -> runOrGiveUp(job, work));
    }

    private Outcome refileIfDue(TableId table, Head head) {
        if (head.getState() != TableState.LIVE || head.getTotals().getDataFiles() == 0) {
            return Outcome.SETTLED;
        }
        TableLayout layout = catalog.tables().layout(table, head.getDefinitionVersion());
        if (isDisabled(layout) || !Misfiling.isPossibleIn(layout)) {
            return Outcome.SETTLED;
        }
        return refiling.lookIfDue(
                table, head, () -> Job.atHead(context, table, this::refile).orElse(Outcome.OVERTAKEN));
    }

    private Outcome refile(Job job) {
        return refiling.run(job, context.clock().instant().plus(TURN), work -> runOrGiveUp(job, work));
    }

    private static boolean isDisabled(TableLayout layout) {
        return layout.definition().getPropertiesOrDefault(ENABLED_PROPERTY, "").equalsIgnoreCase("false");
    }

    /** A failure that waiting will not cure must not hold up other partitions, or be retried until this one changes. */
    private Outcome runOrGiveUp(Job job, Supplier<Outcome> work) {
        try {
            return work.get();
        } catch (RuntimeException problem) {
            if (isPassing(problem)) {
                throw problem;
            }
            // If the pin has run out, that explains a missing file, and the next turn takes a new one.
            job.keepAlive();
            LOG.error("Cannot compact a partition of table {}", job.table(), problem);
            context.metrics().counter("tallyhouse.compaction.failed.partitions").increment();
            return Outcome.SETTLED;
        }
    }

    /** A merge that an outage held up writes a new file the next time. */
    private static boolean isPassing(RuntimeException problem) {
        return problem instanceof RequestException refusal
                && (!LASTING_FAILURES.contains(refusal.failure()) || Commits.isForLostUpload(refusal));
    }
}
