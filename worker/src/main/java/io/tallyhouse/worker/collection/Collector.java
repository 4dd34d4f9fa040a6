package io.tallyhouse.worker.collection;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Deletes the objects that the catalog has doomed. It keeps no state: a row outlives its object, so whoever comes after
 * a crash deletes again, and a delete names one write, so a late one cannot hit a newer object of that key.
 */
public final class Collector {
    private static final int OBJECTS_PER_TURN = 1000;

    private final Upkeep upkeep;
    private final ObjectStore store;
    private final IntConsumer pace;
    private final Counter deleted;

    /** @param pace blocks until that many objects may be deleted */
    public Collector(Upkeep upkeep, ObjectStore store, IntConsumer pace, MeterRegistry metrics) {
        this.upkeep = upkeep;
        this.store = store;
        this.pace = pace;
        this.deleted = metrics.counter("tallyhouse.collection.deleted.objects", "kind", "doomed");
    }

    /** Deletes one batch, and returns whether there may be more. */
    public boolean collect(TableId table) {
        List<ObjectVersion> doomed = upkeep.doomed(table, OBJECTS_PER_TURN);
        if (!doomed.isEmpty()) {
            pace.accept(doomed.size());
            store.deleteAll(doomed);
        }
        upkeep.forget(table, doomed);
        deleted.increment(doomed.size());
        return doomed.size() == OBJECTS_PER_TURN;
    }
}
