package io.tallyhouse.maintenance;

import com.google.common.collect.Lists;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.maintenance.audit.Audit;
import io.tallyhouse.maintenance.audit.AuditPage;
import io.tallyhouse.maintenance.audit.Problem;
import io.tallyhouse.maintenance.collection.Collector;
import io.tallyhouse.maintenance.collection.OrphanSweeper;
import io.tallyhouse.maintenance.compaction.Compactor;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Inventory;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** One worker's jobs, stepped by hand, with every call that they make open to the test. */
public final class TestWorker {
    public static final Duration LEASE = Duration.ofMinutes(1);

    /** Shared, since a process takes a second to start. They end with this one. */
    private static final ReaderProcesses READERS = new ReaderProcesses(1000);

    public final InterceptedCalls calls = new InterceptedCalls();
    public final MeterRegistry metrics = new SimpleMeterRegistry();
    public final Catalog catalog;
    public final ObjectStore store;
    public final Collector collector;
    public final OrphanSweeper sweeper;
    public final Compactor compactor;
    public final Audit audit;

    /** How far the time is ahead of what this worker is sure of. */
    public Duration doubted = Duration.ZERO;

    private final InstantSource clock;

    public TestWorker(Catalog real, ObjectStore realStore, InstantSource clock, Settings settings) {
        this.clock = clock;
        catalog = new Catalog(
                real,
                real.shards(),
                calls.watch(Tables.class, real.tables()),
                calls.watch(Commits.class, real.commits()),
                calls.watch(Pins.class, real.pins()),
                calls.watch(Upkeep.class, real.upkeep()),
                calls.watch(Inventory.class, real.inventory()));
        store = calls.watch(ObjectStore.class, realStore);
        collector = new Collector(catalog.upkeep(), store, _ -> {}, metrics);
        InstantSource sure = () -> clock.instant().minus(doubted);
        sweeper = new OrphanSweeper(catalog.upkeep(), store, sure, _ -> {}, metrics);
        compactor = new Compactor(
                catalog, store, READERS, new WorkerClocks(clock, sure), UUID::randomUUID, settings, metrics);
        audit = new Audit(catalog, store, clock);
    }

    /** Gives each table that is due one turn of the chore, and returns whether there was any. */
    public boolean step(Chore chore) {
        boolean any = false;
        for (int shard : catalog.shards().get()) {
            List<TableId> tables = catalog.upkeep().claim(shard, chore, 100, LEASE);
            any |= !tables.isEmpty();
            switch (chore) {
                case COLLECT ->
                    Lists.partition(tables, Collector.TABLES_PER_TURN).forEach(collector::collect);
                case PACK -> tables.forEach(table -> catalog.upkeep().pack(table, clock));
                case SWEEP -> tables.forEach(sweeper::sweep);
                case COMPACT, COMPACT_CROWDED -> Lists.partition(tables, 3).forEach(compactor::compact);
            }
        }
        return any;
    }

    public List<Problem> problems() {
        List<Problem> problems = new ArrayList<>();
        for (String token = ""; token != null; ) {
            AuditPage page = audit.page(token);
            problems.addAll(page.problems());
            token = page.nextPageToken();
        }
        return problems;
    }

    public long counted(String counter, String... tags) {
        return (long) metrics.counter("tallyhouse." + counter, tags).count();
    }
}
