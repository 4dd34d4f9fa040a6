package io.tallyhouse.simulation.clients;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.maintenance.WorkerClocks;
import io.tallyhouse.maintenance.compaction.Compactor;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.simulation.world.World;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;

/** Runs the real compaction. It does not wait for a table to fall due, so two of them often merge the same files. */
final class SimulatedCompactor {
    /** Decoding takes no simulated time, so all runs can share the processes. They end with this one. */
    private static final ReaderProcesses READERS = new ReaderProcesses(8);

    private final Compactor compactor;

    SimulatedCompactor(World world, Catalog catalog, ObjectStore store) {
        int threeFilesBytes = NumberedRows.fileOf(1).length * 14 / 5;
        compactor = new Compactor(
                catalog,
                store,
                READERS,
                WorkerClocks.of(() -> Instant.ofEpochMilli(world.wallTimeMs())),
                () -> new UUID(
                        world.chance().anyLong() & ~0xF000L | 0x4000,
                        world.chance().anyLong()),
                new Settings(Map.of("compaction.target-file-bytes", Integer.toString(threeFilesBytes))),
                new CompositeMeterRegistry());
    }

    void step(TableRecord table) {
        compactor.compact(table.ref.id());
    }
}
