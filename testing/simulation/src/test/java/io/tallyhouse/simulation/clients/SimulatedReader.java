package io.tallyhouse.simulation.clients;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.simulation.world.World;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;

/** Reads heads, and runs queries: each pins a snapshot and keeps reading it while its lease lasts. */
record SimulatedReader(World world, Catalog catalog, MemoryObjectStore store, ObjectStore files) {
    /** Log time is kept in whole milliseconds. */
    private static final long ROUNDING_NANOS = 2_000_000;

    void step(TableRecord table) {
        Head head = table.readHead(catalog.tables());
        if (head.getSnapshotId() > 0 && world.chance().oneIn(4)) {
            query(table, Duration.ofMillis(500 + world.chance().below(3_000)));
        }
    }

    private void query(TableRecord table, Duration lease) {
        long endNanos = leaseEnd(lease);
        Pin pin = catalog.pins().pin(table.ref, OptionalLong.empty(), lease);
        while (world.nowNanos() < endNanos && !world.chance().oneIn(8)) {
            try {
                read(table, pin.getSnapshot().getId(), endNanos);
                if (world.chance().oneIn(6)) {
                    long renewedEndNanos = leaseEnd(lease);
                    catalog.pins().renew(table.ref.id(), pin.getNumber(), lease);
                    endNanos = renewedEndNanos;
                }
            } catch (RequestException failed) {
                world.require(
                        failed.failure() == Failure.UNAVAILABLE
                                || failed.failure() == Failure.UNKNOWN
                                || world.nowNanos() >= endNanos,
                        () -> "a pinned snapshot cannot be read: " + failed.getMessage());
            }
            world.sleep(world.chance().nanos(50, 1_000));
        }
        if (world.chance().oneIn(2)) {
            catalog.pins().release(table.ref.id(), pin.getNumber());
        }
    }

    private void read(TableRecord table, long snapshotId, long endNanos) {
        Set<String> paths = table.readFiles(catalog.tables(), snapshotId);
        for (String path : paths) {
            world.require(
                    world.nowNanos() >= endNanos
                            || table.isAttached(path)
                            || store.stat(TablePaths.key(table.ref.id(), path)).isPresent(),
                    () -> "a pinned snapshot lost the file " + path);
        }
        world.require(
                table.attachedAreWhole(files, paths) || world.nowNanos() >= endNanos,
                () -> "a pinned snapshot lost an attached file among " + paths);
        world.count("pinned reads");
    }

    private long leaseEnd(Duration lease) {
        return world.nowNanos() + lease.toNanos() - ROUNDING_NANOS;
    }
}
