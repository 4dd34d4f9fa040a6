package io.tallyhouse.catalog.table.state;

import io.tallyhouse.catalog.table.proto.Queue;
import io.tallyhouse.catalog.table.proto.TableCommand;
import io.tallyhouse.catalog.table.proto.TableRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableState;
import java.time.Duration;

/** Lends due tables to workers, and keeps track of when compaction is worth a look. */
final class Chores {
    /** A turn has a fixed cost, so a table that has enough files for one waits a little for more, unless it fills fast. */
    private static final int ENOUGH_FILES = 64;

    private static final int CROWD_FILES = 128;
    private static final long FAST_MS = 5_000;
    private static final long ENOUGH_FILES_WAIT_MS = 30_000;
    private static final long FEW_FILES_WAIT_MS = Duration.ofMinutes(15).toMillis();

    private Chores() {}

    /** The chore stays in its queue, due when the lease ends, so a worker's death loses nothing. */
    static void claim(TableEdit table, Queue queue, long leaseMs) {
        long leaseEndMs = table.now.logTimeMs() + leaseMs;
        switch (queue) {
            case COLLECT -> table.row.setCollectDueMs(leaseEndMs);
            case SWEEP -> table.row.setSweepDueMs(leaseEndMs);
            case COMPACT, COMPACT_CROWDED ->
                table.row
                        .setCompactDueMs(leaseEndMs)
                        .setCompacting(true)
                        .clearUncompactedFiles()
                        .clearUncompactedSinceMs();
            case TIDY, UNRECOGNIZED -> throw Failure.INVALID.because("workers cannot claim from queue " + queue);
        }
    }

    static void finishCompaction(TableEdit table, TableCommand.FinishCompaction finish) {
        long through = Math.min(finish.getThroughSnapshot(), table.head().getSnapshotId());
        table.editHead().setCompactedThrough(Math.max(table.head().getCompactedThrough(), through));
        table.row
                .setCompacting(false)
                // A turn that ran out of time or was overtaken has left the crowd there.
                .setCrowded(table.row.getCrowded() && finish.hasAgainMs() && finish.getAgainMs() < FAST_MS)
                .setCompactDueMs(
                        finish.hasAgainMs() ? DueQueues.sooner(0, table.now.logTimeMs() + finish.getAgainMs()) : 0);
        planCompaction(table);
    }

    static void planCompaction(TableEdit table) {
        TableRow.Builder row = table.row;
        long nowMs = table.now.logTimeMs();
        long files = row.getUncompactedFiles();
        if (row.getCompactionDisabled() || table.isDropped()) {
            row.clearCompactDueMs().clearCompacting().clearCrowded();
        } else if (files > 0) {
            row.setUncompactedSinceMs(DueQueues.sooner(row.getUncompactedSinceMs(), nowMs));
            if (!row.getCompacting() && table.head().getState() == TableState.LIVE) {
                boolean fast = nowMs - row.getUncompactedSinceMs() <= FAST_MS;
                boolean crowded = files >= (fast ? ENOUGH_FILES : CROWD_FILES);
                long waitMs = files >= ENOUGH_FILES ? ENOUGH_FILES_WAIT_MS : FEW_FILES_WAIT_MS;
                row.setCrowded(row.getCrowded() || crowded)
                        .setCompactDueMs(DueQueues.sooner(row.getCompactDueMs(), nowMs + (crowded ? 0 : waitMs)));
            }
        }
    }
}
