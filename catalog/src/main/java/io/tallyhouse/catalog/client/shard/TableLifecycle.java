package io.tallyhouse.catalog.client.shard;

import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * The table shard's half of create, rename and drop: the moment at which each takes effect. A step is refused with
 * {@code CONFLICT} once the shard's log time is past its deadline, or if the name version has moved.
 */
public interface TableLifecycle {
    /**
     * @param name empty if the table is absent, staged or dropped
     * @param version zero if it is absent or staged; each naming, rename and drop adds one
     * @param shardEra differs after each rebuild of the table's shard
     * @param neverHadARow as of that snapshot
     */
    record Naming(
            Optional<TableName> name,
            long version,
            boolean view,
            long logTimeMs,
            long shardEra,
            long snapshotId,
            boolean neverHadARow) {}

    record OtherRetention(long version, Retention retention) {}

    /** A page of the tables and views whose UUIDs have this number, dropped ones included. It is empty after the last. */
    List<TableId> tables(int family, Optional<TableId> after);

    /** It is asked before each table's first commit after a rebuild of its shard, which may have lost its drop. */
    void learnOfDropsFrom(Predicate<TableId> wasDropped);

    /** A linearizable read. Its log time is an estimate, good for choosing a deadline but not for proving it passed. */
    Naming naming(TableId table);

    /** Goes through the log, so no step with a deadline below the returned log time can be applied afterwards. */
    Naming settledNaming(TableId table);

    /** Without a name the table is staged. Bad properties are {@code INVALID}. */
    void create(TableId table, Optional<TableName> name, boolean view, DefinitionChange definition, long deadlineMs);

    /** Creates a table with no name, and notes the one that it is meant to get. */
    void stage(TableId table, TableName intended, DefinitionChange definition, long deadlineMs);

    /** Also gives a staged table its first name. */
    void rename(TableId table, long nameVersion, TableName to, long deadlineMs);

    /** {@code FORBIDDEN} if the table is protected, and {@code CONFLICT} if it has a later snapshot than the one given. */
    void drop(TableId table, long nameVersion, long deadlineMs, OptionalLong unchangedSince, Duration kept);

    default void drop(TableId table, long nameVersion, long deadlineMs, OptionalLong unchangedSince) {
        drop(table, nameVersion, deadlineMs, unchangedSince, Duration.ZERO);
    }

    /**
     * Waits while a backup takes its checkpoints. A backup that has a drop which follows this call therefore has all that
     * came before the call, such as the table that was built to replace the dropped one.
     */
    void awaitCheckpoints(int homeShard);

    /** Is refused as a drop would be. If not, the table refuses what would stop that drop, until it is released. */
    void promiseDrop(TableId table, long cascade, OptionalLong unchangedSince);

    void releaseFromDrop(TableId table, long cascade);

    /** Repeats a drop that a rebuild has lost, perhaps together with the end of the table's protection. */
    void dropAgain(TableId table, long nameVersion, long deadlineMs);

    /**
     * Sets the tenant's default retention in the shards of one family of tables, unless they have had a version as high.
     *
     * @return what one has had, if that is another retention
     */
    Optional<OtherRetention> setTenantRetention(int family, int tenant, long version, Retention retention);

    /** The same, only in the shard that has this table or would get it. */
    void setRetentionFor(TableId table, long version, Retention retention);

    /** What each shard of a family says of a tenant's size, by shard. Every table is in exactly one of the answers. */
    Map<Integer, TableReply> checkSizes(int family, int tenant, boolean countsTables);

    /** By this node's map, which is a hint. */
    int shardOf(TableId table);

    /**
     * Refuses the tenant's requests in one family's shards from now on, and starts to end its pins and drop its tables. Safe to
     * repeat.
     *
     * @return whether nothing of its tables is left, in the shards or the store
     */
    boolean deleteTenant(int family, int tenant);
}
