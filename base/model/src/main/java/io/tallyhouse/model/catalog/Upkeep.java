package io.tallyhouse.model.catalog;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.ObjectVersion;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The catalog's side of the chores that need the object store. Every step is safe to repeat, to run late, and to run
 * on two workers at once. A call for several tables takes one or more of one shard, and leaves out those that are gone;
 * a step of a sweep gives {@code NO_SUCH_TABLE}.
 */
public interface Upkeep {
    enum Chore {
        /** Delete the {@link #doomed} objects, then {@link #forget} them. */
        COLLECT,
        /** {@link #raiseFence}, delete the {@link #unknownKeys} written before it, then {@link #finishSweep}. */
        SWEEP,
        /** {@link #beginCompaction}, merge small files, then {@link #finishCompaction}. */
        COMPACT,
        /** The same, for tables that have gained many files. They do not queue behind the others. */
        COMPACT_CROWDED,
        /** Call {@link #pack}. */
        PACK
    }

    /**
     * Objects written before {@code beforeMs} can no longer be committed.
     *
     * @param last the table is dropped and nothing of it is needed, so its rows go after this sweep
     */
    record Fence(long beforeMs, boolean last) {}

    /** Objects that nothing needs any more. */
    record Doomed(TableId table, List<ObjectVersion> objects) {}

    /**
     * What a turn of compaction starts from.
     *
     * @param pin on the head, with writes allowed for as long. Empty if the table is not live, has compaction turned off,
     *     or has nothing to look at
     * @param waiting as the last turn left them. Empty without a pin, and at a level at which the shard cannot keep them
     */
    record CompactionStart(TableId table, Head head, Optional<Pin> pin, Optional<WaitingPartitions> waiting) {}

    /**
     * @param throughSnapshot becomes {@code Head.compacted_through}
     * @param again the chore is next due after this, or when enough files arrive
     * @param pin is released
     * @param waiting takes the place of those that the turn began with
     */
    record CompactionEnd(
            TableId table,
            long throughSnapshot,
            Optional<Duration> again,
            OptionalLong pin,
            Optional<NarrowFiles> narrowFilesLeft,
            Optional<WaitingPartitions> waiting) {
        public CompactionEnd(TableId table, long throughSnapshot, Optional<Duration> again, OptionalLong pin) {
            this(table, throughSnapshot, again, pin, Optional.empty(), Optional.empty());
        }
    }

    interface DueListener {
        /**
         * It must not block.
         *
         * @param waited by the table that has been due longest
         */
        void due(Chore chore, int shard, Duration waited);
    }

    /** Tables with the chore due, fairly across tenants. Each is offered again after the lease, unless finished. */
    List<TableId> claim(int shard, Chore chore, int limit, Duration lease);

    /**
     * Tells of a shard with a chore due: at once if a commit through this node has crowded a table, and otherwise at
     * each survey of a shard that this node leads.
     */
    void onDue(DueListener listener);

    List<Doomed> doomed(List<TableId> tables, int limitEach);

    default List<ObjectVersion> doomed(TableId table, int limit) {
        return doomed(List.of(table), limit).stream()
                .flatMap(doomed -> doomed.objects().stream())
                .toList();
    }

    /**
     * Drops the rows of deleted objects, in one step that commits wait behind. A table's chore
     * ends if no more are doomed; after a turn's {@code last} call it is otherwise due again.
     */
    void forget(List<Doomed> deleted, boolean last);

    default void forget(TableId table, List<ObjectVersion> deleted, boolean last) {
        forget(List.of(new Doomed(table, deleted)), last);
    }

    Fence raiseFence(TableId table, long sureTimeMs);

    /** Those of the object keys that the table has no row for. At most 1,000 a call. */
    List<String> unknownKeys(TableId table, List<String> keys);

    void finishSweep(TableId table, Fence fence);

    List<CompactionStart> beginCompaction(List<TableId> tables, Duration pinLease);

    void finishCompaction(List<CompactionEnd> ends);

    /**
     * A whole turn of packing: moves some of a table's attached files into one new object, from its shard's buffer or from
     * an object that also holds collected ones. Returns whether the table is due again at once.
     */
    boolean pack(TableId table, InstantSource clock);
}
