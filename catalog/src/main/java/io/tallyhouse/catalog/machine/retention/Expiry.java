package io.tallyhouse.catalog.machine.retention;

import io.tallyhouse.catalog.machine.files.SnapshotBlocks;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.Retentions;
import io.tallyhouse.catalog.protocol.tables.RestorePoint;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.RetentionOrBuilder;
import io.tallyhouse.replication.Rows;
import java.time.Duration;
import java.util.function.LongPredicate;

/**
 * Moves the floor, and deletes the rows below it. A snapshot's age counts from when the next one replaced it, so that
 * a bad load on a long-idle table can still be undone.
 */
public final class Expiry {

    /** A busy table is tidied this many times in a key's lifetime, and not at each commit. */
    private static final int BATCHES = 10;

    /** A visit costs as much as a dozen snapshots, so a shorter period has fewer batches, and one at least. */
    private static final long SHORTEST_REST_MS = Duration.ofMinutes(1).toMillis();

    /** A snapshot may outlive its age by this much, so that those of a very busy table go several at a time. */
    private static final long EXPIRY_REST_MS = 2_000;

    private Expiry() {}

    /** A commit's share: it seldom reads anything, and leaves the rest to a later tidying. */
    public static void afterCommit(TableEdit table, long requestedFloor) {
        if (requestedFloor > 0) {
            raiseFloor(table, requestedFloor);
            RestorePoints.releaseBelow(table, requestedFloor);
        }
        Retention retention = retention(table);
        applyCount(table, retention);
        if (table.head().getFloor() < highestFloor(table, retention)) {
            table.tidyBy(table.now.logTimeMs() + retention.getMaxAgeMs());
        }
    }

    private static void applyCount(TableEdit table, Retention retention) {
        long floor = oldestOfLast(table, retention.getMaxSnapshots());
        if (floor > table.head().getFloor() && hasDefaultCount(table) && table.follows(CommandRules.RELEASE_0_4)) {
            RestorePoints.chooseBelow(table, floor, retention.getMaxAgeMs(), highestFloor(table, retention));
        }
        for (RestorePoint point : UndoPoints.takeBelow(table, floor)) {
            if (allowsUndoing(retention)) {
                RestorePoints.keepForUndoing(table, point, retention.getMaxAgeMs());
            }
        }
        raiseFloor(table, floor);
    }

    /** A maximum of one is how a user erases at once. */
    private static boolean allowsUndoing(Retention retention) {
        return retention.getMaxSnapshots() > 1;
    }

    static boolean hasDefaultCount(TableView table) {
        return table.row.getRetentionOrBuilder().getMaxSnapshots() == 0
                && table.tenant.getRetention().getMaxSnapshots() == 0;
    }

    private static void raiseFloor(TableEdit table, long floor) {
        if (floor > table.head().getFloor()) {
            table.editHead()
                    .setFloor(table.snapshotIds().next(floor - 1))
                    .setMetadataVersion(table.head().getMetadataVersion() + 1);
            table.tidyBy(table.now.logTimeMs() + (Garbage.isJudgementDue(table) ? 0 : RequestKeys.keptMs(table)));
        }
    }

    public static void expire(TableEdit table) {
        Retention retention = retention(table);
        long nowMs = table.now.logTimeMs();
        long highest = highestFloor(table, retention);
        applyCount(table, retention);
        if (!hasDefaultCount(table)) {
            RestorePoints.releaseBeyondCount(
                    table, oldestOfLast(table, retention.getMaxSnapshots()), allowsUndoing(retention));
        }
        RestorePoints.expire(table, retention.getMaxAgeMs(), highest);
        LongPredicate isOld =
                successor -> SnapshotHistory.row(table, successor).getTimeMs() + retention.getMaxAgeMs() <= nowMs;
        while (table.head().getFloor() < highest) {
            long successor = table.snapshotIds().next(table.head().getFloor());
            long replacedAtMs = SnapshotHistory.row(table, successor).getTimeMs();
            // Where the count of snapshots is what moves the floor, this one read shows that age will not.
            if (replacedAtMs + retention.getMaxAgeMs() > nowMs) {
                if (table.follows(CommandRules.RELEASE_0_3)) {
                    table.tidyBy(Math.max(replacedAtMs + retention.getMaxAgeMs(), nowMs + EXPIRY_REST_MS));
                } else {
                    tidyInBatch(table, replacedAtMs, retention.getMaxAgeMs());
                }
                return;
            }
            raiseFloor(table, SnapshotHistory.newestMatching(table, successor + 1, highest, isOld));
        }
    }

    /** Deletes expired snapshots' rows, each with its request keys once those have lasted long enough. */
    public static void purge(TableEdit table, StepBudget budget) {
        long floor = table.head().getFloor();
        // Getting a few blocks is cheaper than one seek.
        while (Math.max(1, table.row.getPurgedBelow()) < floor) {
            SnapshotBlocks.Stretch block = SnapshotBlocks.findPacked(table, Math.max(1, table.row.getPurgedBelow()));
            if (block == null) {
                purgeByScanning(table, floor, budget);
                return;
            }
            if (!purge(table, block, budget)) {
                return;
            }
        }
    }

    private static void purgeByScanning(TableEdit table, long floor, StepBudget budget) {
        try (Rows.Cursor rows =
                SnapshotBlocks.scan(table, table.row.getPurgedBelow(), SnapshotBlocks.blockEnd(floor - 1))) {
            while (rows.valid() && purge(table, SnapshotBlocks.at(rows), budget)) {
                rows.next();
            }
        }
    }

    /** Returns whether all of the row's snapshots have gone. */
    private static boolean purge(TableEdit table, SnapshotBlocks.Stretch row, StepBudget budget) {
        long next = row.firstId();
        for (; next <= row.lastId() && next < table.head().getFloor() && !budget.isSpent(); next++) {
            SnapshotRow snapshot = row.parse(next);
            if ((snapshot.getRequestKeysCount() > 0 || snapshot.hasOrderedKey())
                    && snapshot.getTimeMs() + RequestKeys.keptMs(table) > table.now.logTimeMs()) {
                tidyInBatch(table, snapshot.getTimeMs(), RequestKeys.keptMs(table));
                break;
            }
            RequestKeys.forgetWith(table, snapshot);
            table.row.setPurgedBelow(next + 1);
            int rowCost = next == row.lastId()
                    ? Math.max(1, StepBudget.together(row.snapshots().size()))
                    : 0;
            budget.spend(Math.max(rowCost, snapshot.getRequestKeysCount()));
        }
        // A row of the open chunk still holds live files, and goes when they are sealed.
        if (next > row.firstId() && !table.openChunk.covers(row.lastId())) {
            if (next > row.lastId()) {
                table.delete(SnapshotBlocks.key(table, row.lastId()));
            } else {
                SnapshotBlocks.put(table, row.within(next, row.lastId()));
            }
        }
        return next > row.lastId();
    }

    private static void tidyInBatch(TableEdit table, long sinceMs, long periodMs) {
        long restMs = Math.max(periodMs / BATCHES, Math.min(periodMs, SHORTEST_REST_MS));
        table.tidyBy(Math.max(sinceMs + periodMs, table.now.logTimeMs() + restMs));
    }

    private static long highestFloor(TableView table, Retention retention) {
        return oldestOfLast(table, retention.getMinSnapshots());
    }

    private static long oldestOfLast(TableView table, long snapshots) {
        return table.snapshotIds().firstOfLast(snapshots, table.head().getSnapshotId());
    }

    /** The table's own maximum beats its tenant's minimum; at one level, the minimum wins. */
    public static Retention retention(TableView table) {
        RetentionOrBuilder own = table.row.getRetentionOrBuilder();
        Retention tenant = table.tenant.getRetention();
        long max = firstSet(own.getMaxSnapshots(), tenant.getMaxSnapshots(), Retentions.DEFAULT_MAX_SNAPSHOTS);
        long inheritedMin =
                own.getMaxSnapshots() == 0 ? tenant.getMinSnapshots() : Math.min(max, tenant.getMinSnapshots());
        long min = firstSet(own.getMinSnapshots(), inheritedMin, 1);
        return Retention.newBuilder()
                .setMaxAgeMs(firstSet(own.getMaxAgeMs(), tenant.getMaxAgeMs(), Retentions.DEFAULT_MAX_AGE_MS))
                .setMinSnapshots(min)
                .setMaxSnapshots(Math.max(min, max))
                .build();
    }

    private static long firstSet(long own, long inherited, long fallback) {
        if (own != 0) {
            return own;
        }
        return inherited != 0 ? inherited : fallback;
    }
}
