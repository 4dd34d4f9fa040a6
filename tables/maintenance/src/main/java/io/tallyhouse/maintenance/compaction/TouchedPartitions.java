package io.tallyhouse.maintenance.compaction;

import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan.Direction;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The partitions that changed after {@code Head.compacted_through}.
 *
 * @param lastChange the snapshot that last changed each, in the order of their first changes
 * @param lastAddition the same, for those that gained files
 * @param throughSnapshot the head, unless there was too much for one turn
 */
record TouchedPartitions(Map<PartitionId, Long> lastChange, Map<PartitionId, Long> lastAddition, long throughSnapshot) {
    private static final int MAX_CHANGES = 20_000;

    static TouchedPartitions read(Job job, Head head) {
        Tables tables = job.catalog().tables();
        TableId table = job.table();
        Map<PartitionId, Long> lastChange = new LinkedHashMap<>();
        long after = head.getCompactedThrough();
        long through = head.getSnapshotId();
        if (after == through) {
            return new TouchedPartitions(Map.of(), Map.of(), through);
        }
        long latest = after;
        int changes = 0;
        for (FileEntry added : Pages.changes(tables, table, Direction.ADDED, after, through)) {
            if (++changes > MAX_CHANGES && added.getAddedSnapshot() > latest) {
                through = latest;
                break;
            }
            latest = added.getAddedSnapshot();
            lastChange.put(DeleteScope.partitionOf(added), latest);
        }
        Map<PartitionId, Long> lastAddition = Map.copyOf(lastChange);
        // Removing data can leave deletes with nothing to apply to.
        if (head.getTotals().getDeleteFiles() > 0) {
            for (FileEntry removed : Pages.changes(tables, table, Direction.REMOVED, after, through)) {
                lastChange.merge(DeleteScope.partitionOf(removed), removed.getRemovedSnapshot(), Math::max);
            }
            // Removals are forgotten with the snapshot before them, and then any partition may have had one.
            if (tables.head(TableRef.byId(table)).getFloor() > after) {
                for (PartitionId partition : Erasure.partitionsWithDeletes(job)) {
                    lastChange.putIfAbsent(partition, through);
                }
            }
        }
        return new TouchedPartitions(lastChange, lastAddition, through);
    }
}
