package io.tallyhouse.catalog.machine.retention;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.protocol.tables.Fence;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.Tombstone;
import java.time.Duration;

/** Schedules the search for orphans: objects that were uploaded and never committed. */
public final class Sweeps {
    /** How often a table that is being written to is swept in one grace period. */
    private static final int SWEEPS_PER_GRACE = 3;

    /** Permission is granted for an eighth longer than asked, so that most requests for it need no log entry. */
    private static final int SLACK_DIVISOR = 8;

    /** How long an upload may go on after its credentials have expired. */
    private static final long MAX_UPLOAD_MS = Duration.ofHours(1).toMillis();

    private Sweeps() {}

    /** Whether {@link #allowWrites} would change nothing. It refuses what {@code allowWrites} refuses. */
    public static boolean areWritesAllowed(TableView table, long durationMs) {
        // An engine that is still reading a dropped table refreshes its credentials.
        if (table.row.getHeldSnapshots() == 0 || table.tenant.getDeleted()) {
            table.requireNotDropped();
        }
        return table.row.getWritesUntilMs() >= table.now.logTimeMs() + durationMs;
    }

    public static void allowWrites(TableEdit table, long durationMs) {
        if (!areWritesAllowed(table, durationMs)) {
            allowWritesUntil(table, table.now.logTimeMs() + durationMs + durationMs / SLACK_DIVISOR);
        }
    }

    public static void allowWritesUntil(TableEdit table, long timeMs) {
        long wallMs = table.now.wallTimeMs() + timeMs - table.now.logTimeMs();
        table.row
                .setWritesUntilMs(Math.max(table.row.getWritesUntilMs(), timeMs))
                .setWritesUntilWallMs(Math.max(table.row.getWritesUntilWallMs(), wallMs));
        if (table.row.getSweepDueMs() == 0) {
            table.row.setSweepDueMs(table.now.logTimeMs() + table.policy.getOrphanGraceMs());
        }
    }

    /** @param sureWallMs a fast clock can have put the shard's time ahead for good, and a fence is never lowered */
    public static Fence raiseFence(TableEdit table, long sureWallMs) {
        table.requireNoLanding();
        if (isDrained(table) && table.now.logTimeMs() >= lastSweepMs(table)) {
            return Fence.newBuilder()
                    .setBeforeWallMs(Long.MAX_VALUE)
                    .setLast(true)
                    .build();
        }
        long graceMs = table.policy.getOrphanGraceMs();
        if (table.lastRebuild.value() != 0 && table.now.logTimeMs() < table.lastRebuild.logTimeMs() + graceMs) {
            // The files of lost commits look like old orphans, and their writers get a whole period to commit them
            // again.
            return Fence.newBuilder()
                    .setBeforeWallMs(table.row.getFenceWallMs())
                    .build();
        }
        table.row
                .setFenceWallMs(
                        Math.max(table.row.getFenceWallMs(), Math.min(table.now.wallTimeMs(), sureWallMs) - graceMs))
                .setFenceTimeMs(table.now.logTimeMs() - graceMs);
        return Fence.newBuilder().setBeforeWallMs(table.row.getFenceWallMs()).build();
    }

    public static void finish(TableEdit table, Fence fence) {
        table.row.clearSweepDueMs();
        if (fence.getLast() && isDrained(table)) {
            DroppedTables.startErasing(table);
            return;
        }
        table.row.setSweptWallMs(Math.max(table.row.getSweptWallMs(), fence.getBeforeWallMs()));
        if (fence.getBeforeWallMs() < table.row.getFenceWallMs() || !fencesEveryUpload(table)) {
            table.row.setSweepDueMs(table.now.logTimeMs() + table.policy.getOrphanGraceMs() / SWEEPS_PER_GRACE);
        }
        planLastSweep(table);
    }

    public static void planLastSweep(TableEdit table) {
        if (isDrained(table)) {
            table.row.setSweepDueMs(DueQueues.sooner(table.row.getSweepDueMs(), lastSweepMs(table)));
        }
    }

    /** By both clocks, since wall time stands still for as long as a clock has stepped back. */
    private static boolean fencesEveryUpload(TableView table) {
        return table.row.getFenceTimeMs() >= lastUploadMs(table)
                && table.row.getFenceWallMs() >= table.row.getWritesUntilWallMs() + longestUploadMs(table);
    }

    /** The table is dropped, and every object that it knew has been deleted. */
    private static boolean isDrained(TableView table) {
        TableRow.Builder row = table.row;
        return row.getTombstone().getPhase() == Tombstone.Phase.AWAITING_SWEEP
                && row.getHeldSnapshots() == 0
                && row.getDoomedObjects() == 0
                && !Garbage.isJudgementDue(table);
    }

    /** The tombstone outlives all credentials, late name changes and request keys. */
    private static long lastSweepMs(TableView table) {
        return Longs.max(
                lastUploadMs(table),
                table.row.getNameDeadlineMs() + 1,
                table.row.getTombstone().getDroppedAtMs() + RequestKeys.keptMs(table));
    }

    private static long lastUploadMs(TableView table) {
        return table.row.getWritesUntilMs() + longestUploadMs(table);
    }

    private static long longestUploadMs(TableView table) {
        return Math.min(MAX_UPLOAD_MS, table.policy.getOrphanGraceMs());
    }
}
