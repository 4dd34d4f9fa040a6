package io.tallyhouse.maintenance.collection;

import com.google.common.collect.Lists;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.catalog.Upkeep.Doomed;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;

/**
 * Deletes the objects that the catalog has doomed. It keeps no state: a row outlives its object, so whoever comes after
 * a crash deletes again, and a delete names one write, so a late one cannot hit a newer object of that key.
 */
public final class Collector {
    /** Uploads wait behind a batch in each store node's one writer, and commits in the shard. */
    private static final int OBJECTS_PER_BATCH = 256;

    private static final int BATCHES_PER_TURN = 12;

    /** Each gets a batch at least. */
    public static final int TABLES_PER_TURN = BATCHES_PER_TURN;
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

    /**
     * Deletes a few thousand objects at most, of tables in one shard. They share batches, since a call to the store or
     * the shard costs as much as dozens of objects. Returns whether any table may have more.
     */
    public boolean collect(List<TableId> tables) {
        int limitEach = Math.max(1, BATCHES_PER_TURN / tables.size()) * OBJECTS_PER_BATCH;
        List<Doomed> doomed = upkeep.doomed(tables, limitEach);
        boolean split = doomed.stream().anyMatch(Collector::needsBatches);
        batches(doomed).stream()
                .gather(Gatherers.mapConcurrent(BATCHES_AT_ONCE, batch -> delete(batch, !split)))
                .forEach(deleted::increment);
        if (split) {
            upkeep.forget(
                    doomed.stream()
                            .map(table -> new Doomed(table.table(), List.of()))
                            .toList(),
                    true);
        }
        return doomed.stream().anyMatch(table -> table.objects().size() >= OBJECTS_PER_BATCH);
    }

    private static boolean needsBatches(Doomed table) {
        return table.objects().size() > OBJECTS_PER_BATCH;
    }

    /** A table's objects stay together if they can, which lets its shard forget a merge's inputs in one go. */
    private static List<List<Doomed>> batches(List<Doomed> doomed) {
        List<List<Doomed>> batches = new ArrayList<>();
        int room = -1;
        for (Doomed table : doomed) {
            List<List<ObjectVersion>> pieces = needsBatches(table)
                    ? Lists.partition(table.objects(), OBJECTS_PER_BATCH)
                    : List.of(table.objects());
            for (List<ObjectVersion> piece : pieces) {
                if (piece.size() > room) {
                    batches.add(new ArrayList<>());
                    room = OBJECTS_PER_BATCH;
                }
                batches.getLast().add(new Doomed(table.table(), piece));
                room -= piece.size();
            }
        }
        return batches;
    }

    private int delete(List<Doomed> batch, boolean last) {
        List<ObjectVersion> objects =
                batch.stream().flatMap(table -> table.objects().stream()).toList();
        pace.accept(objects.size());
        roomInStore.acquireUninterruptibly();
        try {
            store.deleteAll(objects);
        } finally {
            roomInStore.release();
        }
        upkeep.forget(batch, last);
        return objects.size();
    }
}
