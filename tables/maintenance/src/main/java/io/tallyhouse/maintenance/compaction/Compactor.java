package io.tallyhouse.maintenance.compaction;

import com.google.common.collect.Comparators;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.pruning.Misfiling;
import io.tallyhouse.maintenance.PinnedHead;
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
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a table one turn of compaction. Its only lasting state is {@code Head.compacted_through}, which it keeps below
 * the last change of every partition that it must come back to.
 */
public final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final Set<Failure> LASTING_FAILURES = Set.of(Failure.INVALID, Failure.NOT_FOUND, Failure.TOO_LARGE);
    private static final String ENABLED_PROPERTY = "compaction.enabled";
    private static final long TARGET_ROWS = 10_000_000;

    /** No new merge is begun after this, so that other tables get their turns. */
    private static final Duration TURN = Duration.ofSeconds(5);

    private static final Duration AFTER_CONFLICT = Duration.ofSeconds(2);

    private static final Optional<Duration> AT_ONCE = Optional.of(Duration.ZERO);

    private record Progress(long throughSnapshot, Outcome outcome, OptionalLong pin) {}

    private final Job.Context context;
    private final Catalog catalog;
    private final Tiers tiers;
    private final PartitionLister lister;
    private final Duration quietAfter;
    private final Erasure erasure;
    private final Refiling refiling;

    public Compactor(
            Catalog catalog,
            ObjectStore store,
            ReaderProcesses readers,
            InstantSource clock,
            Supplier<UUID> uuids,
            Settings settings,
            MeterRegistry metrics) {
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
        for (CompactionStart start : catalog.upkeep().beginCompaction(tables, PinnedHead.lease(catalog.pins()))) {
            try {
                ends.add(late ? postpone(start) : turn(start, askedAt));
            } catch (RuntimeException problem) {
                if (!(problem instanceof RequestException refusal && refusal.failure() == Failure.NO_SUCH_TABLE)) {
                    problems.add(problem);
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

    private static CompactionEnd postpone(CompactionStart start) {
        OptionalLong pin = start.pin().stream().mapToLong(Pin::getNumber).findAny();
        return new CompactionEnd(start.table(), start.head().getCompactedThrough(), AT_ONCE, pin);
    }

    private CompactionEnd turn(CompactionStart start, Instant askedAt) {
        TableId table = start.table();
        Head head = start.head();
        Progress progress = start.pin()
                .map(pin -> compactChanges(
                        table, head, new PinnedHead(catalog.pins(), context.clock(), table, askedAt, pin)))
                .orElseGet(() -> new Progress(
                        head.getCompactedThrough(),
                        head.getState() == TableState.STAGED ? Outcome.UNSETTLED : Outcome.SETTLED,
                        OptionalLong.empty()));
        boolean hasDeletes =
                head.getState() == TableState.LIVE && head.getTotals().getDeleteFiles() > 0;
        Outcome erased = hasDeletes && erasure.isLookDue(table)
                ? Job.atHead(context, table, this::erase).orElse(Outcome.OVERTAKEN)
                : Outcome.SETTLED;
        NarrowFiles.Builder narrow = head.getNarrowFiles().toBuilder();
        Outcome retyped = head.getState() == TableState.LIVE && head.hasNarrowFiles()
                ? Job.atHead(context, table, job -> retype(job, narrow)).orElse(Outcome.OVERTAKEN)
                : Outcome.SETTLED;
        Outcome overall = Collections.max(List.of(progress.outcome(), erased, retyped, refileIfDue(table, head)));
        Optional<Duration> again = switch (overall) {
            case SETTLED -> Optional.of(erasure.betweenLooks()).filter(_ -> hasDeletes);
            case UNSETTLED -> Optional.of(quietAfter);
            case OVERTAKEN -> Optional.of(AFTER_CONFLICT);
            case UNFINISHED -> AT_ONCE;
        };
        return new CompactionEnd(
                table,
                progress.throughSnapshot(),
                again,
                progress.pin(),
                Optional.of(narrow.build()).filter(_ -> head.hasNarrowFiles()));
    }

    private Progress compactChanges(TableId table, Head head, PinnedHead pin) {
        try (pin) {
            Progress progress = Job.of(context, table, pin, head.getDefinitionVersion(), true)
                    .map(job -> compactPartitions(job, TouchedPartitions.read(job, head)))
                    .orElseGet(() -> new Progress(head.getCompactedThrough(), Outcome.OVERTAKEN, OptionalLong.empty()));
            return new Progress(progress.throughSnapshot(), progress.outcome(), OptionalLong.of(pin.handOver()));
        }
    }

    private Progress compactPartitions(Job job, TouchedPartitions touched) {
        boolean behind = touched.throughSnapshot() < job.snapshotId();
        long through = touched.throughSnapshot();
        Outcome overall = behind ? Outcome.UNFINISHED : Outcome.SETTLED;
        Instant turnEnds = context.clock().instant().plus(TURN);
        PartitionCompaction compaction = new PartitionCompaction(job, lister, tiers, quietAfter, turnEnds);
        for (Map.Entry<PartitionId, Long> partition : touched.lastChange().entrySet()) {
            Outcome outcome = runOrGiveUp(job, () -> compaction.run(partition.getKey()));
            overall = Comparators.max(overall, outcome);
            // With more changes waiting, holding back for a quiet spell would keep them out of sight.
            if (outcome != Outcome.SETTLED && !(behind && outcome == Outcome.UNSETTLED)) {
                through = Math.min(through, partition.getValue() - 1);
            }
        }
        return new Progress(through, overall, OptionalLong.empty());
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
            if (problem instanceof RequestException refusal && !isLasting(refusal)) {
                throw refusal;
            }
            // If the pin has run out, that explains a missing file, and the next turn takes a new one.
            job.keepAlive();
            LOG.error("Cannot compact a partition of table {}", job.table(), problem);
            context.metrics().counter("tallyhouse.compaction.failed.partitions").increment();
            return Outcome.SETTLED;
        }
    }

    /** A merge that an outage held up writes a new file the next time. */
    private static boolean isLasting(RequestException refusal) {
        return LASTING_FAILURES.contains(refusal.failure()) && !Commits.isForLostUpload(refusal);
    }
}
