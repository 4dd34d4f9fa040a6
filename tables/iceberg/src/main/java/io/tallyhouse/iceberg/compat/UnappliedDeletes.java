package io.tallyhouse.iceberg.compat;

import io.tallyhouse.data.deletes.KeyBounds;
import io.tallyhouse.iceberg.DeleteTargets;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;

/**
 * PyIceberg fails on an equality delete that it sees, but does not see one that its filter rules out. To delete by that filter
 * it still copies whole files, so the rows that the equality delete removed would come back.
 */
record UnappliedDeletes(Tables tables, TableListing head, Schema schema) {
    void requireNoneIsCopiedOver(List<SnapshotDraft> drafts) {
        // It drops whole files and appends in snapshots of their own, so only a copy both removes and adds.
        Set<String> copied = drafts.stream()
                .filter(draft -> draft.getAddCount() > 0)
                .flatMap(draft -> draft.getRemoveList().stream())
                .collect(Collectors.toSet());
        if (copied.isEmpty() || head.snapshotId() == 0) {
            return;
        }
        DeleteTargets targets =
                new DeleteTargets(scan -> tables.files(TableRef.byId(head.table()), scan), head.snapshotId());
        targets.forEachWithStatistics(targets.equalityDeletes(), (data, deletes) -> {
            if (copied.contains(data.getPath()) && deletes.stream().anyMatch(new KeyBounds(schema, data)::mayMatch)) {
                throw Failure.UNSUPPORTED.because(
                        ("PyIceberg rewrote '%s' without applying an equality delete, so deleted rows could come back:"
                                        + " make this change in SQL or another engine, or after compaction has rewritten that file")
                                .formatted(data.getPath()));
            }
        });
    }
}
