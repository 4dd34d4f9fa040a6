package io.tallyhouse.iceberg;

import io.tallyhouse.iceberg.metadata.SnapshotIds;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A snapshot that can get no new hold is still served while an earlier one lasts. */
public record SnapshotHolds(Catalog catalog) {
    private static final int PAGE = 1000;

    /** Empty if the snapshot can get no new hold. */
    public Optional<TableDescription> tryHold(TableId table, long snapshotId) {
        try {
            return Optional.of(catalog.pins().hold(TableRef.byId(table), OptionalLong.of(snapshotId)));
        } catch (RequestException failure) {
            if (IcebergRefusals.isGone(failure)) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    /** Fails only if the snapshot is not readable. */
    public TableDescription holdIfListed(TableId table, long snapshotId) {
        return tryHold(table, snapshotId).orElseGet(() -> {
            catalog.tables().snapshot(TableRef.byId(table), snapshotId);
            return catalog.tables().describe(TableRef.byId(table));
        });
    }

    /** The held snapshot that engines know by this id. Their own ids have no index, so the newest are tried first. */
    public Optional<Snapshot> shownAs(TableId table, long shownId) {
        if (shownId < SnapshotIds.MIN_ALIAS) {
            return shownId <= 0
                    ? Optional.empty()
                    : among(catalog.inventory().heldSnapshots(table, shownId + 1, 1), shownId);
        }
        long belowId = Long.MAX_VALUE;
        while (true) {
            List<Snapshot> page = catalog.inventory().heldSnapshots(table, belowId, PAGE);
            Optional<Snapshot> found = among(page, shownId);
            if (found.isPresent() || page.isEmpty()) {
                return found;
            }
            belowId = page.getLast().getId();
        }
    }

    private static Optional<Snapshot> among(List<Snapshot> snapshots, long shownId) {
        return snapshots.stream()
                .filter(snapshot -> SnapshotIds.shown(snapshot) == shownId)
                .findFirst();
    }
}
