package io.tallyhouse.model.catalog;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.ObjectVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ObjIntConsumer;

/**
 * The catalog's side of the chores that need the object store. Every step is safe to repeat, to run late, and to run
 * on two workers at once. A table that is gone gives {@code NO_SUCH_TABLE}.
 */
public interface Upkeep {
    enum Chore {
        /** Delete the {@link #doomed} objects, then {@link #forget} them. */
        COLLECT,
        /** {@link #raiseFence}, delete the {@link #unknownKeys} written before it, then {@link #finishSweep}. */
        SWEEP,
        /** Merge small files, then {@link #finishCompaction}. */
        COMPACT,
        /** The same, for tables that have gained many files. They do not queue behind the others. */
        COMPACT_CROWDED
    }

    /**
     * Objects written before {@code beforeMs} can no longer be committed.
     *
     * @param last the table is dropped and nothing of it is needed, so its rows go after this sweep
     */
    record Fence(long beforeMs, boolean last) {}

    /** Tables with the chore due, fairly across tenants. Each is offered again after the lease, unless finished. */
    List<TableId> claim(int shard, Chore chore, int limit, Duration lease);

    /**
     * Tells of a shard with a chore due: at once if a commit through this node has crowded a table, and otherwise within
     * a second if this node leads the shard. The listener must not block.
     */
    void onDue(ObjIntConsumer<Chore> listener);

    List<ObjectVersion> doomed(TableId table, int limit);

    /** Drops the rows of deleted objects. The chore ends if no more are doomed; after a turn's {@code last} call it is otherwise due again. */
    void forget(TableId table, List<ObjectVersion> deleted, boolean last);

    Fence raiseFence(TableId table);

    /** Those of the object keys that the table has no row for. At most 1,000 a call. */
    List<String> unknownKeys(TableId table, List<String> keys);

    void finishSweep(TableId table, Fence fence);

    /**
     * Sets {@code Head.compacted_through}. The chore is next due after {@code again}, or when enough files arrive.
     *
     * @param pin is released, which spares the turn an entry in the log
     */
    void finishCompaction(TableId table, long throughSnapshot, Optional<Duration> again, OptionalLong pin);
}
