package io.tallyhouse.catalog.machine.retention;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.files.SnapshotBlocks;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.PageBudget;
import io.tallyhouse.catalog.protocol.tables.HeldRow;
import io.tallyhouse.catalog.protocol.tables.RestorePoint;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.HeadOrBuilder;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.replication.Rows;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;

/** Finds snapshots, and says which of them may still be read. */
public final class SnapshotHistory {
    private SnapshotHistory() {}

    public static boolean isRetained(TableView table, long snapshotId) {
        return !table.isDropped()
                && snapshotId >= table.head().getFloor()
                && snapshotId <= table.head().getSnapshotId()
                && !table.snapshotIds().isSkipped(snapshotId);
    }

    public static boolean isReadable(TableView table, long snapshotId) {
        return isRetained(table, snapshotId) || HeldSnapshots.find(table, snapshotId) != null;
    }

    /** A pin keeps its snapshot for its owner, but does not let others find it: that takes retention or a tag. */
    public static boolean isListed(TableView table, long snapshotId) {
        if (isRetained(table, snapshotId)) {
            return true;
        }
        HeldRow held = HeldSnapshots.find(table, snapshotId);
        return held != null && held.getTags() > 0 && !table.isDropped();
    }

    public static void require(TableView table, long snapshotId, boolean pinnedWillDo) {
        if (snapshotId < 0
                || snapshotId > table.head().getSnapshotId()
                || table.snapshotIds().isSkipped(snapshotId)) {
            throw Failure.NOT_FOUND.because("the table has no snapshot " + snapshotId);
        }
        if (!(pinnedWillDo ? isReadable(table, snapshotId) : isListed(table, snapshotId))) {
            throw Failure.EXPIRED.because("snapshot " + snapshotId + " has expired");
        }
    }

    /** A snapshot that is known to be readable. Snapshot 0, the empty table, has no row. */
    public static Snapshot snapshot(TableView table, long snapshotId) {
        if (snapshotId == 0) {
            return Snapshot.newBuilder().setSchemaId(table.head().getSchemaId()).build();
        }
        return isRetained(table, snapshotId)
                ? row(table, snapshotId).getSnapshot()
                : Objects.requireNonNull(HeldSnapshots.find(table, snapshotId)).getSnapshot();
    }

    public static SnapshotRow row(TableView table, long snapshotId) {
        return SnapshotBlocks.require(table, snapshotId);
    }

    /** The newest snapshot in {@code [low, high]} that passes, or the one before those. Those that pass must come first. */
    public static long newestMatching(TableView table, long low, long high, LongPredicate test) {
        IdLine ids = table.snapshotIds();
        long passes = ids.position(low - 1);
        long fails = ids.position(high) + 1;
        while (fails - passes > 1) {
            long middle = (passes + fails) >>> 1;
            if (test.test(ids.idAt(middle))) {
                passes = middle;
            } else {
                fails = middle;
            }
        }
        return ids.idAt(passes);
    }

    public static Snapshot at(TableView table, long wallTimeMs) {
        table.requireNotDropped();
        long snapshotId = newestMatching(
                table,
                Math.max(1, table.head().getFloor()),
                table.head().getSnapshotId(),
                id -> row(table, id).getSnapshot().getTimestampMs() <= wallTimeMs);
        long found = snapshotId < table.head().getFloor() ? restorePointAt(table, wallTimeMs) : snapshotId;
        if (found == 0) {
            // No row says when a table was made, but it existed under the oldest definition that it remembers.
            long startMs =
                    Definitions.versionsThrough(table.definition()).getFirst().getCreatedAtMs();
            if (wallTimeMs < startMs) {
                throw Failure.INVALID.because("%s is before the table's history, which starts at %s"
                        .formatted(Instant.ofEpochMilli(wallTimeMs), Instant.ofEpochMilli(startMs)));
            }
        }
        return snapshot(table, found);
    }

    private static long restorePointAt(TableView table, long wallTimeMs) {
        long nearestId = table.head().getFloor();
        long nearestMs = snapshot(table, nearestId).getTimestampMs();
        for (RestorePoint point : RestorePoints.of(table)) {
            if (point.getFromWallMs() <= wallTimeMs && wallTimeMs < point.getUntilWallMs()) {
                return point.getSnapshotId();
            }
            if (Math.abs(point.getFromWallMs() - wallTimeMs) < Math.abs(nearestMs - wallTimeMs)) {
                nearestId = point.getSnapshotId();
                nearestMs = point.getFromWallMs();
            }
        }
        throw Failure.EXPIRED.because(
                "the snapshot that was current at that time has expired; the nearest that is kept is snapshot %d, of %s"
                        .formatted(nearestId, Instant.ofEpochMilli(nearestMs)));
    }

    public static List<ByteString> page(TableView table, long afterId, int limit) {
        HeadOrBuilder head = table.head();
        if (table.isDropped() || afterId >= head.getSnapshotId()) {
            return List.of();
        }
        List<ByteString> snapshots = new ArrayList<>();
        PageBudget budget = new PageBudget(limit);
        long from = Math.max(afterId + 1, head.getFloor());
        try (Rows.Cursor rows = SnapshotBlocks.scan(table, from, head.getSnapshotId())) {
            for (; rows.valid() && budget.hasRoom(); rows.next()) {
                SnapshotBlocks.Stretch block = SnapshotBlocks.at(rows);
                for (long id = Math.max(from, block.firstId()); id <= block.lastId() && budget.hasRoom(); id++) {
                    snapshots.add(block.encodedSnapshot(id));
                    budget.take(snapshots.getLast().size());
                }
            }
        }
        return snapshots;
    }
}
