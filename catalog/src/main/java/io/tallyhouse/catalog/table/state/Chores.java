package io.tallyhouse.catalog.table.state;

import io.tallyhouse.catalog.table.proto.Queue;
import io.tallyhouse.catalog.table.proto.TableCommand;
import io.tallyhouse.catalog.table.proto.TableRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableState;
import java.time.Duration;

/** Lends due tables to workers, and keeps track of when compaction is worth a look. */
final class Chores {
    private static final int FILES_PER_COMPACTION = 64;
    private static final long FEW_FILES_WAIT_MS = Duration.ofMinutes(15).toMillis();

    /** A table with more files waiting counts as due for longer, so it goes first. The limit keeps others from starving. */
    private static final long HEAD_START_MS_PER_COMPACTION = 5_000;

    private static final long MAX_HEAD_START_MS = 30_000;

    private Chores() {}

    /** The chore stays in its queue, due when the lease ends, so a worker's death loses nothing. */
    static void claim(TableEdit table, Queue queue, long leaseMs) {
        long leaseEndMs = table.now.logTimeMs() + leaseMs;
        switch (queue) {
            case COLLECT -> table.row.setCollectDueMs(leaseEndMs);
            case SWEEP -> table.row.setSweepDueMs(leaseEndMs);
            case COMPACT ->
                table.row.setCompactDueMs(leaseEndMs).setCompacting(true).setUncompactedFiles(0);
            case TIDY, UNRECOGNIZED -> throw Failure.INVALID.because("workers cannot claim from queue " + queue);
        }
    }

    static void finishCompaction(TableEdit table, TableCommand.FinishCompaction finish) {
        long through = Math.min(finish.getThroughSnapshot(), table.head().getSnapshotId());
        table.editHead().setCompactedThrough(Math.max(table.head().getCompactedThrough(), through));
        table.row
                .setCompacting(false)
                .setCompactDueMs(
                        finish.hasAgainMs() ? DueQueues.sooner(0, table.now.logTimeMs() + finish.getAgainMs()) : 0);
        planCompaction(table);
    }

    static void planCompaction(TableEdit table) {
        TableRow.Builder row = table.row;
        if (row.getCompactionDisabled() || table.isDropped()) {
            row.clearCompactDueMs().clearCompacting();
        } else if (row.getUncompactedFiles() > 0
                && !row.getCompacting()
                && table.head().getState() == TableState.LIVE) {
            long compactions = row.getUncompactedFiles() / FILES_PER_COMPACTION;
            long waitMs = compactions == 0
                    ? FEW_FILES_WAIT_MS
                    : -Math.min(MAX_HEAD_START_MS, compactions * HEAD_START_MS_PER_COMPACTION);
            row.setCompactDueMs(DueQueues.sooner(row.getCompactDueMs(), table.now.logTimeMs() + waitMs));
        }
    }
}
