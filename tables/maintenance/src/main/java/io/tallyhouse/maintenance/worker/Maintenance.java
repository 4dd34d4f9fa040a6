package io.tallyhouse.maintenance.worker;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.decoder.Rehearsal;
import io.tallyhouse.maintenance.WorkerClocks;
import io.tallyhouse.maintenance.WorkerSettings;
import io.tallyhouse.maintenance.collection.Collector;
import io.tallyhouse.maintenance.collection.OrphanSweeper;
import io.tallyhouse.maintenance.compaction.Compactor;
import io.tallyhouse.maintenance.worker.ChoreLoop.Plan;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.runtime.Pacer;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Payer;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.runtime.scheduler.WorkLine;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadFactory;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs collection, sweeps, packing and compaction in the background. It works only on what it is offered. */
public final class Maintenance implements AutoCloseable {
    /** Enough to keep up its pace. More would only keep tables from workers that are idle. */
    private static final int COLLECTIONS_AT_ONCE = 4;

    private static final int TABLES_SWEPT_AT_ONCE = 16;
    private static final int TABLES_PACKED_AT_ONCE = 16;

    /** A sweep lists a whole table, which can take minutes. */
    private static final int LEASES_PER_SWEEP = 5;

    /** Of the tables that are not crowded, and so can wait for each other. */
    private static final int TABLES_COMPACTED_IN_A_TURN = 8;

    private final Map<Chore, ChoreLoop> loops;
    private final ReaderProcesses readers;

    private Maintenance(Map<Chore, ChoreLoop> loops, ReaderProcesses readers) {
        this.readers = readers;
        this.loops = loops;
    }

    /** @param yielding while it is true, objects are deleted more slowly */
    public static Maintenance start(
            Catalog catalog,
            ObjectStore store,
            WorkerClocks clocks,
            Scheduler scheduler,
            BooleanSupplier yielding,
            Settings settings,
            MeterRegistry metrics) {
        Duration lease = settings.get(WorkerSettings.LEASE);
        Pacer deletes = new Pacer(settings.get(WorkerSettings.COLLECTION_RATE), yielding);
        Collector collector = new Collector(catalog.upkeep(), store, deletes::await, metrics);
        OrphanSweeper sweeper = new OrphanSweeper(catalog.upkeep(), store, clocks.sure(), deletes::await, metrics);
        int crowdedThreads = settings.get(WorkerSettings.COMPACTION_THREADS);
        int otherThreads = Math.ceilDiv(crowdedThreads, 2);
        ReaderProcesses readers = new ReaderProcesses(crowdedThreads + otherThreads);
        Compactor compactor = new Compactor(catalog, store, readers, clocks, UUID::randomUUID, settings, metrics);

        ChoreLoop.Job sweep = tables -> {
            sweeper.sweep(tables.getFirst());
            return false;
        };

        Duration sweepLease = lease.multipliedBy(LEASES_PER_SWEEP);
        ThreadFactory deleting = scheduler.threads(new WorkLine(Payer.NODE, "collection"));
        ThreadFactory merging = scheduler.threads(new WorkLine(Payer.NODE, "compaction"));
        Map<Chore, ChoreLoop> loops = Stream.of(
                        new Plan(
                                Chore.COLLECT,
                                collector::collect,
                                Collector.TABLES_PER_TURN,
                                COLLECTIONS_AT_ONCE,
                                lease,
                                deleting),
                        new Plan(
                                Chore.PACK,
                                tables -> catalog.upkeep().pack(tables.getFirst(), clocks.running()),
                                1,
                                TABLES_PACKED_AT_ONCE,
                                lease,
                                scheduler.threads(new WorkLine(Payer.NODE, "packing"))),
                        new Plan(Chore.SWEEP, sweep, 1, TABLES_SWEPT_AT_ONCE, sweepLease, deleting),
                        new Plan(
                                Chore.COMPACT,
                                compactor::compact,
                                TABLES_COMPACTED_IN_A_TURN,
                                otherThreads,
                                lease,
                                merging),
                        new Plan(Chore.COMPACT_CROWDED, compactor::compact, 1, crowdedThreads, lease, merging))
                .collect(Collectors.toMap(Plan::chore, plan -> ChoreLoop.start(plan, catalog.upkeep(), metrics)));
        requireNonNull(loops.get(Chore.COMPACT)).runAside(() -> Rehearsal.run(readers));
        return new Maintenance(loops, readers);
    }

    /** Has this worker claim from the shard, until it finds less than it has room for. It does not block. */
    public void offer(Chore chore, int shard) {
        requireNonNull(loops.get(chore)).ask(shard);
    }

    /** Abandons the work in hand, which is as safe as a crash. */
    @Override
    public void close() {
        loops.values().forEach(ChoreLoop::close);
        readers.close();
    }
}
