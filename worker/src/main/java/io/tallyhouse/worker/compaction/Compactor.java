package io.tallyhouse.worker.compaction;

import com.google.common.collect.Comparators;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Settings;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.worker.WorkerSettings;
import io.tallyhouse.worker.compaction.PartitionCompaction.Outcome;
import io.tallyhouse.worker.parquet.ReaderProcesses;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

    private record Progress(long throughSnapshot, Outcome outcome) {}

    private final Job.Context context;
    private final Catalog catalog;
    private final Tiers tiers;
    private final PartitionLister lister;
    private final Duration quietAfter;

    public Compactor(
            Catalog catalog,
            ObjectStore store,
            ReaderProcesses readers,
            InstantSource clock,
            Settings settings,
            MeterRegistry metrics) {
        this.context = new Job.Context(catalog, store, readers, clock, new Rejects(clock, metrics), metrics);
        this.catalog = catalog;
        this.tiers = new Tiers(settings.get(WorkerSettings.TARGET_FILE_BYTES), TARGET_ROWS);
        this.lister = new PartitionLister(tiers);
        this.quietAfter = settings.get(WorkerSettings.QUIET);
    }

    public void compact(TableId table) {
        Progress progress = turn(table, catalog.tables().head(TableRef.byId(table)));
        Optional<Duration> again = switch (progress.outcome()) {
            case SETTLED -> Optional.empty();
            case UNSETTLED -> Optional.of(quietAfter);
            case OVERTAKEN -> Optional.of(AFTER_CONFLICT);
            case UNFINISHED -> Optional.of(Duration.ZERO);
        };
        catalog.upkeep().finishCompaction(table, progress.throughSnapshot(), again);
    }

    private Progress turn(TableId table, Head head) {
        if (head.getState() != TableState.LIVE) {
            return new Progress(
                    head.getCompactedThrough(),
                    head.getState() == TableState.STAGED ? Outcome.UNSETTLED : Outcome.SETTLED);
        }
        TableLayout layout = catalog.tables().layout(table, head.getDefinitionVersion());
        if (layout.definition().getPropertiesOrDefault(ENABLED_PROPERTY, "").equalsIgnoreCase("false")) {
            return new Progress(head.getCompactedThrough(), Outcome.SETTLED);
        }
        TouchedPartitions touched = TouchedPartitions.read(catalog.tables(), table, head);
        boolean behind = touched.throughSnapshot() < head.getSnapshotId();
        if (touched.lastChange().isEmpty()) {
            return new Progress(touched.throughSnapshot(), Outcome.SETTLED);
        }
        try (Job job = new Job(context, table, layout)) {
            return job.layoutMatchesSnapshot()
                    ? compact(job, touched, behind)
                    : new Progress(head.getCompactedThrough(), Outcome.OVERTAKEN);
        }
    }

    private Progress compact(Job job, TouchedPartitions touched, boolean behind) {
        long through = touched.throughSnapshot();
        Outcome overall = behind ? Outcome.UNFINISHED : Outcome.SETTLED;
        Instant turnEnds = context.clock().instant().plus(TURN);
        PartitionCompaction compaction = new PartitionCompaction(job, lister, tiers, quietAfter, turnEnds);
        for (Map.Entry<PartitionId, Long> partition : touched.lastChange().entrySet()) {
            Outcome outcome = runOrGiveUp(compaction, job.table(), partition.getKey());
            overall = Comparators.max(overall, outcome);
            // With more changes waiting, holding back for a quiet spell would keep them out of sight.
            if (outcome != Outcome.SETTLED && !(behind && outcome == Outcome.UNSETTLED)) {
                through = Math.min(through, partition.getValue() - 1);
            }
        }
        return new Progress(through, overall);
    }

    /** A failure that waiting will not cure must not hold up other partitions, or be retried until this one changes. */
    private Outcome runOrGiveUp(PartitionCompaction compaction, TableId table, PartitionId partition) {
        try {
            return compaction.run(partition);
        } catch (RuntimeException problem) {
            if (problem instanceof RequestException refusal && !LASTING_FAILURES.contains(refusal.failure())) {
                throw refusal;
            }
            LOG.error("Cannot compact a partition of table {}", table, problem);
            context.metrics().counter("tallyhouse.compaction.failed.partitions").increment();
            return Outcome.SETTLED;
        }
    }
}
