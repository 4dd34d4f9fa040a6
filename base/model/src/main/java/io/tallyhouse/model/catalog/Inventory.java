package io.tallyhouse.model.catalog;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.List;
import java.util.Optional;

/** Walks everything that the catalog knows, for audits. Each list is a page, which is empty only at the end. */
public interface Inventory {
    /** @param doomed no readable snapshot needs it, so it may be gone from the store at any moment */
    record KnownObject(ObjectVersion version, boolean doomed) {}

    /** Those whose UUIDs have this number, in any state and whichever shard, dropped ones included. */
    List<TableId> tables(int family, Optional<TableId> after, int limit);

    /** Every file and metadata object that the table has a row for, in key order, as the store lists them. */
    List<KnownObject> objects(TableId table, String afterKey, int limit);

    /** The pinned and tagged snapshots, newest first, from below {@code belowId}. */
    List<Snapshot> heldSnapshots(TableId table, long belowId, int limit);

    /** Objects written before this wall time that the table does not know should have been swept already. */
    long sweptBeforeMs(TableId table);
}
