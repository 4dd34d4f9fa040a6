package io.tallyhouse.worker;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Pace;
import io.tallyhouse.model.Settings;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.worker.collection.Collector;
import io.tallyhouse.worker.collection.Sweeper;
import io.tallyhouse.worker.compaction.Compactor;
import io.tallyhouse.worker.parquet.ReaderProcesses;
import io.tallyhouse.worker.parquet.Rehearsal;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs collection, sweeps and compaction in the background. Workers share the work through the catalog alone. */
public final class Maintenance implements AutoCloseable {
    /** Enough to keep up its pace. More would only keep tables from workers that are idle. */
    private static final int TABLES_COLLECTED_AT_ONCE = 8;

    private static final int TABLES_SWEPT_AT_ONCE = 16;

    /** A sweep lists a whole table, which can take minutes. */
    private static final int LEASES_PER_SWEEP = 5;

    /** Most tables are in these two queues, for later, so a look costs a seek for each tenant. Neither is urgent. */
    private static final int POLLS_PER_COMPACT_ROUND = 4;

    private static final int POLLS_PER_SWEEP_ROUND = 8;
    /** A catalog node tells its own worker of its shards' work, so asking only finds other nodes' backlogs. */
    private static final int POLLS_PER_ROUND_BESIDE_CATALOG = 5;

    private final List<ChoreLoop> loops;
    private final ReaderProcesses readers;

    private Maintenance(List<ChoreLoop> loops, ReaderProcesses readers) {
        this.readers = readers;
        this.loops = loops;
    }

    public static Maintenance start(
            Catalog catalog,
            ObjectStore store,
            InstantSource clock,
            boolean besideCatalog,
            Settings settings,
            MeterRegistry metrics) {
        Duration poll =
                settings.get(WorkerSettings.POLL).multipliedBy(besideCatalog ? POLLS_PER_ROUND_BESIDE_CATALOG : 1);
        Duration lease = settings.get(WorkerSettings.LEASE);
        Pace deletes = new Pace(settings.get(WorkerSettings.COLLECTION_RATE));
        Collector collector = new Collector(catalog.upkeep(), store, deletes::await, metrics);
        Sweeper sweeper = new Sweeper(catalog.upkeep(), store, deletes::await, metrics);
        int crowdedThreads = settings.get(WorkerSettings.COMPACTION_THREADS);
        int otherThreads = Math.ceilDiv(crowdedThreads, 2);
        ReaderProcesses readers = new ReaderProcesses(crowdedThreads + otherThreads);
        Compactor compactor = new Compactor(catalog, store, readers, clock, settings, metrics);

        ChoreLoop.Plan collection = new ChoreLoop.Plan(
                Chore.COLLECT, collector::collect, TABLES_COLLECTED_AT_ONCE, poll, lease, Thread.ofVirtual());
        ChoreLoop.Plan sweeps = new ChoreLoop.Plan(
                Chore.SWEEP,
                sweeper::sweep,
                TABLES_SWEPT_AT_ONCE,
                poll.multipliedBy(POLLS_PER_SWEEP_ROUND),
                lease.multipliedBy(LEASES_PER_SWEEP),
                Thread.ofVirtual());
        // Virtual threads are not pre-empted, so a long merge on one would hold up the commits queued behind it.
        ChoreLoop.Plan compaction = new ChoreLoop.Plan(
                Chore.COMPACT,
                compactor::compact,
                otherThreads,
                poll.multipliedBy(POLLS_PER_COMPACT_ROUND),
                lease,
                Thread.ofPlatform().daemon());
        ChoreLoop.Plan crowded = new ChoreLoop.Plan(
                Chore.COMPACT_CROWDED,
                compactor::compact,
                crowdedThreads,
                poll,
                lease,
                Thread.ofPlatform().daemon());
        Map<Chore, ChoreLoop> loops = Stream.of(collection, sweeps, compaction, crowded)
                .collect(Collectors.toMap(ChoreLoop.Plan::chore, plan -> ChoreLoop.start(plan, catalog, metrics)));
        catalog.upkeep()
                .onDue((chore, shard) -> requireNonNull(loops.get(chore)).ask(shard));
        requireNonNull(loops.get(Chore.COMPACT)).runAside(() -> Rehearsal.run(readers));
        return new Maintenance(List.copyOf(loops.values()), readers);
    }

    /** Abandons the work in hand, which is as safe as a crash. */
    @Override
    public void close() {
        loops.forEach(ChoreLoop::close);
        readers.close();
    }
}
