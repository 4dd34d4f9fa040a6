package io.tallyhouse.worker.collection;

import com.google.common.collect.Lists;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;

/**
 * Deletes the objects that the catalog has doomed. It keeps no state: a row outlives its object, so whoever comes after
 * a crash deletes again, and a delete names one write, so a late one cannot hit a newer object of that key.
 */
public final class Collector {
    /** Uploads wait behind a batch in each store node's one writer. */
    private static final int OBJECTS_PER_BATCH = 256;

    private static final int BATCHES_PER_TURN = 12;
    /** A batch mostly waits for disks and round trips. */
    private static final int BATCHES_AT_ONCE = 4;
    /**
     * Of all tables together. The pace is only a ceiling: a store that is slower must slow the collector, or its
     * writers' queues grow until deletes and uploads time out.
     */
    static final int BATCHES_IN_STORE = 6;

    private final Upkeep upkeep;
    private final ObjectStore store;
    private final IntConsumer pace;
    private final Counter deleted;
    private final Semaphore roomInStore = new Semaphore(BATCHES_IN_STORE, true);

    /** @param pace blocks until that many objects may be deleted */
    public Collector(Upkeep upkeep, ObjectStore store, IntConsumer pace, MeterRegistry metrics) {
        this.upkeep = upkeep;
        this.store = store;
        this.pace = pace;
        this.deleted = metrics.counter("tallyhouse.collection.deleted.objects", "kind", "doomed");
    }

    /** Deletes a few thousand objects at most. */
    public void collect(TableId table) {
        List<ObjectVersion> doomed = upkeep.doomed(table, BATCHES_PER_TURN * OBJECTS_PER_BATCH);
        boolean oneBatch = doomed.size() <= OBJECTS_PER_BATCH;
        Lists.partition(doomed, OBJECTS_PER_BATCH).stream()
                .gather(Gatherers.mapConcurrent(BATCHES_AT_ONCE, batch -> delete(table, batch, oneBatch)))
                .forEach(deleted::increment);
        if (doomed.isEmpty() || !oneBatch) {
            upkeep.forget(table, List.of(), true);
        }
    }

    private int delete(TableId table, List<ObjectVersion> batch, boolean last) {
        pace.accept(batch.size());
        roomInStore.acquireUninterruptibly();
        try {
            store.deleteAll(batch);
        } finally {
            roomInStore.release();
        }
        upkeep.forget(table, batch, last);
        return batch.size();
    }
}
