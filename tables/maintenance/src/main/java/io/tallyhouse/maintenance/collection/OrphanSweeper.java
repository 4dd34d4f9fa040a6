package io.tallyhouse.maintenance.collection;

import com.google.common.collect.Iterables;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.catalog.Upkeep.Fence;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Deletes what was uploaded to a table and never committed, parts of multipart uploads included. The fence goes up
 * first, so an object that is older than it and unknown now can never become known.
 */
public final class OrphanSweeper {
    private final Upkeep upkeep;
    private final ObjectStore store;
    private final InstantSource sureClock;
    private final IntConsumer pace;
    private final Counter deleted;

    /** @param pace blocks until that many objects may be deleted */
    public OrphanSweeper(
            Upkeep upkeep, ObjectStore store, InstantSource sureClock, IntConsumer pace, MeterRegistry metrics) {
        this.sureClock = sureClock;
        this.upkeep = upkeep;
        this.store = store;
        this.pace = pace;
        this.deleted = metrics.counter("tallyhouse.collection.deleted.objects", "kind", "orphan");
    }

    public void sweep(TableId table) {
        Fence fence = upkeep.raiseFence(table, sureClock.millis());
        for (List<StoredObject> page : Iterables.partition(Pages.objects(store, table), Pages.SIZE)) {
            List<ObjectVersion> orphans = fence.last()
                    ? page.stream().map(StoredObject::version).toList()
                    : orphans(table, page, fence.beforeMs());
            if (!orphans.isEmpty()) {
                pace.accept(orphans.size());
                store.deleteAll(orphans);
                deleted.increment(orphans.size());
            }
        }
        upkeep.finishSweep(table, fence);
    }

    private List<ObjectVersion> orphans(TableId table, List<StoredObject> page, long beforeMs) {
        List<ObjectVersion> fenced = page.stream()
                .filter(object -> object.writtenAtMs() < beforeMs)
                .map(StoredObject::version)
                .toList();
        if (fenced.isEmpty()) {
            return fenced;
        }
        Set<String> unknown = Set.copyOf(upkeep.unknownKeys(
                table, fenced.stream().map(ObjectVersion::key).toList()));
        return fenced.stream()
                .filter(version -> unknown.contains(version.key()))
                .toList();
    }
}
