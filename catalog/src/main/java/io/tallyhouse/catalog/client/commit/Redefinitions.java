package io.tallyhouse.catalog.client.commit;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.List;

/** Finds out whether a table's columns have been replaced since a snapshot, so that only its own schema reads it. */
public final class Redefinitions {
    private static final int SNAPSHOTS_PER_PAGE = 1_000;

    private Redefinitions() {}

    public static boolean cameAfter(Tables tables, TableId table, TableLayout now, long snapshotId, long head) {
        if (Definitions.isFromBeforeRedefinition(now.definition(), snapshotId)) {
            return true;
        }
        if (snapshotId <= 0 || snapshotId >= head) {
            return false;
        }
        // 0.1.0 noted a replacement only in its snapshot.
        Snapshot last = tables.snapshot(TableRef.byId(table), snapshotId);
        if (last.getSchemaId() == now.definition().getCurrentSchemaId()) {
            return false;
        }
        while (last.getId() < head) {
            List<Snapshot> page = tables.snapshots(TableRef.byId(table), last.getId(), SNAPSHOTS_PER_PAGE);
            if (page.isEmpty()) {
                return false;
            }
            for (Snapshot snapshot : page) {
                if (snapshot.getView().getReplacesTable() && snapshot.getSchemaId() != last.getSchemaId()) {
                    return true;
                }
                last = snapshot;
            }
        }
        return false;
    }
}
