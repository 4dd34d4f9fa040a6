package io.tallyhouse.catalog.machine.commit;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.Expiry;
import io.tallyhouse.catalog.machine.retention.Garbage;
import io.tallyhouse.catalog.machine.retention.SnapshotHistory;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableState;
import java.util.OptionalLong;

/**
 * A snapshot's manifests name the partitions and paths of the files that it removed, and a head never expires. So an idle
 * table gets an empty snapshot after such a head, whose manifests then expire as any others do.
 */
public final class HeadRemovals {
    private HeadRemovals() {}

    public static boolean isDue(TableView table) {
        return dueMs(table).orElse(Long.MAX_VALUE) <= table.now.logTimeMs();
    }

    public static OptionalLong dueMs(TableView table) {
        long head = table.head().getSnapshotId();
        if (head == 0
                || table.head().getFloor() != head
                || table.head().getState() != TableState.LIVE
                || table.tenant.getDeleted()
                || !table.follows(CommandRules.RELEASE_0_5)) {
            return OptionalLong.empty();
        }
        SnapshotRow row = SnapshotHistory.row(table, head);
        // An engine that made the head may still be about to commit on it.
        return removesRows(row.getSnapshot()) && Garbage.endsWith(table, head)
                ? OptionalLong.of(row.getTimeMs()
                        + Math.max(
                                table.policy.getHoldMs(),
                                Expiry.retention(table).getMaxAgeMs()))
                : OptionalLong.empty();
    }

    public static void supersede(TableEdit table) {
        CommitHeader.Builder header =
                CommitHeader.newBuilder().setNamesCheckedVersion(table.head().getDefinitionVersion());
        header.getCommitBuilder().addSnapshotsBuilder().setOperation(Operation.REPLACE);
        var _ = CommitApplier.whole(table, header.build(), FileChanges.getDefaultInstance());
        table.tidySoon();
    }

    private static boolean removesRows(Snapshot snapshot) {
        return snapshot.getRemoved().getDataFiles() + snapshot.getRemoved().getDeleteFiles() > 0
                && (snapshot.getOperation() != Operation.REPLACE
                        || snapshot.getRemoved().getDeleteFiles() > 0
                        || snapshot.getRemoved().getRecords()
                                > snapshot.getAdded().getRecords());
    }
}
