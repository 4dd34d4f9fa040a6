package io.tallyhouse.catalog.machine.retention;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.model.catalog.WaitingPartitions;
import java.util.Objects;

/**
 * The row of partitions that compaction must come back to. Any partition with work left is either in it, or has changed
 * after {@code Head.compacted_through}, so the two are only ever stored together.
 */
final class PartitionWaits {
    private PartitionWaits() {}

    static WaitingPartitions of(TableView table) {
        return table.row.getPartitionsWait()
                ? Objects.requireNonNull(table.find(table.key(RowKind.WAITING_PARTITIONS), WaitingPartitions.parser()))
                : WaitingPartitions.getDefaultInstance();
    }

    static void store(TableEdit table, WaitingPartitions waiting) {
        if (waiting.getPartitionsCount() > 0) {
            table.put(table.key(RowKind.WAITING_PARTITIONS), waiting);
        } else if (table.row.getPartitionsWait()) {
            table.delete(table.key(RowKind.WAITING_PARTITIONS));
        }
        table.row.setPartitionsWait(waiting.getPartitionsCount() > 0);
    }

    /** Without turns, the row would keep the values of deleted partitions. Their changes count as unseen instead. */
    static void giveBack(TableEdit table) {
        for (WaitingPartitions.Waiting partition : of(table).getPartitionsList()) {
            table.editHead()
                    .setCompactedThrough(
                            Math.min(table.head().getCompactedThrough(), partition.getChangedAtSnapshot() - 1));
        }
        store(table, WaitingPartitions.getDefaultInstance());
    }
}
