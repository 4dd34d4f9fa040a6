package io.tallyhouse.model.catalog;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.TableId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Leases that keep one snapshot's files through expiry, compaction, rename and drop. An ended pin is {@code EXPIRED}. */
public interface Pins {
    /** @param name empty once the table has been dropped */
    record Listed(TableId table, long number, TableName name, long snapshotId, long expiresAtMs) {}

    /**
     * A held table. Any of the rest may be missing, and is then read from {@link Tables}.
     *
     * @param packed the snapshots before those, which are then not empty
     * @param snapshots consecutive ones, encoded
     * @param rendering the newest note of the name that was asked for. If there was none, it has only that name
     */
    record Loaded(
            TableDescription table,
            List<DefinitionPart> parts,
            List<PackedSnapshots> packed,
            List<ByteString> snapshots,
            Optional<Rendering> rendering,
            Optional<NewestFiles> files) {}

    /** All the files that the page's snapshot has from after an earlier one. */
    record NewestFiles(long afterId, EncodedFilePage page) {}

    /** The pins and holds of this table's tenant, by shard, table and number, from this one on. */
    List<Listed> list(TableId from, long fromNumber, int limit);

    /** The same for one table. */
    List<Listed> listOn(TableId table, long fromNumber, int limit);

    /** Pins a retained or tagged snapshot, by default the head. A lease above the longest life of a pin is {@code INVALID}. */
    Pin pin(TableRef table, OptionalLong snapshotId, Duration lease);

    /** Pins the head for a writer that will rewrite some of its files. Until the pin ends, no replace removes any. */
    default Pin reserve(TableRef table, Duration lease) {
        return reserve(table, lease, Duration.ZERO);
    }

    /** If it succeeds, it also does what {@link Commits#pauseWriters} does. */
    Pin reserve(TableRef table, Duration lease, Duration pause);

    /** The same, taking pins for a tenant's credential: {@code UNAVAILABLE} once the tenant has this many in the shard. */
    Pins heldBy(String credential, long maxPerShard);

    /** Extends the lease from now, but never past the longest life of a pin. */
    Pin renew(TableId table, long number, Duration lease);

    /** Pins the last snapshot of a table that was dropped with its rows kept. Any other is {@code NO_SUCH_TABLE}. */
    Pin pinDropped(TableId table, Duration lease);

    Pin find(TableId table, long number);

    /** Does nothing if the pin has already ended. */
    void release(TableId table, long number);

    /**
     * Pins a readable snapshot, by default the head, for an Iceberg engine, and allows writes as long: at least {@link
     * #holdDuration()} from now. All engines share one hold a snapshot, which is seldom extended, and never once the snapshot has expired.
     *
     * @return the table at the moment of the hold
     */
    TableDescription hold(TableRef table, OptionalLong snapshotId);

    /** Holds the head, and in the same round trip brings what a node that knows this much would read next. */
    Loaded load(TableRef table, OptionalLong snapshotId, KnownTable known);

    Duration holdDuration();

    Duration longestLife();
}
